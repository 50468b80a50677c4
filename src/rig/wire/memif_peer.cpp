#include "rig/wire/memif_peer.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "live/unix_socket.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr int kNapMs = 20;
// A switch that is paused finds the news when it runs again.
constexpr int kSwitchAnswerMs = 500;
constexpr int kBacklog = 4;

// memif 2.0's control messages: a type, then packed fields in the host's byte order.
enum class Type : std::uint16_t { kAck = 1, kHello, kInit, kAddRegion, kAddRing, kConnect, kConnected };
using Message = std::array<std::uint8_t, 128>;
constexpr std::uint16_t kVersion = 0x0200;
constexpr std::uint16_t kLastIndex = MemifLayout::kMostQueues - 1;
constexpr std::uint8_t kMostLog2RingSize = 14;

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

template <typename... Fields>
void read_fields(const Message& bytes, Fields&... fields) {
  std::size_t at = 0;
  (std::memcpy(&fields, &bytes[std::exchange(at, at + sizeof fields)], sizeof fields), ...);
}

live::Descriptor accept_at(const live::Descriptor& listener) {
  return live::Descriptor(accept4(listener.number(), nullptr, nullptr, SOCK_CLOEXEC));
}

bool has_news(const live::Descriptor& connection, int limit_ms) {
  pollfd watched{.fd = connection.number(), .events = POLLIN};
  return connection.number() >= 0 && poll(&watched, 1, limit_ms) > 0;
}

}  // namespace

MemifPeer::MemifPeer(const Wire& wire, const fs::path& run_folder) : folder_(run_folder / kFolder) {
  fs::remove_all(folder_);
  live::checked(mkdir(folder_.c_str(), 0700), "cannot make " + folder_.string());
  switch_ = open_door(NodeId::the_switch());
  for (int server = 0; server < wire.servers(); ++server)
    links_.push_back({open_door(NodeId::server(server)), {.server = static_cast<std::uint32_t>(server)}});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

MemifPeer::~MemifPeer() {
  thread_ = {};
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

std::vector<std::string> MemifPeer::arguments(const live::Descriptor& folder, NodeId server,
                                              int log2_ring_size, int megabytes) {
  // By the folder's descriptor, since a socket's address holds only 107 bytes.
  return {"--no-huge", "--no-pci", fmt::format("-m{}", megabytes), "--single-file-segments",
          fmt::format("--vdev=net_memif0,role=client,zero-copy=yes,rsize={},socket-abstract=no,"
                      "socket=/proc/self/fd/{}/{}",
                      log2_ring_size, folder.number(), server.name())};
}

MemifPeer::Door MemifPeer::open_door(NodeId node) const {
  Door door{live::unix_socket(SOCK_NONBLOCK)};
  const bool is_bound = live::bind_to(door.listener, folder_ / node.name());
  live::checked(is_bound ? listen(door.listener.number(), kBacklog) : -1, "cannot listen for memif");
  return door;
}

void MemifPeer::run(const std::stop_token& stop) {
  std::vector<pollfd> watched;
  while (!stop.stop_requested()) {
    watched = {{.fd = switch_.listener.number(), .events = POLLIN}};
    for (const Link& link : links_) {
      watched.push_back({.fd = link.door.listener.number(), .events = POLLIN});
      watched.push_back({.fd = link.door.connection.number(), .events = POLLIN});
    }
    poll(watched.data(), watched.size(), kNapMs);
    if (watched[0].revents != 0) {
      switch_.connection = accept_at(switch_.listener);
      unanswered_ = 0;
      for (const Link& link : links_) tell_switch(link);
    }
    for (std::size_t index = 0; index < links_.size(); ++index) {
      Link& link = links_[index];
      if (watched[1 + 2 * index].revents != 0) {
        link.door.connection = accept_at(link.door.listener);
        link.files.clear();
        link.unfinished.clear();
        const Message hello = message(Type::kHello, std::array<char, 32>{}, kVersion, kVersion, kLastIndex,
                                      kLastIndex, kLastIndex, kMostLog2RingSize);
        live::send_with(link.door.connection, hello, {});
      } else if (watched[2 + 2 * index].revents != 0 && !answer(link)) {
        link.door.connection = live::Descriptor();
        link.files.clear();
        link.unfinished.clear();
        tell_switch(link);
      }
    }
  }
}

bool MemifPeer::answer(Link& link) {
  Message said{};
  std::vector<int> numbers;
  const ssize_t size = live::receive_with(link.door.connection, said, numbers);
  std::vector<live::Descriptor> files(numbers.begin(), numbers.end());
  if (size != std::ssize(said)) return false;
  Type type{};
  read_fields(said, type);
  if (type == Type::kAddRegion && !files.empty()) {
    link.unfinished.push_back(std::move(files.front()));
  } else if (type == Type::kAddRing) {
    std::uint16_t is_from_server = 0;
    std::uint16_t queue = 0;
    std::uint16_t region = 0;
    std::uint32_t offset = 0;
    std::uint8_t log2_size = 0;
    read_fields(said, type, is_from_server, queue, region, offset, log2_size);
    if (queue >= MemifLayout::kMostQueues) return false;
    MemifLayout::Rings& rings = link.layout.offsets[queue];
    (is_from_server != 0 ? rings.from_server : rings.to_server) = offset;
    link.layout.log2_ring_size = log2_size;
  } else if (type == Type::kConnect) {
    link.files = std::exchange(link.unfinished, {});
    tell_switch(link);
    return live::send_with(link.door.connection, message(Type::kConnected), {});
  } else if (type != Type::kInit) {
    return false;
  }
  return live::send_with(link.door.connection, message(Type::kAck), {});
}

// It waits for the answer, so that a server's first frames are not lost.
void MemifPeer::tell_switch(const Link& link) {
  std::vector<int> numbers;
  for (const live::Descriptor& file : link.files) numbers.push_back(file.number());
  const Bytes layout(reinterpret_cast<const std::uint8_t*>(&link.layout), sizeof link.layout);
  if (!live::send_with(switch_.connection, layout, numbers)) return;
  for (++unanswered_; unanswered_ > 0 && has_news(switch_.connection, kSwitchAnswerMs); --unanswered_) {
    char done = 0;
    if (read(switch_.connection.number(), &done, 1) <= 0) switch_.connection = live::Descriptor();
  }
}

}  // namespace ranpool::rig
