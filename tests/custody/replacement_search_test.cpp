// Random stories of nodes that are replaced and return, and of a running site that is removed by force.
#include <random>
#include <set>

#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using Number = std::pair<RunId, Seq>;

class ReplacementSearch : public WholePool, public testing::WithParamInterface<int> {
 protected:
  ReplacementSearch() : random_(GetParam()) {
    stage.logging = false;
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      for (const auto& plan : packet.entries<protocol::PlanHeader>()) runs_[plan.slot] = plan.run;
      return cut_off_ != to && cut_off_ != packet.envelope.from;
    };
  }

  int below(int limit) { return static_cast<int>(random_() % limit); }
  NodeId any_server() { return NodeId::server(below(stage.settings.servers)); }

  /// The site that has the address now sends a block every 5 ms. Its operator has what has stopped take over.
  void play_for(int ms) {
    for (; ms > 0; ms -= 5) {
      fake::Cell& present = stage.cell();
      present.before_plan = [&present](Slot slot) {
        if (slot % 10 == 0 && !present.is_barred) present.add(slot, kUser, present.mark(kUser));
      };
      stage.host(kUpper).known_map().learn(members_);
      stage.run_for(millis(5));
      for (const auto& [block, outcome] : std::exchange(present.ended, {})) {
        if (outcome.end != history::End::kAcked) continue;
        EXPECT_TRUE(numbers_.insert(block.seq).second) << "acknowledged twice: " << block.seq;
        acked_.insert({runs_.at(block.pusch.slot), block.seq});
      }
      for (const NodeId node : {kSite, kUpper, NodeId::server(0), NodeId::server(1), NodeId::server(2)}) {
        if (stage.counter(node, Counter::replaced) == 0) continue;
        stage.destroy(node);
        restart(node);
      }
    }
  }

  void restart(NodeId node) {
    if (node == kUpper) alarms_ += alarms_of_this_life();
    stage.start(node);
  }
  std::int64_t alarms_of_this_life() {
    return stage.counter(kUpper, Counter::runs_in_doubt) + stage.counter(kUpper, Counter::missing_blocks) +
           stage.counter(kUpper, Counter::lost_blocks);
  }

  void take_a_step() {
    const int step = below(8);
    if (step == 0) {
      const NodeId node = std::array{kSite, kSite, any_server(), any_server(), kUpper}.at(below(5));
      if (!away_.insert(node).second) return;
      if (node == kUpper) alarms_ += alarms_of_this_life();
      stage.replace(node);
    } else if (step == 1 && !away_.empty()) {
      const NodeId node = away_.extract(away_.begin()).value();
      if (node == kUpper) alarms_ += alarms_of_this_life();
      stage.bring_back(node);
      if (below(2) == 0) restart(node);
    } else if (step == 2) {
      set_site(!members_.of(kSite).is_out);
    } else if (step == 3) {
      cut_off_ = std::array{NodeId(), NodeId(), kSite, any_server()}.at(below(4));
    } else if (step == 4) {
      restart(kUpper);
    } else if (step == 5) {
      restart(any_server());
    } else if (step == 6) {
      for (int index = 0; index < stage.settings.servers; ++index) restart(NodeId::server(index));
      restart(kUpper);
    } else if (step == 7) {
      const NodeId server = any_server();
      stage.destroy(server);
      restart(server);
    }
    play_for(std::array{5, 20, 130}.at(below(3)));
  }
  void set_site(bool is_out) {
    if (members_.of(kSite).is_out != is_out) members_.terms[kSite] = {is_out, ++members_.version};
  }

  std::mt19937 random_;
  node::Members members_;
  std::set<NodeId> away_;
  NodeId cut_off_;
  std::map<Slot, RunId> runs_;
  std::set<Seq> numbers_;
  std::set<Number> acked_;
  std::int64_t alarms_ = 0;
};

TEST_P(ReplacementSearch, LosesNothingInSilenceAndServesOn) {
  play_for(80);
  for (int step = 0; step < 16; ++step) take_a_step();
  cut_off_ = {};
  set_site(false);
  play_for(200);
  const std::set<Number> before = acked_;
  play_for(50);
  EXPECT_GT(acked_.size(), before.size());

  std::set<Seq> numbers;
  std::set<Number> got;
  for (const upper::Block& block : application.received) {
    EXPECT_TRUE(numbers.insert(block.seq).second) << "delivered twice: " << block.seq;
    got.insert({block.run, block.seq});
  }
  for (const auto& one : application.late) got.insert({one.run, one.block.seq});
  for (const auto& [run, seq] : before) {
    if (got.contains({run, seq})) continue;
    const auto covers = [seq = seq](const Gap& gap) {
      return gap.user == kUser && gap.seq <= seq && seq < gap.next;
    };
    EXPECT_TRUE(std::ranges::any_of(application.gaps, covers)) << "lost in silence: " << seq;
    EXPECT_GT(alarms_ + alarms_of_this_life(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacementSearch, testing::Range(0, 24));

}  // namespace
}  // namespace ranpool::custody
