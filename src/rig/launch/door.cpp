#include "rig/launch/door.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostCpus = 512;
// The one message is this and then the CPUs, since an empty message would read as the connection's end.
constexpr int kWelcome = 1;

fs::path door_of(const fs::path& folder, NodeId node) { return folder / "outside" / node.name(); }

live::Descriptor unix_socket(int flags) {
  return live::Descriptor(live::checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "socket"));
}

// Calls bind or connect. The path goes by its folder's descriptor, since an address holds only 107 bytes.
int at_path(decltype(&connect) call, const live::Descriptor& socket, const fs::path& path) {
  const live::Descriptor folder(live::checked(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC),
                                              "cannot open " + path.parent_path().string()));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}", folder.number(),
                   path.filename().string());
  return call(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

bool has_hung_up(const live::Descriptor& connection, int wait_ms) {
  pollfd watched{.fd = connection.number(), .events = POLLRDHUP};
  return poll(&watched, 1, wait_ms) > 0;
}

struct Message {
  explicit Message(std::vector<int>& numbers) : data{numbers.data(), numbers.size() * sizeof(int)} {}

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Handed))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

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

Door::Door(const fs::path& folder, NodeId node, const Handed& handed, std::vector<int> cpus)
    : path_(door_of(folder, node)),
      handed_(handed),
      cpus_(std::move(cpus)),
      listener_(unix_socket(SOCK_NONBLOCK)) {
  fs::create_directory(path_.parent_path());
  fs::permissions(path_.parent_path(), fs::perms::owner_all);
  live::checked(at_path(bind, listener_, path_), "cannot make " + path_.string());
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
  Message message(numbers);
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(Handed)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &handed_, sizeof(Handed));
  if (sendmsg(accepted, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) > 0) guest_.emplace(std::move(caller));
}

bool Visit::has_door(const fs::path& folder, NodeId node) { return fs::exists(door_of(folder, node)); }

Visit::Visit(const fs::path& folder, NodeId node) : connection_(unix_socket(0)), cpus_(1 + kMostCpus) {
  if (at_path(connect, connection_, door_of(folder, node)) != 0) {
    throw InputError(folder.string() + ": the run is over");
  }
  Message message(cpus_);
  const ssize_t bytes = TEMP_FAILURE_RETRY(recvmsg(connection_.number(), &message.header, MSG_CMSG_CLOEXEC));
  const cmsghdr* rights = bytes > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (rights == nullptr || rights->cmsg_len != CMSG_LEN(sizeof(Handed))) {
    throw InputError(folder.string() +
                     (bytes < 0 ? ": the run is over" : ": another program is attached as " + node.name()));
  }
  std::memcpy(static_cast<void*>(&handed_), CMSG_DATA(rights), sizeof(Handed));
  keys_.emplace(handed_.keys);
  cpus_.resize(bytes / sizeof(int));
  cpus_.erase(cpus_.begin());
}

bool Visit::has_ended(int wait_ms) const { return has_hung_up(connection_, wait_ms); }

}  // namespace ranpool::rig
