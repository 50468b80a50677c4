#include "rig/witness/host.h"

#include "rig/sim/rig_machine.h"
#include "rig/sim/server_machine.h"
#include "server/server.h"

namespace ranpool::rig::witness {

Host::Host(const Around& around, NodeId id, std::uint64_t serial)
    : around_(around), id_(id), map_(around.scenario, id, around.map, around.lane, [this] { look(); }) {
  const sim::World world{around.scenario, no_folder_,
                         around.lane,     map_,
                         serial,          [this](node::Host& host) { return make_node(host); }};
  if (id.kind() == NodeKind::kServer) {
    machine_ = std::make_unique<sim::ServerMachine>(world, id, around.phy);
  } else {
    machine_ = std::make_unique<sim::RigMachine>(world, id);
  }
  if (id.kind() == NodeKind::kSite) memory_ = std::make_shared<SiteMemory>(around.scenario.settings);
  if (id.kind() == NodeKind::kUpper) storage_ = around.storage ? around.storage : std::make_shared<Storage>();
}

std::unique_ptr<node::Node> Host::make_node(node::Host& host) {
  around_.starts[host.boot()] = this;
  if (memory_) return make_site(around_.scenario, id_.index(), host, *memory_, around_.record);
  if (storage_) return make_upper(around_.scenario, id_.index(), host, *storage_, around_.record);
  return server::make_server(around_.scenario.settings, id_.index(), host);
}

void Host::start() {
  if (is_destroyed_ || std::exchange(is_alive_, true)) return;
  replaced_before_ = counter(node::Counter::replaced);
  machine_->start();
}

void Host::kill() {
  pauses_ = 0;
  if (std::exchange(is_alive_, false)) machine_->kill();
}

void Host::pause() {
  if (is_alive_ && pauses_++ == 0) machine_->pause();
}

void Host::resume() {
  if (pauses_ > 0 && --pauses_ == 0) machine_->resume();
}

void Host::look() {
  if (is_alive_ && pauses_ == 0 && reaches_store) map_.look();
}

Snapshot Host::snapshot() const {
  Snapshot made{machine_->state_folder()};
  if (memory_) made.memory = std::make_shared<SiteMemory>(*memory_);
  if (storage_) {
    made.storage = std::make_shared<Storage>(*storage_);
    made.storage->claims.clear();
  }
  return made;
}

void Host::put_back(const Snapshot& snapshot) {
  kill();
  machine_->reboot(snapshot.folder);
  if (memory_)
    memory_ = snapshot.memory ? snapshot.memory : std::make_shared<SiteMemory>(around_.scenario.settings);
  if (!snapshot.storage) return;
  if (around_.storage) {
    *storage_ = *snapshot.storage;
  } else {
    storage_ = snapshot.storage;
  }
}

void Host::destroy() {
  put_back({.folder = {.spool = sim::ModelledDisk::Files{}}});
  is_destroyed_ = true;
}

bool Host::would_exit() { return is_replaced() && (storage_ || map_.duty(id_).has_left()); }

}  // namespace ranpool::rig::witness
