#include "daemon/visit.h"

#include <poll.h>

#include "base/error.h"
#include "live/unix_socket.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostCpus = 512;

}  // namespace

fs::path door_of(const fs::path& folder, NodeId node) { return folder / "outside" / node.name(); }

bool has_hung_up(const live::Descriptor& connection, int wait_ms) {
  pollfd watched{.fd = connection.number(), .events = POLLRDHUP};
  return poll(&watched, 1, wait_ms) > 0;
}

MutableBytes bytes_of(std::vector<int>& numbers) {
  return {reinterpret_cast<std::uint8_t*>(numbers.data()), numbers.size() * sizeof(int)};
}

bool Visit::has_door(const fs::path& folder, NodeId node) { return fs::exists(door_of(folder, node)); }

Visit::Visit(const fs::path& folder, NodeId node) : cpus_(1 + kMostCpus) {
  live::reserve_standard_descriptors();
  connection_ = live::unix_socket();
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

}  // namespace ranpool::daemon
