#pragma once

#include "rig/check/run_context.h"

namespace ranpool::rig {

/// One carrier's attempts slot by slot: that none has two outcomes, promise 5, and the loads.
class SlotCount {
 public:
  SlotCount(const RunContext& run, CarrierId carrier, Findings& findings)
      : run_(run), carrier_(carrier), findings_(findings) {}

  void on(const history::StoredAttempt& attempt, NodeId node);
  void finish();

 private:
  struct Outcome {
    Slot slot = 0;
    Seq seq = 0;
    UserId user = 0;
    NodeId server;
    std::uint16_t prbs = 0;
    history::End end = history::End::kMissed;
    std::uint8_t transmission = 0;
    bool first_offer = false;
    bool first_try = false;
    bool held_back = false;
    bool rig_late = false;
    std::uint32_t bytes = 0;
    std::int32_t code_blocks = 0;
    Nanos cost = 0;  ///< by the table

    /// A site that rebooted while its clock was ahead plans those slots again, for new users.
    std::pair<UserId, Generation> sender() const { return {user, generation_of(seq)}; }
  };

  void add(Sums& sums, const Outcome& outcome) const;
  void finish_slot(std::span<const Outcome> outcomes);

  const RunContext& run_;
  CarrierId carrier_;
  Findings& findings_;
  std::vector<Outcome> outcomes_;
  std::vector<WantedLoad::Retransmission> retransmissions_;
  std::uint64_t new_prbs_ = 0;  ///< within the scenario's duration
};

}  // namespace ranpool::rig
