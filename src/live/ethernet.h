#pragma once

#include <array>

#include "base/wire.h"
#include "live/pieces.h"
#include "live/port.h"

/// eCPRI straight on Ethernet. Addresses follow from the nodes' names, so nothing is looked up.
namespace ranpool::live {

inline constexpr std::uint16_t kEcpriEtherType = 0xAEFE;
inline constexpr std::size_t kEthernetHeaderBytes = 14;
inline constexpr std::size_t kVlanTagBytes = 4;
inline constexpr std::uint16_t kVlanIdBits = 0xFFF;

/// `02:00:SS:KK:NN:NN` is shard SS of the node of kind KK and number NNNN. `03:SS:AA:AA:BB:BB` is the group
/// of shard SS of servers AAAA and BBBB, the lower first.
struct Mac {
  static Mac of(NodeId node, std::uint8_t shard);
  static Mac of_pair(NodeId one, NodeId other, std::uint8_t shard);

  bool is_group() const { return bytes[0] == 3; }
  std::uint8_t shard() const { return bytes[is_group() ? 1 : 2]; }
  /// Whom it names. Either may be nobody.
  std::array<NodeId, 2> nodes() const;

  std::array<std::uint8_t, 6> bytes{};
};

/// The sending half of a port whose packets are Ethernet frames.
class EthernetPort : public Port {
 public:
  struct Options {
    std::size_t mtu = 1500;
    /// The switch emulator copies any frame to both receivers. A real switch does so only for a group, and
    /// only if it passes multicast.
    enum class Copies : std::uint8_t { kNone, kToGroups, kAll } copies = Copies::kAll;
    /// Frames have an 802.1Q tag unless both are 0.
    int vlan = 0;
    int priority = 0;
  };

  void send(const node::Envelope& envelope, Bytes datagram) final;

 protected:
  EthernetPort(const Options& options, int queue) : options_(options), queue_(queue) {}

  /// Copies a frame, in its two parts, for the next `flush` to send.
  virtual void add_frame(Bytes headers, Bytes rest) = 0;

 private:
  void send_to(const Mac& to, NodeId from, Bytes datagram);

  Options options_;
  int queue_;
  ParityMaker parity_;
};

}  // namespace ranpool::live
