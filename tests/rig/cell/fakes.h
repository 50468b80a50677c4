#pragma once

#include <deque>
#include <functional>

#include "rig/cell/cell.h"

namespace ranpool::rig {

/// Keeps the events that the rig records, and counts each only once it is whole.
class FakeRecorder final : public history::Recorder {
 public:
  void record(const history::Attempt& event) override { add(attempts, event); }
  void record(const history::Deliver& event) override { add(deliveries, event); }
  void record(const history::Gap& event) override { add(gaps, event); }
  void record(const history::Rewind& event) override { add(rewinds, event); }
  void record(const history::Recovered& event) override { add(recovered, event); }
  void record(const history::Noted& event) override { add(noted, event); }
  void record(const history::Forgot& event) override { add(forgettings, event); }
  void record(const history::Ending& event) override { add(endings, event); }
  void record(const history::Submit& event) override { add(submits, event); }
  void record(const history::Air& event) override { add(aired, event); }
  void record(const history::Hold& /*event*/) override {}
  void record(const history::Takeover& /*event*/) override {}
  void record(const history::Combine& /*event*/) override {}
  void record(const history::Acknowledge& /*event*/) override {}
  void record(const history::Report& /*event*/) override {}
  void record(const history::Served& /*event*/) override {}
  void record(const history::Asked& /*event*/) override {}
  void record(const history::Late& /*event*/) override {}
  std::uint64_t count() const override { return counted; }

  std::vector<history::Attempt> attempts;
  std::vector<history::Ending> endings;
  std::vector<history::Deliver> deliveries;
  std::vector<history::Gap> gaps;
  std::vector<history::Rewind> rewinds;
  std::vector<history::Recovered> recovered;
  std::vector<history::Noted> noted;
  std::vector<history::Forgot> forgettings;
  std::vector<history::Submit> submits;
  std::vector<history::Air> aired;
  std::atomic<std::uint64_t> counted = 0;

 private:
  template <typename Event>
  void add(std::vector<Event>& events, const Event& event) {
    events.push_back(event);
    ++counted;
  }
};

class SurvivingMemory {
 public:
  explicit SurvivingMemory(std::size_t size) : lines_((size + sizeof(Line) - 1) / sizeof(Line)) {}
  MutableBytes bytes() { return {lines_.front().bytes.data(), lines_.size() * sizeof(Line)}; }

 private:
  struct alignas(64) Line {
    std::array<std::uint8_t, 64> bytes{};
  };
  std::vector<Line> lines_;
};

/// A site whose radio unit and pool are a function from an attempt to its end.
class FakeSite {
 public:
  using Verdict = std::function<history::End(const ru::PlannedBlock&)>;
  /// Slots from a plan to its outcomes.
  static constexpr Slot kRoundTrip = 6;

  explicit FakeSite(Scenario played, int site = 0)
      : scenario(std::move(played)), memory(Cell::surviving_bytes(scenario)), site_(site) {
    restart();
  }

  void restart() {
    open_.clear();
    cell.emplace(scenario, site_, history, counters, memory.bytes());
  }
  /// Plays the slots up to `end`.
  void run(Slot end) {
    for (; slot < end; ++slot) {
      for (; !open_.empty() && open_.front().pusch.slot + kRoundTrip <= slot; open_.pop_front()) {
        const ru::PlannedBlock& block = open_.front();
        cell->on_outcome(block, {verdict(block), slot_end(block.pusch.slot), kNever, NodeId()});
      }
      for (const ru::PlannedBlock& block : cell->plan(slot)) {
        open_.push_back(block);
        planned.push_back(block);
        ++planned_count;
      }
    }
  }
  bool drained() {
    const Harq::Totals& totals = Cell::totals(memory.bytes());
    return totals.created == totals.acked;
  }

  Scenario scenario;
  SurvivingMemory memory;
  FakeRecorder history;
  node::Counters counters;
  std::optional<Cell> cell;
  Verdict verdict = [](const ru::PlannedBlock&) { return history::End::kAcked; };
  Slot slot = -3;
  std::vector<ru::PlannedBlock> planned;
  std::atomic<std::size_t> planned_count = 0;

 private:
  int site_;
  std::deque<ru::PlannedBlock> open_;
};

/// Half of the attempts pass, and the rest end in each of the other ways.
inline history::End any_end(const ru::PlannedBlock& block) {
  const std::uint64_t draw = mix(block.pusch.slot, block.pusch.user) % 6;
  return draw > 3 ? history::End::kAcked : static_cast<history::End>(draw);
}

}  // namespace ranpool::rig
