#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "base/error.h"
#include "live/senders.h"
#include "ops/doctor.h"
#include "ops/key_files.h"
#include "support/temp_dir.h"

namespace ranpool::ops {
namespace {

namespace fs = std::filesystem;

std::string word_in(const fs::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

TEST(Keygen, MakesPrivateKeysAndKeepsThemAsTheNetworkGrows) {
  const TempDir temp;
  const fs::path folder = temp.path() / "keys";
  EXPECT_EQ(generate_keys(folder, 3), 4);
  const std::string first = word_in(folder / "site-0");
  EXPECT_EQ(generate_keys(folder, 5), 2);
  EXPECT_EQ(word_in(folder / "site-0"), first);

  std::set<std::string> keys;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    keys.insert(word_in(file));
    EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_EQ(keys.size(), 6);

  fs::permissions(folder / "site-1", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THROW(require_private(folder / "site-1"), InputError);
  fs::remove(folder / kMasterKeyFile);
  EXPECT_THROW(generate_keys(folder, 5), InputError);
  EXPECT_FALSE(fs::exists(folder / kMasterKeyFile));
}

TEST(Senders, TellsReplaysByTheSendersClockAlone) {
  live::Senders senders;
  constexpr Nanos kAhead = millis(60'000);
  const auto admit = [&](NodeId from, Life life, Nanos sent, Nanos trip = micros(90)) {
    const Nanos arrived = sent + kAhead + trip;
    return senders.judge({{.from = from, .life = life, .sent = sent}, {}, arrived}, arrived) !=
           live::Senders::Age::kReplay;
  };
  const NodeId site = NodeId::site(3);
  EXPECT_TRUE(admit(site, 1, millis(3000)));
  EXPECT_TRUE(admit(site, 1, millis(2999), micros(80))) << "reordered";
  EXPECT_FALSE(admit(site, 1, millis(440)));
  EXPECT_TRUE(admit(NodeId::site(4), 1, millis(440)));
  EXPECT_TRUE(admit(site, 2, millis(100))) << "restarted, with its clock set back";
  EXPECT_FALSE(admit(site, 1, millis(3000)));
  EXPECT_FALSE(admit(site, 3, INT64_MIN));
  EXPECT_THAT(senders.heard(),
              testing::Contains(testing::FieldsAre(site, 1, millis(3000), kAhead + micros(80))));
}

class Ages : public testing::Test {
 protected:
  using Age = live::Senders::Age;
  static constexpr NodeId kSite = NodeId::site(0);
  static constexpr NodeId kNeighbour = NodeId::site(1);

  Age at(Nanos arrived) { return senders.judge({envelope, {}, arrived}, arrived); }

  live::Senders senders{{kSite, kNeighbour}};
  node::Envelope envelope{.from = NodeId::server(0), .to = kSite, .life = 1, .boot = 7};
};

TEST_F(Ages, TheNewestDatagramIsFreshOnlyOnce) {
  EXPECT_EQ(at(micros(90)), Age::kFresh);
  EXPECT_EQ(at(millis(1)), Age::kUnproven);
  EXPECT_EQ(at(millis(101)), Age::kReplay);
  envelope.sent = node::AirClock().at(0);
  EXPECT_EQ(at(millis(102)), Age::kReplay) << "from before it had the time";
}

TEST_F(Ages, ARecordingIsNotFreshToAProcessThatNeverHeardIt) {
  for (; envelope.sent < millis(3); envelope.sent += millis(1))
    EXPECT_EQ(at(envelope.sent + millis(60'000)), Age::kUnproven);
}

TEST_F(Ages, ALifeThatOneSitesKeyMadeUpBindsOnlyThatSiteUnderThatKey) {
  envelope.life = UINT32_MAX;
  at(0);
  envelope.life = 1;
  EXPECT_EQ(at(1), Age::kReplay);
  envelope.to = kNeighbour;
  EXPECT_EQ(at(2), Age::kFresh);
  envelope.to = kSite;
  envelope.keying = 1;
  EXPECT_EQ(at(3), Age::kFresh);
}

std::vector<std::string> subjects_to_change(const HostFacts& host) {
  std::vector<std::string> subjects;
  for (const Diagnosis& one : diagnose(host)) {
    if (!one.advice.empty()) subjects.push_back(one.subject);
  }
  return subjects;
}

TEST(Doctor, AdvisesOnlyOnWhatIsWrong) {
  const HostFacts good{millis(3000),
                       {{2, 1, 0, micros(150), micros(150)}},
                       32 << 20,
                       32 << 20,
                       "avx2",
                       "tsc",
                       20,
                       {true, micros(1)},
                       "performance",
                       "always [madvise] never"};
  EXPECT_THAT(subjects_to_change(good), testing::IsEmpty());
  const HostFacts bad{millis(3000), {good.cores[0], {5, 9, 4, millis(4), millis(9)}},
                      425'984,      425'984,
                      "portable",   "hpet",
                      900,          {},
                      "powersave",  "always madvise [never]"};
  EXPECT_EQ(subjects_to_change(bad).size(), diagnose(bad).size());
  EXPECT_THAT(diagnose(bad).front().advice, testing::HasSubstr("on CPU 5."));
}

TEST(Doctor, KnowsWhatEachTimeDaemonLeavesInTheKernel) {
  const auto passes = [](ClockKeeping clock) {
    return std::ranges::count(subjects_to_change({.measured_for = 1, .clock = clock}), "clock") == 0;
  };
  EXPECT_TRUE(passes({true, ClockKeeping::kNoEstimate, true})) << "linuxptp";
  EXPECT_TRUE(passes({true, ClockKeeping::kNoEstimate, false})) << "linuxptp, seen from a container";
  EXPECT_TRUE(passes({true, 0, true})) << "linuxptp, after timesyncd had run";
  EXPECT_FALSE(passes({false, ClockKeeping::kNoEstimate, true})) << "linuxptp, not yet locked";
  EXPECT_FALSE(passes({true, 0, false})) << "timesyncd";
  EXPECT_TRUE(passes({true, micros(4), false})) << "chrony";
  EXPECT_FALSE(passes({true, millis(30), true})) << "chrony, far off";
}

TEST(Doctor, SeesTheStallsOfTwoThreadsThatShareACpu) {
  const int cpu = live::allowed_cpus().front();
  const HostFacts host = measure_host({cpu, cpu}, millis(300));
  EXPECT_THAT(subjects_to_change(host), testing::Contains("stalls"));
  EXPECT_GT(host.receive_buffer_bytes, 0);
  EXPECT_GT(host.clock_read_ns, 0);
}

}  // namespace
}  // namespace ranpool::ops
