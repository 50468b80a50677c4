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

TEST_F(Applying, CoresRatesFibresAndAntennasFollowTheStoreAndGoBack) {
  shape = next(north + south + "east,a,51,4,30,pool\n", "servers: 3, cores_per_server: 32, port_gbps: 400");
  EXPECT_THAT(
      equipment_changes(shape_of(founding), shape, founding.settings),
      testing::ElementsAre("pool.cores_per_server: from 16 to 32", "pool.port_gbps: from 100 to 400"));
  Deployment applied = founding;
  Configuration::parse(stored().json(), 7).lay_over(applied);
  const protocol::Settings& settings = applied.settings;
  EXPECT_EQ(settings.all_cores(), 96);
  EXPECT_EQ(settings.port_gbps, 400);
  EXPECT_EQ(settings.fibre_delay, micros(150));
  EXPECT_EQ(settings.phy.antennas, 4);
  EXPECT_EQ(settings.shards, founding.settings.shards);
  EXPECT_EQ(protocol::fingerprint_of(settings), protocol::fingerprint_of(founding.settings));

  shape = next(north + south + "east,a,51,4,1,pool\n");
  EXPECT_THAT(shape.equipment, testing::IsEmpty());
  stored().lay_over(applied);
  EXPECT_EQ(settings.all_cores(), 48);
  EXPECT_EQ(settings.port_gbps, 100);
  EXPECT_EQ(settings.fibre_delay, micros(50));

  shape.equipment["fronthaul.gbps"] = "-1";
  EXPECT_THROW(stored().lay_over(applied), InputError);
}

TEST_F(Applying, ACellKeepsItsNumberAndANumberKeepsItsKind) {
  shape = next("north,b,51,1,10,crc\n" + south);
  EXPECT_EQ(shape.sites[0].cells[0].prbs, 0);
  EXPECT_EQ(shape.sites[0].cells[1].prbs, 51);
  EXPECT_EQ(next("north,b,51,1,10,crc\n" + south), shape);
  EXPECT_EQ(next("north,b,51,1,10,crc\nnorth,c,24,2,10,pool\n" + south).sites[0].cells[0].name, "c");
  const Shape other_kind = next("north,b,51,1,10,crc\nnorth,c,24,2,10,crc\n" + south);
  EXPECT_EQ(other_kind.sites[0].cells[0].prbs, 0);
  EXPECT_EQ(other_kind.sites[0].cells.at(2).name, "c");
}

TEST_F(Applying, ASiteHasNumbersForTwelveCarriers) {
  std::string rows = "north,b,106,1,10,crc\n";
  for (int cell = 0; cell < 10; ++cell) rows += "north,n" + std::to_string(cell) + ",51,1,10,crc\n";
  shape = next(rows + south);
  EXPECT_EQ(shape.sites[0].cells.size(), 12);
  EXPECT_THAT([&] { next(rows + "north,z,51,1,10,crc\n" + south); },
              ThrowsMessage<InputError>(HasSubstr("would need numbers for 13 carriers")));
}

TEST_F(Applying, NoNumberChangesItsMeaningAsSitesGainCarriersAndUsers) {
  std::map<UserId, std::pair<int, int>> meanings;
  const auto apply = [&](const std::string& rows, int users) {
    Deployment wanted = with_rows(rows);
    wanted.settings.users_per_carrier = users;
    const Shape last = std::exchange(shape, next_shape(shape, founding, wanted));
    require_descent(last, shape);
    ASSERT_EQ(Configuration::parse(stored().json(), 7).shape, shape);
    Deployment applied = founding;
    stored().lay_over(applied);
    ASSERT_EQ(shape_of(applied), shape);
    const protocol::Settings& settings = applied.settings;
    ASSERT_EQ(protocol::fingerprint_of(settings), protocol::fingerprint_of(founding.settings));
    std::map<UserId, std::pair<int, int>> now;
    for (int site = 0; site < settings.sites; ++site) {
      for (int cell = 0; cell < std::ssize(shape.sites[site].cells); ++cell) {
        const CarrierId id = settings.carrier_id(site, cell);
        ASSERT_EQ(settings.carrier(id), shape.sites[site].cells[cell]);
        ASSERT_EQ(applied.cell_name(id), shape.sites[site].cells[cell].name);
        ASSERT_EQ(std::ssize(settings.numbering().users_of(id)), users);
        for (const UserId user : settings.numbering().users_of(id)) {
          ASSERT_TRUE(now.try_emplace(user, site, cell).second) << user;
          ASSERT_EQ(settings.carrier_of(user), id);
          ASSERT_EQ(settings.site_of_user(user), site);
          ASSERT_EQ(settings.places_of(site).user(settings.places_of(site).of(user)), user);
          ASSERT_FALSE(settings.places_of(site + 1).has(user));
        }
      }
    }
    EXPECT_TRUE(std::ranges::includes(now, meanings));
    meanings = now;
  };
  const std::string band = "north,c,24,1,10,pool\n";
  const std::string two_more = "south,b,51,1,5,pool\nsouth,c,51,1,5,pool\n";
  apply(north + south, 64);
  apply(north + band + south, 64);
  apply(north + band + south, 100);
  apply(north + band + south + two_more + "east,a,51,1,5,pool\n", 100);
  apply(north + band + south + two_more + "east,a,51,1,5,pool\n", 4096);
  EXPECT_THAT([&] { next(north + band + south + two_more + "east,a,51,1,5,pool\n"); },
              ThrowsMessage<InputError>(HasSubstr("carrier.users cannot go down from 4096 to 64")));
}

TEST_F(Applying, AVersionThatGaveTheSameNumbersToOtherUsersIsNoDescendant) {
  Deployment more_users = with_rows(north + "north,c,24,1,10,pool\n" + south);
  const Shape with_band = next_shape(shape, founding, more_users);
  more_users.settings.users_per_carrier = 128;
  EXPECT_THAT([&] { require_descent(with_band, next_shape(shape, founding, more_users)); },
              ThrowsMessage<InputError>(HasSubstr("other numbers for its users")));
}

TEST_F(Applying, OfficesAreDeclaredUnderLoadAndOnlyANewServerGetsARack) {
  const std::string offices = "{servers: 0-1, office: east}, {servers: 2-3, office: west}";
  shape = next(north + south, "servers: 4, each_server: [" + offices + ", {servers: 2-3, rack: a}]");
  Deployment applied = founding;
  Configuration::parse(stored().json(), 7).lay_over(applied);
  EXPECT_TRUE(applied.settings.span_offices(NodeId::server(1), NodeId::server(2)));
  EXPECT_FALSE(applied.settings.apart(NodeId::server(2), NodeId::server(3)));
  EXPECT_EQ(protocol::fingerprint_of(applied.settings), protocol::fingerprint_of(founding.settings));
  EXPECT_THAT(
      [&] { next(north + south, "servers: 4, each_server: [" + offices + ", {servers: 0-3, rack: a}]"); },
      ThrowsMessage<InputError>(HasSubstr("server-0 and server-1 would share a rack")));
}

TEST(ApplyingToDomains, TheyMayBecomeOfficesAndNothingElse) {
  const auto with = [](const std::string& pool) {
    return with_rows("n,a,51,1,5,pool\n", "servers: 4" + pool);
  };
  const Deployment founding = with(", domains: 2");
  const auto next = [&](const std::string& pool) {
    return next_shape(shape_of(founding), founding, with(pool));
  };
  const Configuration stored{7, 1, base_of(founding.settings), next(", offices: 2"), "pool", "network"};
  Deployment applied = founding;
  Configuration::parse(stored.json(), 7).lay_over(applied);
  EXPECT_TRUE(applied.settings.apart(NodeId::server(0), NodeId::server(2)));
  EXPECT_EQ(protocol::fingerprint_of(applied.settings), protocol::fingerprint_of(founding.settings));
  for (const char* other : {"", ", offices: 3", ", domains: 4, offices: 2"})
    EXPECT_THAT([&] { next(other); }, ThrowsMessage<InputError>(HasSubstr("under load"))) << other;
}

TEST(ApplyingToGroups, ANewCellIsOneMoreAndNoOtherMoves) {
  const std::string pool = "servers: 3, largest_group: 1";
  const std::string rows =
      "n,a,51,1,5,pool\nn,b,273,1,5,pool\ns,a,51,1,5,pool\ns,b,51,1,5,pool\ns,c,51,1,5,pool\n";
  const Deployment founding = with_rows(rows, pool);
  const Shape first = shape_of(founding);
  EXPECT_THAT(first.sites[0].groups, testing::ElementsAre(1, 0));
  EXPECT_THAT(first.sites[1].groups, testing::IsEmpty());

  const Shape next = next_shape(first, founding, with_rows(rows + "n,c,273,1,5,pool\n", pool));
  const Configuration stored{7, 1, base_of(founding.settings), next, "pool", "network"};
  Deployment applied = founding;
  Configuration::parse(stored.json(), 7).lay_over(applied);
  EXPECT_THAT(applied.settings.carrier_groups, testing::ElementsAre(1, 0, 2));
  EXPECT_EQ(applied.settings.site_shards, founding.settings.site_shards);
  EXPECT_EQ(protocol::fingerprint_of(applied.settings), protocol::fingerprint_of(founding.settings));
  // Such is the pool.yaml of an earlier release.
  EXPECT_THAT(with_rows(rows).settings.carrier_groups, testing::IsEmpty());
}

TEST_F(Applying, IsRefusedWithItsCause) {
  for (const auto& refusal : std::vector<std::pair<std::string, std::string>>{
           {north, "cannot go down to 1"},
           {south + north, "has had another number"},
           {north + "south,a,51,1,5,crc\n", "can change only its width"},
           {north + south + "east,a,51,1,300,pool\n", "the fibre allows"}})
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
