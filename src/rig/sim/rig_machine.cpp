#include "rig/sim/rig_machine.h"

#include <stdexcept>
#include <utility>

namespace ranpool::rig::sim {

void RigMachine::cut_next_turn(std::uint64_t seed, std::function<void()> then) {
  cut_seed_ = seed;
  after_cut_ = std::move(then);
}

void RigMachine::kill() {
  after_cut_ = {};
  Machine::kill();
}

void RigMachine::wake() {
  begin_turn();
  while (!socket().empty()) hand_in(socket().pop(), node());
  end_turn();

  const bool cut = after_cut_ && !outbox().empty();
  if (cut) outbox().resize(cut_seed_ % (outbox().size() + 1));
  for (const PacketRef& packet : outbox())
    if (running()) world().lane.send(packet);
  outbox().clear();
  if (cut && after_cut_) std::exchange(after_cut_, {})();
}

void RigMachine::submit(node::Job& /*job*/) {
  throw std::logic_error(id().name() + " has no cores for jobs");
}

}  // namespace ranpool::rig::sim
