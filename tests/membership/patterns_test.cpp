// A TDD pattern, a special slot and an offset for each carrier.

#include <gmock/gmock.h>

#include "base/error.h"
#include "membership/configuration.h"
#include "protocol/fingerprint.h"

namespace ranpool::membership {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

config::Deployment pool_with(const std::string& sheet, const std::string& carrier = "") {
  return config::parse_deployment("pool: {servers: 3}\ncarrier: {" + carrier + "}\ncells: \"" + sheet + "\"",
                                  "pool.yaml");
}

constexpr const char* kMixed =
    "site,duplex,TDD pattern,special_slot,offsetToCarrier\\n"
    "a,TDD,dddsu,06:04:04,0\\na,FDD,,,2199\\nb,TDD,DDDDDDDSUU,none,102\\n";

TEST(OwnPatterns, EachRowHasItsOwnSlots) {
  const protocol::Settings settings = pool_with(kMixed).settings;
  const auto symbols = [&](CarrierId id, Direction direction) {
    std::vector<int> all;
    for (Slot tick = 0; tick < settings.tdd_period(); ++tick)
      all.push_back(settings.symbols(id, direction, tick));
    return all;
  };
  EXPECT_THAT(symbols(0, Direction::kUplink), testing::ElementsAre(0, 0, 0, 4, 14, 0, 0, 0, 4, 14));
  EXPECT_THAT(symbols(0, Direction::kDownlink), testing::ElementsAre(14, 14, 14, 6, 0, 14, 14, 14, 6, 0));
  EXPECT_THAT(symbols(1, Direction::kUplink), testing::Each(14));
  EXPECT_THAT(symbols(2, Direction::kUplink), testing::ElementsAre(0, 0, 0, 0, 0, 0, 0, 0, 14, 14));
  EXPECT_EQ(settings.carrier(1).offset_to_carrier, 2199);
  EXPECT_EQ(pool_with("site,duplex\\na,DDSUU\\n").settings.carrier(0).pattern(""), "DDSUU");
}

TEST(OwnPatterns, ReadBackFromAFolderAndFromTheStore) {
  for (const std::string carrier : {"", "tdd: DDDSU, special_slot: '10:2:2', offset_to_carrier: 7"}) {
    const config::Deployment pool = pool_with(kMixed, carrier);
    const Configuration stored = Configuration::founded_as(pool, "");
    EXPECT_EQ(Configuration::parse(stored.json(), 0), stored);
    EXPECT_EQ(stored.founding().settings.each_carrier, pool.settings.each_carrier);
    EXPECT_EQ(config::deployment_yaml(stored.founding()), stored.pool_yaml);
  }
}

TEST(OwnPatterns, ChangeTheDigestsOnlyOfAPoolThatHasThem) {
  const auto digests = [](const std::string& column, const std::string& value) {
    const auto pool = pool_with("site,duplex," + column + "\\na,TDD," + value + "\\n", "tdd: DDDSU");
    return std::pair(protocol::fingerprint_of(pool.settings), base_of(pool.settings));
  };
  const auto plain = digests("prbs", "273");
  EXPECT_EQ(digests("tdd_pattern", "DDDSU"), plain);
  for (const auto& other : {digests("tdd_pattern", "DDSUU"), digests("special_slot", "6:4:4"),
                            digests("offset_to_carrier", "1")}) {
    EXPECT_NE(other.first, plain.first);
    EXPECT_NE(other.second, plain.second);
  }
  EXPECT_THAT(Configuration::founded_as(pool_with("site\\na\\n"), "").json(), HasSubstr(R"("format":2)"));
}

TEST(OwnPatterns, ARunningPoolTakesAnyThatRepeatWithItsOwn) {
  const config::Deployment pool = pool_with(kMixed);
  const auto with = [&](const std::string& row) {
    return [&, row] { config::next_shape(config::shape_of(pool), pool, pool_with(kMixed + row + "\\n")); };
  };
  EXPECT_NO_THROW(with("b,TDD,DDDSU,6:4:4,500")());
  EXPECT_NO_THROW(with("b,TDD,DDSUU,6:4:4,0")());
  EXPECT_NO_THROW(with("b,TDD,DDDSU,10:2:2,0")());
  EXPECT_THAT(with("b,TDD,DDDDDDDDDDDDDDDSU,6:4:4,0"),
              ThrowsMessage<InputError>(HasSubstr("do not repeat together")));
}

TEST(OwnPatterns, AMistakeIsNamed) {
  for (const auto& [row, cause] : {std::pair{"b,TDD,DDXU,none,0", "letters D, S and U"},
                                   {"b,TDD,,none,0", "tdd_pattern is empty"},
                                   {"b,TDD,DDDSU,6:4:5,0", "add up to 14"},
                                   {"b,TDD,DDDSU,none,2200", "up to 2199"},
                                   {"b,TDD,DDDDDDSUU,none,0", "do not repeat together"}}) {
    EXPECT_THAT([row = row] { pool_with(std::string(kMixed) + row); },
                ThrowsMessage<InputError>(HasSubstr(cause)));
  }
  EXPECT_THAT([] { config::parse_deployment("carrier: {special_slot: '6:4:4'}", "pool.yaml"); },
              ThrowsMessage<InputError>(HasSubstr("with an S")));
}

}  // namespace
}  // namespace ranpool::membership
