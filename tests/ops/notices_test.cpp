#include "ops/notices.h"

#include <gmock/gmock.h>

#include <deque>
#include <regex>

#include "protocol/fingerprint.h"

namespace ranpool::ops {
namespace {

using node::Counter;
using protocol::explain_fingerprint;
using protocol::fingerprint_of;
using protocol::Settings;
using testing::HasSubstr;

TEST(Fingerprint, NamesTheOneSettingThatDiffersAndItsValue) {
  const Settings ours;
  const auto explained = [&](auto change) {
    Settings theirs;
    change(theirs);
    return explain_fingerprint(ours, fingerprint_of(theirs));
  };
  EXPECT_EQ(explained([](Settings& s) { s.deadline = micros(2500); }),
            "its harq.deadline_us is 2500, and ours is 2000");
  EXPECT_EQ(explained([](Settings& s) { s.link_gbps = 12.5; }),
            "its fronthaul.gbps is 12.5, and ours is 100");
  EXPECT_EQ(explained([](Settings& s) { s.soft_state = protocol::SoftState::kNone; }),
            "its pool.soft_state is none, and ours is samples");
  EXPECT_THAT(explain_fingerprint(ours, fingerprint_of(ours, protocol::kVersion + 1)),
              HasSubstr("its protocol version is"));
  EXPECT_THAT(explained([](Settings& s) { s.sites = s.servers = 6; }), HasSubstr("a line of its own"));
  EXPECT_THAT(explained([](Settings& s) { s.cores_per_server = 2; }), HasSubstr("settings agree"));
}

TEST(Fingerprint, RarelyBlamesTheWrongSetting) {
  int single = 0;
  int several = 0;
  for (int sites = 1; sites <= 10'000; ++sites) {
    Settings theirs;
    theirs.sites = sites;
    single += explain_fingerprint({}, fingerprint_of(theirs)).starts_with("its sites is") ? 1 : 0;
    theirs.mtu = 1500;
    several += explain_fingerprint({}, fingerprint_of(theirs)).starts_with("a line of its own") ? 1 : 0;
  }
  EXPECT_EQ(single, 9999);
  EXPECT_GT(several, 9980);
}

class NoticesTest : public testing::Test {
 protected:
  static std::vector<Watched> watched(const std::deque<node::Counters>& all) {
    std::vector<Watched> nodes;
    nodes.reserve(all.size());
    for (const node::Counters& one : all)
      nodes.push_back({NodeId::site(static_cast<int>(nodes.size())), &one});
    return nodes;
  }

  Settings settings;
  std::deque<node::Counters> counters{240};
  Notices notices{settings, watched(counters)};
};

TEST_F(NoticesTest, AFloodMakesAFewLinesThatAddUpToIt) {
  constexpr int kSeconds = 3600;
  int lines = 0;
  std::int64_t told = 0;
  for (int second = 1; second <= kSeconds; ++second) {
    for (node::Counters& one : counters) one.add(Counter::rejected_datagrams, 1000);
    counters[7].add(Counter::rejected_datagrams);
    for (const Notice& notice : notices.look(second == kSeconds)) {
      std::smatch match;
      ASSERT_TRUE(std::regex_search(notice.text, match, std::regex("^site-7 and 239 more: (\\d+) ")));
      told += std::stoll(match[1]);
      ++lines;
    }
    ASSERT_GT(lines, 0) << "the first second is told at once";
  }
  EXPECT_EQ(told, std::int64_t{kSeconds} * 240'001);
  EXPECT_LE(lines, kSeconds / Notices::kLongestWait + 8);
}

TEST_F(NoticesTest, IsSilentWhileAllIsWellAndThenSaysWhoDisagrees) {
  for (int second = 0; second < 200; ++second) {
    counters[0].add(Counter::acked, 1000);
    EXPECT_THAT(notices.look(), testing::IsEmpty());
  }
  Settings theirs;
  theirs.mtu = 1500;
  counters[3].add_mismatch({NodeId::server(9), fingerprint_of(theirs)});
  const std::vector<Notice> lines = notices.look();
  ASSERT_EQ(lines.size(), 1);
  EXPECT_THAT(lines[0].text, testing::AllOf(testing::StartsWith("site-3: 1 "), HasSubstr("from server-9"),
                                            HasSubstr("fronthaul.mtu is 1500, and ours is 9000")));
}

TEST_F(NoticesTest, RefusedSendsAreMergedAndGiveTheKernelsReason) {
  counters[2].add_unsent(1, EAGAIN);
  counters[5].add_unsent(4, EAGAIN);
  counters[5].add_unsent(2, ENETUNREACH);
  const std::vector<Notice> lines = notices.look();
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(
      lines[0].text,
      "site-5 and 1 more: 7 datagrams that the kernel refused to send, the last for: Network is unreachable");
}

}  // namespace
}  // namespace ranpool::ops
