#include "rig/launch/door.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/error.h"
#include "daemon/visit.h"
#include "live/unix_socket.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

using daemon::bytes_of;
using daemon::door_of;
using daemon::has_hung_up;

constexpr int kWelcome = 1;

void check_unsignalled(const Scenario& scenario, NodeId node) {
  using Action = Event::Action;
  for (const Event& event : scenario.events) {
    const bool signals =
        ends_a_life(event.action) || event.action == Action::kPause || event.action == Action::kDrain;
    if (signals && (event.node ? event.node == node : node.kind() == NodeKind::kServer)) {
      throw InputError(fmt::format(
          "--outside {}: the event at {} s could stop it, and `run` signals only its own processes",
          node.name(), static_cast<double>(event.start) / 1e9));
    }
  }
}

}  // namespace

std::vector<NodeId> outside_nodes(const Scenario& scenario, const std::vector<std::string>& names) {
  const std::vector<NodeId> all = all_nodes(scenario.settings);
  std::vector<NodeId> nodes;
  for (const std::string& name : names) {
    const NodeId node = NodeId::parse(name).value_or(NodeId::the_switch());
    if (node.kind() != NodeKind::kServer && node.kind() != NodeKind::kUpper) {
      throw InputError(fmt::format("--outside {}: expected server-N or upper-N", name));
    }
    if (!std::ranges::binary_search(all, node)) throw InputError("--outside: the scenario has no " + name);
    if (scenario.transport == Transport::kDpdk) {
      throw InputError(
          "--outside needs fronthaul.transport=udp, since the library has none of the rig's emulated wire. "
          "Under DPDK, start the nodes by hand");
    }
    check_unsignalled(scenario, node);
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

Door::Door(const fs::path& folder, NodeId node, std::vector<int> descriptors, std::vector<int> cpus)
    : path_(door_of(folder, node)),
      descriptors_(std::move(descriptors)),
      cpus_(std::move(cpus)),
      listener_(live::unix_socket(SOCK_NONBLOCK)) {
  fs::create_directory(path_.parent_path());
  fs::permissions(path_.parent_path(), fs::perms::owner_all);
  live::checked(live::bind_to(listener_, path_) ? 0 : -1, "cannot make " + path_.string());
  live::checked(listen(listener_.number(), 1), "listen");
}

Door::~Door() {
  std::error_code ignored;
  fs::remove(path_, ignored);
  fs::remove(path_.parent_path(), ignored);
}

void Door::answer() {
  const int accepted = accept4(listener_.number(), nullptr, nullptr, SOCK_CLOEXEC);
  if (accepted < 0) return;
  live::Descriptor caller(accepted);
  if (guest_ && !has_hung_up(*guest_, 0)) return;

  std::vector<int> numbers = {kWelcome};
  numbers.insert(numbers.end(), cpus_.begin(), cpus_.end());
  if (live::send_with(caller, bytes_of(numbers), descriptors_)) guest_.emplace(std::move(caller));
}

}  // namespace ranpool::rig
