#include "rig/wire/memif_links.h"

#include <poll.h>
#include <unistd.h>

#include "live/unix_socket.h"
#include "rig/wire/memif_peer.h"

namespace ranpool::rig {
namespace {
constexpr int kNapMs = 20;
}  // namespace

MemifLinks::MemifLinks(const Wire& wire, const std::filesystem::path& run_folder, bool prefault)
    : queues_(wire.shape().server_queues),
      prefault_(prefault),
      launcher_(live::unix_socket()),
      links_(wire.servers()) {
  const auto door = run_folder / MemifPeer::kFolder / NodeId::the_switch().name();
  live::checked(live::connect_to(launcher_, door) ? 0 : -1, "cannot reach the launcher");
  for (std::size_t server = 0; server < links_.size(); ++server) hear();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

bool MemifLinks::hear() {
  MemifLayout layout;
  std::vector<int> numbers;
  const ssize_t size =
      live::receive_with(launcher_, {reinterpret_cast<std::uint8_t*>(&layout), sizeof layout}, numbers);
  const std::vector<live::Descriptor> files(numbers.begin(), numbers.end());
  if (size != sizeof layout) return false;
  std::shared_ptr<MemifLink> link;
  if (files.size() == 2) link = std::make_shared<MemifLink>(layout, queues_, files[0], files[1], prefault_);
  {
    const std::scoped_lock lock(lock_);
    std::swap(links_.at(layout.server), link);
    ++version_;
  }
  if (link) dead_.push_back(std::move(link));
  const std::array<std::uint8_t, 1> done{};
  return live::send_with(launcher_, done, {});
}

void MemifLinks::run(const std::stop_token& stop) {
  // Each of this process's own CPUs has a thread that polls.
  if (const std::vector<int> spare = live::allowed_cpus(getppid()); prefault_ && !spare.empty())
    live::run_on(spare);
  pollfd watched{.fd = launcher_.number(), .events = POLLIN};
  while (!stop.stop_requested()) {
    if (poll(&watched, 1, kNapMs) > 0 && !hear()) return;
    std::erase_if(dead_, [](const auto& link) { return link.use_count() == 1; });
  }
}

}  // namespace ranpool::rig
