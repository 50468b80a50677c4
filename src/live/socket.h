#pragma once

#include <netinet/in.h>

#include <compare>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "live/system.h"

namespace ranpool::live {

/// An IPv4 address and a UDP port, in host order.
struct Address {
  std::uint32_t host = INADDR_LOOPBACK;
  std::uint16_t port = 0;

  /// Reads `127.0.0.1:4000`.
  static std::optional<Address> parse(const std::string& text);
  static Address of(const sockaddr_in& native) {
    return {ntohl(native.sin_addr.s_addr), ntohs(native.sin_port)};
  }
  std::string text() const;
  sockaddr_in native() const;
  bool is_multicast() const { return IN_MULTICAST(host); }
  bool is_loopback() const { return host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

  auto operator<=>(const Address&) const = default;
};

/// What this host can send there in one packet, if it has a route. It sends nothing.
std::optional<int> mtu_towards(Address address);
/// The host's address from which it would send there. Throws std::system_error.
std::uint32_t own_host_towards(Address address);

/// A bound UDP socket that never blocks, and whose packets are never fragmented. Any threads may use it at
/// once.
class Socket {
 public:
  /// Port 0 takes a free one. Throws std::system_error.
  explicit Socket(Address address = {}) : Socket(address, false) {}
  /// One that the parent process bound.
  explicit Socket(Descriptor inherited) : descriptor_(std::move(inherited)) {}

  /// Sockets with one address, of which number k gets what is for shard k. Port 0 takes a free one.
  static std::vector<Socket> for_shards(Address address, int count);
  /// One that gets what is sent to these multicast groups, which have one port, by the interface of `own`.
  static Socket for_groups(std::span<const Address> groups, Address own);

  /// A membership dies with its interface. This joins again if another one has the address by now, and
  /// returns whether it did. Throws std::system_error.
  bool follow_interface();
  /// Joins those that it lacks. Throws std::system_error.
  void add_groups(std::span<const Address> groups);

  int number() const { return descriptor_.number(); }
  Address address() const;
  /// What the kernel granted, which net.core.rmem_max limits.
  std::size_t receive_buffer_bytes() const;
  /// Packets that found the receive buffer full.
  std::uint64_t overflows() const;

  /// From now on a train of equal segments may come as one packet. See Receiver::unpack.
  void accept_trains() const;

  /// For all that it sends.
  void set_dscp(int dscp) const;
  /// One packet, which may be lost.
  void send_to(Address to, std::span<const std::uint8_t> packet) const;

  /// Returns when there is something to receive, here or at `other`, or after `limit`.
  void wait(WallNanos limit, const Socket* other = nullptr) const;
  /// Forgets what has arrived so far.
  void discard() const;

 private:
  Socket(Address address, bool shares_address);
  int change_membership(int how, Address group, int interface) const;
  void join_group(Address group, int interface) const;
  void join_groups(int interface);

  Descriptor descriptor_;
  std::vector<Address> groups_;
  Address own_;
  int interface_ = 0;  ///< the index of the one on which it has joined them
};

}  // namespace ranpool::live
