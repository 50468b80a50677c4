#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/random.h"
#include "rig/check/print_history.h"
#include "rig/check/story.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

class RunFolder : public testing::Test {
 protected:
  std::vector<Json> lines(const HistoryFilter& filter = {}) {
    std::stringstream text;
    print_history(dir.path(), filter, [&](std::string_view piece) { text << piece; });
    std::vector<Json> all;
    for (std::string line; std::getline(text, line);) all.push_back(Json::parse(line));
    return all;
  }

  TempDir dir;
  Story story{"[]", dir.path()};
};

TEST_F(RunFolder, IsAllThatACheckNeeds) {
  story.good_block(10, 9, 0);
  story.air(1, 5, story.submit(1, 5));
  story.kill(0, Story::at(10, 650));
  story.facts.server_busy_s = {0.25, 0.5, 0};
  story.facts.counters["rx_late"] = 4;
  story.finish_files();
  EXPECT_EQ(report_run(dir.path()), 0);
  const Json json = Json::parse(std::ifstream(dir.path() / "report.json"));
  EXPECT_EQ(json, story.check().json);
  EXPECT_EQ(json["pool_busy_s"], 0.75);
  EXPECT_EQ(json["fronthaul"]["late"], 4);

  write_text(dir.path() / "run.json", "{");
  EXPECT_THROW(report_run(dir.path()), InputError);
  EXPECT_THROW(report_run(dir.path() / "history"), InputError);
}

TEST(Damage, GivesAVerdictOrAnInputError) {
  Story story;
  for (Slot slot = 0; slot < 20; ++slot) {
    story.good_block(slot, slot % 2, slot / 2);
    story.air(1, slot, story.submit(1, slot));
  }
  story.kill(0, Story::at(10, 650));
  Random random(1);
  int noticed = 0;
  constexpr int kRounds = 300;
  for (int round = 0; round < kRounds; ++round) {
    std::vector<history::Stream> streams = story.streams();
    history::Stream& victim = streams[std::array{0, 3, 5}[round % 3]];
    std::vector<std::uint8_t> bytes;
    victim.read_runs([&](Bytes run) { bytes.assign(run.begin(), run.end()); });
    bytes[random() % bytes.size()] ^= 1 + random() % 255;
    victim = history::Stream(victim.header(), bytes);
    try {
      if (!check_run(story.scenario, story.facts, streams, 1).safe) ++noticed;
    } catch (const InputError&) {
      ++noticed;
    }
  }
  EXPECT_GT(noticed, kRounds * 3 / 4);  // the rest hit fields that no promise depends on
}

TEST_F(RunFolder, PrintsTheFiveKindsOfLine) {
  story.server(1).begin_life(2);
  story.good_block(10, 9, 0);
  story.server(1).record(history::Takeover{10, 9, 0});
  story.air(1, 5, story.submit(1, 5));
  story.finish_files();
  const std::vector<Json> all = lines();
  ASSERT_EQ(all.size(), 6);
  EXPECT_EQ(
      all[1].dump(),
      R"({"ev":"hold","node":"server-1","life":2,"user":9,"seq":0,"digest":"0000000000d09000","t_us":6200})");
  EXPECT_EQ(all[2]["ev"], "air");
  EXPECT_THAT(
      all[3].dump(),
      testing::StartsWith(R"({"ev":"attempt","node":"site-1","carrier":2,"slot":10,"user":9,"seq":0,)"
                          R"("digest":"0000000000d09000","end":"acked","t_us":6400,"deadline_us":7500)"));
  EXPECT_EQ(all[4].dump(),
            R"({"ev":"deliver","node":"upper-0","user":9,"seq":0,"digest":"0000000000d09000","t_us":6800})");
  EXPECT_EQ(all[5]["ev"], "submit");
  EXPECT_EQ(all[5]["digest"], all[2]["digest"]);

  EXPECT_EQ(lines({.node = {}, .carrier = {}, .user = 9, .all_kinds = true}).size(), 5);
  EXPECT_EQ(lines({.node = NodeId::upper(0), .carrier = 1, .user = {}}).size(), 1);
  EXPECT_THROW(lines({.node = NodeId::site(2), .carrier = {}, .user = {}}), InputError);
}

TEST_F(RunFolder, ALongHistoryKeepsItsOrderAndWholeSlots) {
  constexpr Slot kSlots = 20'000;
  for (Slot slot = 0; slot < kSlots; ++slot) story.air(0, slot, story.submit(0, slot));
  story.finish_files();
  const std::vector<Json> all = lines();
  ASSERT_EQ(all.size(), 2 * kSlots);
  for (Slot slot = 0; slot < kSlots; ++slot) {
    ASSERT_EQ(all[kSlots + slot]["slot"], slot);
    ASSERT_EQ(all[kSlots + slot]["digest"], all[slot]["digest"]);
  }
}

}  // namespace
}  // namespace ranpool::rig
