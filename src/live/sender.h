#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "live/bundle.h"
#include "live/pieces.h"
#include "live/routes.h"
#include "node/counters.h"

namespace ranpool::live {

/// Gathers datagrams without copying them, and sends them with one system call for each shard. Those for one
/// shard of one destination leave in the order given. What the kernel refuses is counted and lost, as on any
/// network.
///
/// Each shard's datagrams leave from a port of their own. The receiver's card or kernel joins packets of one
/// flow (GRO) before its filter picks a shard by the first, so a flow must never be for two shards.
///
/// One node's full packets for one shard are handed over as a train. See trains.h.
class Sender {
 public:
  /// It sends from the host of `listening`, but by sockets of its own, whose cache lines it shares neither
  /// with other threads nor with those who send to this process. `routes` and `counters` outlive it.
  Sender(const Socket& listening, const Routes& routes, node::Counters& counters);

  /// `datagram` starts with an envelope, or is a piece. It stays as it is until `flush`.
  void add(Routes::Destination destination, Bytes datagram);
  /// The same, and never in a bundle.
  void add(const sockaddr_in& address, Bytes datagram);
  void flush();

 private:
  static constexpr int kMaxPackets = 64;
  static constexpr std::size_t kMaxSegments = kMaxBundled / 2;

  struct Packet {
    enum class Kind : std::uint8_t { kPlain, kBundle, kTrain, kPing };

    void append(Bytes part) {
      parts[++count] = {const_cast<std::uint8_t*>(part.data()), part.size()};
      bytes += part.size();
    }

    Kind kind = Kind::kPlain;
    sockaddr_in address{};
    Routes::Destination destination = 0;  ///< of a bundle
    std::uint8_t shard = 0;
    Packet* older = nullptr;  ///< the bundle before it for this destination
    NodeId from;        ///< of a train. No card would join the packets of two senders, so the switch must not
    int datagrams = 0;  ///< whole ones
    std::size_t count = 0;
    std::size_t bytes = 0;
    std::array<iovec, 1 + kMaxBundled> parts{};  ///< the first is for a bundle's header
    std::array<std::uint8_t, kMaxBundleHeaderBytes> header{};
    std::array<PieceHeader, kMaxSegments> piece_headers{};
  };
  struct alignas(cmsghdr) Control {
    std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> bytes;
  };

  Packet& start(Packet::Kind kind, const sockaddr_in& address, std::uint8_t shard);
  /// For one more packet of this datagram: the train that can take it, or else a new one.
  Packet& couple(const sockaddr_in& address, Bytes datagram);
  void add_to_bundle(Routes::Destination destination, Bytes datagram);
  void add_pieces(const sockaddr_in& address, Bytes datagram);
  void describe(Packet& packet, msghdr& header);
  std::uint8_t flow_of(const Packet& packet) const { return host_.is_loopback() ? 0 : packet.shard; }
  void send(std::uint8_t flow, std::span<Packet* const> packets);
  /// Returns whether all went out.
  bool send_uncoupled(const Socket& socket, Packet& train);
  void lose(const Packet& packet, int error);

  Address host_;
  /// By flow, each opened when it is first needed: most threads send to one shard. Loopback joins nothing, so
  /// one serves there.
  std::array<std::optional<Socket>, 256> sockets_;
  const Routes* routes_;
  node::Counters* counters_;
  Control segment_size_{};
  int trainless_flushes_ = 0;  ///< that are left, since the kernel took a train only in pieces
  ParityMaker parity_;
  std::vector<Packet*> newest_bundle_;  ///< by destination
  std::vector<Packet> packets_{kMaxPackets};
  std::array<mmsghdr, kMaxPackets> headers_{};
  int count_ = 0;
};

}  // namespace ranpool::live
