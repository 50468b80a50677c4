#include "rig/wire/memif_peer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "live/huge_pages.h"
#include "live/unix_socket.h"
#include "rig/wire/memif_port.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "memif";
constexpr int kRetryMs = 5;
constexpr int kAnswerMs = 2000;

// memif 2.0's control messages: a type, then packed fields in the host's byte order.
enum class Type : std::uint16_t { kAck = 1, kHello, kInit, kAddRegion, kAddRing, kConnect, kConnected };
using Message = std::array<std::uint8_t, 128>;
constexpr std::uint16_t kVersion = 0x0200;

template <typename... Fields>
Message message(Type type, Fields... fields) {
  Message bytes{};
  std::size_t at = 0;
  const auto put = [&](auto field) {
    std::memcpy(&bytes[std::exchange(at, at + sizeof field)], &field, sizeof field);
  };
  put(type);
  (put(fields), ...);
  return bytes;
}

bool hears(const live::Descriptor& connection, Type wanted) {
  pollfd watched{.fd = connection.number(), .events = POLLIN};
  Type type{};
  return poll(&watched, 1, kAnswerMs) > 0 && read(connection.number(), &type, sizeof type) == sizeof type &&
         type == wanted;
}

}  // namespace

MemifPeer::MemifPeer(const Wire& wire, const live::Descriptor& wire_file, const fs::path& run_folder)
    : wire_(&wire),
      wire_file_(wire_file.number()),
      folder_(run_folder / kFolder),
      interrupts_(live::checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  fs::remove_all(folder_);
  live::checked(mkdir(folder_.c_str(), 0700), "cannot make " + folder_.string());
  const std::size_t each = wire.shape().server_queues;
  for (auto rest = std::span(wire.queues()); rest.front().node.kind() == NodeKind::kServer;
       rest = rest.subspan(each)) {
    set_connected(links_.emplace_back(Link{rest.front().node, rest.first(each)}), false);
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

MemifPeer::~MemifPeer() {
  thread_ = {};
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

void MemifPeer::set_connected(const Link& link, bool connected) const {
  for (const Wire::Queue& queue : link.queues) {
    wire_->from_switch(queue).set_connected(connected);
    wire_->to_switch(queue).set_connected(connected);
  }
}

void MemifPeer::run(const std::stop_token& stop) {
  std::vector<pollfd> watched(links_.size(), {.fd = -1, .events = POLLRDHUP});
  while (!stop.stop_requested()) {
    poll(watched.data(), watched.size(), kRetryMs);
    for (std::size_t i = 0; i < links_.size(); ++i) {
      if (watched[i].fd >= 0 && watched[i].revents == 0) continue;
      Link& link = links_[i];
      set_connected(link, false);
      link.connection = live::unix_socket();
      const bool connected =
          live::connect_to(link.connection, folder_ / link.server.name()) && shake_hands(link);
      watched[i].fd = connected ? link.connection.number() : -1;
      set_connected(link, connected);
    }
  }
}

bool MemifPeer::shake_hands(const Link& link) const {
  const auto says = [&](const Message& bytes, std::span<const int> descriptors, Type answer = Type::kAck) {
    return live::send_with(link.connection, bytes, descriptors) && hears(link.connection, answer);
  };
  constexpr std::uint16_t kRegion = 0;
  if (!hears(link.connection, Type::kHello) || !says(message(Type::kInit, kVersion), {}) ||
      !says(message(Type::kAddRegion, kRegion, std::uint64_t{wire_->bytes().size()}), {&wire_file_, 1})) {
    return false;
  }
  const int interrupts = interrupts_.number();
  for (const std::uint16_t to_server : {1, 0}) {
    for (std::uint16_t index = 0; const Wire::Queue& queue : link.queues) {
      (to_server != 0 ? wire_->from_switch(queue) : wire_->to_switch(queue)).prepare(queue.store);
      const auto offset = static_cast<std::uint32_t>(to_server != 0 ? queue.from_switch : queue.to_switch);
      const auto log2_size = static_cast<std::uint8_t>(wire_->log2_ring_size());
      if (!says(message(Type::kAddRing, to_server, index++, kRegion, offset, log2_size), {&interrupts, 1}))
        return false;
    }
  }
  return says(message(Type::kConnect), {}, Type::kConnected);
}

MemifEnd::MemifEnd(const Wire& wire, NodeId server, const fs::path& run_folder)
    : wire_(&wire),
      server_(server),
      folder_(live::checked(open((run_folder / kFolder).c_str(), O_PATH | O_CLOEXEC),
                            "cannot open the memif folder")) {
  unlinkat(folder_.number(), first_name().c_str(), 0);
}

std::vector<std::string> MemifEnd::arguments(int megabytes) const {
  // By the folder's descriptor, since a socket's address holds only 107 bytes.
  return {"--no-huge", "--no-pci", fmt::format("-m{}", megabytes),
          fmt::format("--vdev=net_memif0,role=server,socket-abstract=no,socket=/proc/self/fd/{}/{}",
                      folder_.number(), first_name())};
}

void MemifEnd::wait_for_peer(std::vector<std::unique_ptr<live::Port>>& ports, bool prefault) const {
  const live::AlignedGap gap(wire_->bytes().size());
  live::checked(renameat(folder_.number(), first_name().c_str(), folder_.number(), server_.name().c_str()),
                "cannot name the memif socket");
  const std::size_t last = wire_->queue_of(server_, wire_->shape().server_queues - 1).value();
  while (!wire_->to_switch(wire_->queues()[last]).is_connected()) live::sleep_for(millis(1));
  if (!prefault) return;
  // DPDK has a mapping of its own, and does not say where.
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(Wire::kFileName) == std::string::npos) continue;
    auto* start =
        reinterpret_cast<std::uint8_t*>(std::stoull(line, nullptr, 16));  // NOLINT(performance-no-int-to-ptr)
    if (start == wire_->bytes().data()) continue;
    live::populate({start, wire_->bytes().size()});
    for (std::size_t queue = last + 1 - ports.size(); std::unique_ptr<live::Port> & port : ports)
      port = std::make_unique<MemifPort>(std::move(port), *wire_, wire_->queues()[queue++], start);
    return;
  }
}

}  // namespace ranpool::rig
