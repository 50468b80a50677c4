#pragma once

#include <functional>

#include "rig/sim/machine.h"

namespace ranpool::rig::sim {

/// A site or an upper node. Its work takes no time, so it has a turn the moment that there is cause.
class RigMachine final : public Machine {
 public:
  using Machine::Machine;
  ~RigMachine() override { destroy_node(); }

  /// A turn that takes no time cannot be hit by chance. This makes the next one that sends anything stop
  /// after a random prefix of its datagrams, and call `then`, which is to kill the machine.
  void cut_next_turn(std::uint64_t seed, std::function<void()> then);
  void kill() override;

 private:
  void wake() override;
  void on_expected(std::uint32_t /*what*/) override {}
  void submit(node::Job& job) override;
  Nanos overhead_time() const override { return 0; }

  std::uint64_t cut_seed_ = 0;
  std::function<void()> after_cut_;
};

}  // namespace ranpool::rig::sim
