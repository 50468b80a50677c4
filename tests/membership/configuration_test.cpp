#include "membership/configuration.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "protocol/fingerprint.h"
#include "support/temp_dir.h"

namespace ranpool::membership {
namespace {

using config::Deployment;
using config::Shape;
using testing::HasSubstr;
using testing::ThrowsMessage;

Deployment with_rows(const std::string& rows, const std::string& pool = "servers: 3") {
  const TempDir folder;
  folder.write("cells.csv", "site,cell,prbs,antennas,fibre_km,block_check\n" + rows);
  return config::read_deployment_file(folder.write("any.yaml", "cells: cells.csv\npool: {" + pool + "}\n"));
}

class Applying : public testing::Test {
 protected:
  Shape next(const std::string& rows, const std::string& pool = "servers: 3") const {
    return next_shape(shape, founding, with_rows(rows, pool));
  }
  Configuration stored() const { return {7, 1, base_of(founding.settings), shape, "pool", "network"}; }

  const std::string north = "north,a,51,2,10,pool\nnorth,b,106,1,10,crc\n";
  const std::string south = "south,a,51,1,5,pool\n";
  const Deployment founding = with_rows(north + south);
  Shape shape = shape_of(founding);
};

TEST_F(Applying, ChangesNeitherTheFingerprintNorWhereASiteIsDealt) {
  shape = next(north + south + "east,a,273,1,8,pool\nwest,a,24,2,1,crc\n", "servers: 9, uppers: 2");
  Deployment applied = founding;
  stored().lay_over(applied);
  const protocol::Settings& settings = applied.settings;
  EXPECT_EQ(protocol::fingerprint_of(settings), protocol::fingerprint_of(founding.settings));
  EXPECT_THAT(settings.site_uppers, testing::ElementsAre(0, 0, 0, 1));
  EXPECT_TRUE(std::ranges::equal(std::span(settings.site_shards).first(2), founding.settings.site_shards));
  EXPECT_EQ(settings.carrier(2, 0).prbs, 273);
  EXPECT_EQ(applied.site_name(3), "west");
}

TEST_F(Applying, ACellKeepsItsNumberAndANumberKeepsItsKind) {
  shape = next("north,b,51,1,10,crc\n" + south);
  EXPECT_EQ(shape.sites[0].cells[0].prbs, 0);
  EXPECT_EQ(shape.sites[0].cells[1].prbs, 51);
  EXPECT_EQ(next("north,b,51,1,10,crc\n" + south), shape);
  EXPECT_EQ(next("north,b,51,1,10,crc\nnorth,c,24,2,10,pool\n" + south).sites[0].cells[0].name, "c");
  EXPECT_THAT([&] { next("north,b,51,1,10,crc\nnorth,c,24,2,10,crc\n" + south); },
              ThrowsMessage<InputError>(HasSubstr("would need numbers for 3 carriers")));
}

TEST_F(Applying, IsRefusedWithItsCause) {
  for (const auto& refusal : std::vector<std::pair<std::string, std::string>>{
           {north, "cannot go down to 1"},
           {south + north, "has had another number"},
           {north + "south,a,51,1,5,crc\n", "can change only its width"},
           {north + south + "east,a,51,4,5,pool\n", "more antennas"},
           {north + south + "east,a,51,1,11,pool\n", "a longer fibre"}})
    EXPECT_THAT([&] { next(refusal.first); }, ThrowsMessage<InputError>(HasSubstr(refusal.second)));
  EXPECT_THAT([&] { next(north + south, "servers: 3, shards: 1"); },
              ThrowsMessage<InputError>(HasSubstr("pool.shards cannot change from 2 to 1")));
}

TEST_F(Applying, APoolOfDusGrowsBySitesWithUpperNodesOfTheirOwn) {
  const Deployment dus = with_rows(north);
  EXPECT_EQ(next_shape(shape_of(dus), dus, with_rows(north + south, "servers: 3, uppers: 2")).sites[1].upper,
            1);
  EXPECT_THAT([&] { next_shape(shape_of(dus), dus, founding); },
              ThrowsMessage<InputError>(HasSubstr("pool of DUs")));
}

TEST_F(Applying, AFolderThatWasEditedSinceIsRefused) {
  Deployment edited = with_rows(north + "south,a,52,1,5,pool\n");
  EXPECT_THAT([&] { stored().lay_over(edited); }, ThrowsMessage<InputError>(HasSubstr("Put that file back")));
}

TEST_F(Applying, ARunningNodeRefusesAVersionThatDoesNotFollowItsOwn) {
  Deployment running = founding;
  running.settings.may_grow = true;
  shape.sites[0].shard ^= 1;
  EXPECT_THAT([&] { stored().lay_over(running); }, ThrowsMessage<InputError>(HasSubstr("another shard")));
}

TEST_F(Applying, TheDocumentReadsBackTheSameOrIsRefused) {
  const std::string text = stored().json();
  EXPECT_EQ(Configuration::parse(text, 7), stored());
  EXPECT_THROW(Configuration::parse(text, 8), InputError);
  EXPECT_THROW(Configuration::parse(text.substr(0, text.size() / 2), 7), InputError);
  shape.sites[0].upper = 1;
  EXPECT_THROW(Configuration::parse(stored().json(), 7), InputError);
}

}  // namespace
}  // namespace ranpool::membership
