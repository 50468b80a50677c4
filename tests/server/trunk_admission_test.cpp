#include "server/admission/admission_policy.h"

#include <gtest/gtest.h>

#include <thread>

#include "protocol/timing.h"

namespace ranpool::server {
namespace {

using Answer = Request::Answer;

constexpr NodeId kSelf = NodeId::server(0);

/// One host that owns every third of twelve sites, and is its own dealer.
class OneHost : public testing::Test {
 protected:
  struct Asked {
    int site = 0;
    Nanos jobs = 0;
    std::int32_t bytes = 1000;
    std::uint8_t waited = 0;
  };

  void start() {
    placement_.emplace(settings);
    books_.emplace(settings, 1);
    jobs_.clear();
    host = make_shard(0);
    for (int site = 0; site < settings.sites; ++site) {
      if (placement_->pair(site).owner == kSelf) sites.push_back(site);
    }
  }

  std::unique_ptr<AdmissionPolicy> make_shard(int shard) {
    return make_admission_policy({settings, placement_.value(), books_.value(), kSelf, shard});
  }

  /// Plays the next slot, in which the first `running` sites plan. Returns the answers in the same order.
  std::vector<Answer> play(const std::vector<Asked>& asked, std::size_t running = 4) {
    const protocol::Timing timing(settings);
    run_cores();
    host->tick(slot_start(++slot_) + timing.plan_sent, {});
    for (std::size_t site = 0; site < running; ++site) {
      const SiteSlot place{.slot = slot_, .site = static_cast<std::uint16_t>(sites[site]), .partner = {}};
      std::vector<Request> requests;
      for (std::size_t index = 0; index < asked.size(); ++index) {
        const Asked& one = asked[index];
        if (one.site != static_cast<int>(site)) continue;
        requests.push_back({place,
                            {one.jobs, 0, one.bytes},
                            micros(1),
                            one.bytes,
                            static_cast<std::uint16_t>(index),
                            one.waited});
      }
      host->on_arrival(sites[site], slot_start(slot_) + timing.uplink.opens, 100);
      // A site that asks for this many has far more behind them.
      host->post({.place = place, .message_bytes = 0, .waiting = requests.size() >= 4 ? waiting : 0},
                 requests);
    }
    const Nanos now = slot_start(slot_) + timing.uplink.reports;
    std::vector<Request> answered;
    host->decide(Direction::kUplink, now, answered);
    Nanos wake = kNever;
    while (const auto report = host->take_report(now, wake))
      host->on_deal(now, {report->slot, report->downlink, 0, report->spare});
    host->decide(Direction::kUplink, now, answered);
    std::vector<Answer> answers(asked.size());
    for (const Request& request : answered) {
      answers.at(request.index) = request.answer;
      if (request.answer == Answer::kGranted) run_later(slot_, request.work.jobs);
      if (request.answer == Answer::kRefused) last_cause = request.cause;
    }
    return answers;
  }
  std::ptrdiff_t granted(const std::vector<Asked>& asked, std::size_t running = 4) {
    return std::ranges::count(play(asked, running), Answer::kGranted);
  }

  protocol::Settings settings{.sites = 12, .servers = 3, .cores_per_server = 2, .uppers = 1, .phy = {}};
  std::unique_ptr<AdmissionPolicy> host;
  std::vector<int> sites;
  int waiting = 200;
  Cause last_cause = Cause::kAlone;

 private:
  void run_later(Slot slot, Nanos work) {
    jobs_.emplace_back(slot, work);
    host->on_queued(0, slot, work);
  }
  /// The cores do a slot's worth of the jobs whose samples have all come.
  void run_cores() {
    constexpr Slot kAhead = 4;
    for (Nanos time = settings.cores_per_server * kSlotTime; time > 0 && !jobs_.empty();) {
      auto& [slot, work] = jobs_.front();
      if (slot > slot_ - kAhead) break;
      const Nanos done = std::min(time, work);
      host->on_queued(0, slot, -done);
      time -= done;
      if ((work -= done) == 0) jobs_.pop_front();
    }
  }

  std::optional<protocol::Placement> placement_;
  std::optional<HostBooks> books_;
  std::deque<std::pair<Slot, Nanos>> jobs_;
  Slot slot_ = 0;
};

TEST_F(OneHost, ABlockThatCouldNeverCrossItsSitesLinkInTimeIsRefused) {
  settings.site_gbps = 1;
  start();
  EXPECT_EQ(granted({{0, micros(10), 100'000}}), 1);
  EXPECT_EQ(granted({{0, micros(10), 300'000, UINT8_MAX}}), 0);
  EXPECT_EQ(last_cause, Cause::kSiteLink);
}

TEST_F(OneHost, SoIsOneThatWouldCrossTooLateToBeDecoded) {
  settings.site_gbps = 1;
  start();
  EXPECT_EQ(granted({{0, micros(10), 220'000}}), 1);
  EXPECT_EQ(granted({{0, micros(400), 220'000}}), 0);
  EXPECT_EQ(last_cause, Cause::kSiteLink);
}

TEST_F(OneHost, ABystandersBurstGoesBeforeASurge) {
  start();
  std::vector<Asked> asked(40, {0, micros(50)});
  for (int slot = 0; slot < 400; ++slot) play(asked);
  EXPECT_GE(granted(asked), 17) << "the surge has the cores while nobody else wants them";
  asked.push_back({1, micros(600)});
  for (int slot = 0; slot < 8; ++slot) EXPECT_EQ(play(asked).back(), Answer::kGranted) << slot;
}

TEST_F(OneHost, SitesThatSurgeTogetherShareTheCoresWhateverTheirBlocksSizes) {
  start();
  std::vector<Asked> asked(100, {0, micros(10)});
  asked.insert(asked.end(), 4, {1, micros(300)});
  std::array<double, 2> work{};
  for (int slot = 0; slot < 2000; ++slot) {
    const std::vector<Answer> answers = play(asked);
    for (std::size_t index = 0; index < asked.size(); ++index) {
      if (answers[index] == Answer::kGranted)
        work[asked[index].site] += static_cast<double>(asked[index].jobs);
    }
  }
  // Small blocks also fill the gaps that large ones leave.
  EXPECT_NEAR(work[1] / (work[0] + work[1]), 0.5, 0.1);
}

TEST_F(OneHost, AStreamOfSmallBlocksCannotStarveALargeOneOfCoresOrOfLink) {
  settings.link_gbps = 12;
  for (const Asked large : {Asked{0, micros(1000)}, Asked{0, micros(1), 200'000}}) {
    sites.clear();
    start();
    std::vector<Asked> asked;
    for (int site = 0; site < 4; ++site) asked.insert(asked.end(), 50, {site, micros(20), 5000});
    for (int slot = 0; slot < 300; ++slot) play(asked);
    asked.push_back(large);
    while (play(asked).back() != Answer::kGranted) ASSERT_LT(++asked.back().waited, UINT8_MAX) << large.bytes;
  }
}

TEST_F(OneHost, NorCanItIfItsSitesTellOfNothingThatWaits) {
  settings.link_gbps = 12;
  waiting = 0;
  std::uint8_t longest = 0;
  for (const Asked large : {Asked{0, micros(1000)}, Asked{0, micros(1), 200'000}}) {
    sites.clear();
    start();
    std::vector<Asked> asked;
    for (int site = 0; site < 4; ++site) asked.insert(asked.end(), 50, {site, micros(20), 5000});
    for (int slot = 0; slot < 300; ++slot) play(asked);
    asked.push_back(large);
    while (asked.back().waited < UINT8_MAX && play(asked).back() != Answer::kGranted) ++asked.back().waited;
    longest = std::max(longest, asked.back().waited);
  }
  EXPECT_LT(longest, 64);
}

TEST_F(OneHost, TheLinkShareOfSitesThatHaveStoppedIsUsed) {
  settings.link_gbps = 12;
  start();
  const std::vector<Asked> asked(100, {0, micros(1), 10'000});
  EXPECT_EQ(granted(asked, 1), 6);
  for (int slot = 0; slot < 200; ++slot) play(asked, 1);
  EXPECT_EQ(granted(asked, 1), 24);
}

TEST_F(OneHost, AWideLinkDoesNotSwampThePort) {
  settings.link_gbps = settings.site_gbps = 1000;
  start();
  const std::ptrdiff_t blocks = granted(std::vector<Asked>(100, {0, micros(1), 100'000}));
  EXPECT_GT(blocks, 30);
  EXPECT_LT(static_cast<double>(blocks) * 100'000, settings.port_gbps / 8 * kSlotTime * 3 / 4);
  EXPECT_EQ(last_cause, Cause::kPort);
}

TEST_F(OneHost, HasSpareTimeOnlyWhileItsCoresAreNotAllWanted) {
  start();
  play({});
  EXPECT_TRUE(host->has_spare_time());
  host->add_unplanned(0, 2 * kSlotTime);
  EXPECT_FALSE(host->has_spare_time());
  for (int slot = 0; slot < 4; ++slot) play({});
  EXPECT_TRUE(host->has_spare_time());
}

TEST_F(OneHost, ASmallCarrierThatHasStarvedNeedsNoSlack) {
  const auto answer = [&](std::uint8_t waited, Nanos jobs) {
    start();
    const protocol::Timing timing(settings);
    const Nanos now = slot_start(10) + timing.submitted;
    host->tick(now, {});
    host->add_unplanned(0, 20 * kSlotTime);
    const SiteSlot place{.slot = 10, .site = static_cast<std::uint16_t>(sites.front()), .partner = {}};
    std::vector<Request> requests{{.place = place, .work = {jobs}, .bytes = 100, .waited = waited}};
    host->post({.direction = Direction::kDownlink, .place = place, .message_bytes = 0}, requests);
    std::vector<Request> answered;
    host->decide(Direction::kDownlink, now, answered);
    return answered.at(0).answer;
  };
  EXPECT_EQ(answer(16, micros(10)), Answer::kGranted);
  EXPECT_EQ(answer(15, micros(10)), Answer::kRefused);
  EXPECT_EQ(answer(16, micros(100)), Answer::kRefused);
}

TEST_F(OneHost, TheBaselineGrantsEverything) {
  settings.policy = protocol::Policy::kFifo;
  start();
  EXPECT_EQ(granted(std::vector<Asked>(100, {0, millis(1), 1'000'000})), 100);
}

TEST_F(OneHost, ShardsThatBookAtOnceShareOneLedger) {
  constexpr int kShards = 2;
  start();
  std::atomic<Nanos> booked = 0;
  std::vector<std::jthread> shards;
  shards.reserve(kShards);
  for (int index = 0; index < kShards; ++index) {
    shards.emplace_back([&, shard = make_shard(index)] {
      shard->tick(0, {});
      for (Request request{.place = {.slot = 2, .partner = {}}, .work = {100}, .tokens = 1};;) {
        shard->take_offer(request);
        if (request.answer != Answer::kGranted) break;
        booked += request.work.jobs;
      }
    });
  }
  shards.clear();
  const protocol::Timing timing(settings);
  EXPECT_GT(booked, 2 * kSlotTime);
  EXPECT_LT(booked, 2 * (timing.last_result - timing.samples_due) * 3 / 4);
}

}  // namespace
}  // namespace ranpool::server
