#include "rig/launch/door.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/error.h"
#include "live/unix_socket.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostCpus = 512;
// The one message is this and then the CPUs, since an empty message would read as the connection's end.
constexpr int kWelcome = 1;

fs::path door_of(const fs::path& folder, NodeId node) { return folder / "outside" / node.name(); }

bool has_hung_up(const live::Descriptor& connection, int wait_ms) {
  pollfd watched{.fd = connection.number(), .events = POLLRDHUP};
  return poll(&watched, 1, wait_ms) > 0;
}

MutableBytes bytes_of(std::vector<int>& numbers) {
  return {reinterpret_cast<std::uint8_t*>(numbers.data()), numbers.size() * sizeof(int)};
}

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

bool Visit::has_door(const fs::path& folder, NodeId node) { return fs::exists(door_of(folder, node)); }

Visit::Visit(const fs::path& folder, NodeId node) : connection_(live::unix_socket()), cpus_(1 + kMostCpus) {
  if (!live::connect_to(connection_, door_of(folder, node))) {
    throw InputError(folder.string() + ": the run is over");
  }
  std::vector<int> files;
  const ssize_t bytes = live::receive_with(connection_, bytes_of(cpus_), files);
  if (files.size() < 4) {
    throw InputError(folder.string() +
                     (bytes < 0 ? ": the run is over" : ": another program is attached as " + node.name()));
  }
  handed_ = {files[0], files[1], files[2], {files.begin() + 3, files.end()}};
  keys_.emplace(handed_.keys);
  cpus_.resize(bytes / sizeof(int));
  cpus_.erase(cpus_.begin());
}

bool Visit::has_ended(int wait_ms) const { return has_hung_up(connection_, wait_ms); }

}  // namespace ranpool::rig
