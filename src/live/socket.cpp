#include "live/socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <mutex>
#include <system_error>

#include "live/bundle.h"
#include "live/card.h"
#include "node/envelope.h"

namespace ranpool::live {
namespace {

constexpr int kBufferBytes = 16 << 20;
constexpr int kMulticastHops = 32;

template <typename T>
T option(int socket, int name, int level = SOL_SOCKET) {
  T value{};
  socklen_t size = sizeof value;
  getsockopt(socket, level, name, &value, &size);
  return value;
}

void set_option(int socket, int name, int value, int level = SOL_SOCKET) {
  checked(setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}

int index_of_interface_with(Address address) {
  const std::optional<Interface> interface = Interface::with(address);
  return interface ? static_cast<int>(if_nametoindex(interface->name().c_str())) : 0;
}

// For all sockets, so that they can be moved.
std::mutex& groups_lock() {
  static std::mutex lock;
  return lock;
}

}  // namespace

std::optional<Address> Address::parse(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  in_addr host{};
  if (colon == std::string::npos || inet_pton(AF_INET, text.substr(0, colon).c_str(), &host) != 1) return {};
  Address address{ntohl(host.s_addr)};
  const char* last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + colon + 1, last, address.port);
  if (error != std::errc{} || end != last || address.port == 0) return {};
  return address;
}

std::string Address::text() const {
  return fmt::format("{}.{}.{}.{}:{}", host >> 24, host >> 16 & 255, host >> 8 & 255, host & 255, port);
}

sockaddr_in Address::native() const { return {AF_INET, htons(port), {htonl(host)}, {}}; }

Socket::Socket(Address address, bool shares_address)
    : descriptor_(checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
  set_option(number(), SO_RCVBUF, kBufferBytes);
  set_option(number(), SO_SNDBUF, kBufferBytes);
  set_option(number(), SO_TIMESTAMPNS, 1);
  // Not _DO, under which one ICMP message makes the kernel refuse full packets to that host for ten minutes.
  set_option(number(), IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, IPPROTO_IP);
  set_option(number(), IP_MULTICAST_TTL, kMulticastHops, IPPROTO_IP);
  if (shares_address) set_option(number(), SO_REUSEPORT, 1);
  const sockaddr_in native = address.native();
  const std::string what = "cannot listen on " + address.text();
  checked(bind(number(), reinterpret_cast<const sockaddr*>(&native), sizeof native), what);
}

std::vector<Socket> Socket::for_shards(Address address, int count) {
  std::vector<Socket> sockets;
  // The first shares its address only once it has it, so that a port that is taken is still an error.
  address = sockets.emplace_back(address).address();
  if (count == 1) return sockets;
  set_option(sockets.front().number(), SO_REUSEPORT, 1);
  while (std::ssize(sockets) < count) sockets.push_back(Socket(address, true));

  // The kernel numbers them in the order in which they were bound.
  std::array<sock_filter, 6> steps = {
      {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kBundleMark, 0, 2),
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kBundleShardOffset), BPF_STMT(BPF_RET | BPF_A, 0),
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, node::kShardOffset), BPF_STMT(BPF_RET | BPF_A, 0)}};
  const sock_fprog program{steps.size(), steps.data()};
  checked(
      setsockopt(sockets.front().number(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
      "cannot steer packets to shards");
  return sockets;
}

Socket Socket::for_groups(std::span<const Address> groups, Address own) {
  // Servers on one host share the port, and each gets only its own groups.
  Socket socket({INADDR_ANY, groups.empty() ? std::uint16_t{0} : groups.front().port}, true);
  set_option(socket.number(), IP_MULTICAST_ALL, 0, IPPROTO_IP);
  socket.groups_.assign(groups.begin(), groups.end());
  socket.own_ = own;
  socket.join_groups(index_of_interface_with(own));
  return socket;
}

int Socket::change_membership(int how, Address group, int interface) const {
  const ip_mreqn request{group.native().sin_addr, own_.native().sin_addr, interface};
  return setsockopt(number(), IPPROTO_IP, how, &request, sizeof request);
}

void Socket::join_group(Address group, int interface) const {
  // An earlier try may have got this far.
  if (change_membership(IP_ADD_MEMBERSHIP, group, interface) == 0 || errno == EADDRINUSE) return;
  throw std::system_error(
      errno, std::generic_category(),
      fmt::format("cannot join {} multicast groups (see net.ipv4.igmp_max_memberships)", groups_.size()));
}

void Socket::join_groups(int interface) {
  // Dead ones still count against the socket's limit.
  for (const Address& group : groups_) change_membership(IP_DROP_MEMBERSHIP, group, interface_);
  for (const Address& group : groups_) join_group(group, interface);
  interface_ = interface;
}

void Socket::add_groups(std::span<const Address> groups) {
  const std::scoped_lock lock(groups_lock());
  for (const Address& group : groups) {
    if (std::ranges::count(groups_, group) == 0) join_group(groups_.emplace_back(group), interface_);
  }
}

bool Socket::follow_interface() {
  const std::scoped_lock lock(groups_lock());
  const int interface = groups_.empty() ? 0 : index_of_interface_with(own_);
  if (interface == 0 || interface == interface_) return false;
  join_groups(interface);
  return true;
}

namespace {

std::optional<Socket> socket_towards(Address address) {
  Socket probe(Descriptor(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")));
  const sockaddr_in native = address.native();
  if (connect(probe.number(), reinterpret_cast<const sockaddr*>(&native), sizeof native) != 0)
    return std::nullopt;
  return probe;
}

}  // namespace

std::uint32_t own_host_towards(Address address) {
  const std::optional<Socket> probe = socket_towards(address);
  if (!probe) throw std::system_error(std::make_error_code(std::errc::network_unreachable), address.text());
  return probe->address().host;
}

std::optional<int> mtu_towards(Address address) {
  const std::optional<Socket> probe = socket_towards(address);
  if (!probe) return std::nullopt;
  // The route's figure may be one that a router once reported, which our sockets ignore.
  const std::optional<Interface> card = Interface::towards(address);
  return std::max(option<int>(probe->number(), IP_MTU, IPPROTO_IP), card ? card->mtu() : 0);
}

void Socket::accept_trains() const { set_option(number(), UDP_GRO, 1, IPPROTO_UDP); }

void Socket::set_dscp(int dscp) const { set_option(number(), IP_TOS, dscp << 2, IPPROTO_IP); }

Address Socket::address() const {
  sockaddr_in native{};
  socklen_t size = sizeof native;
  checked(getsockname(number(), reinterpret_cast<sockaddr*>(&native), &size), "getsockname");
  return Address::of(native);
}

std::size_t Socket::receive_buffer_bytes() const { return option<int>(number(), SO_RCVBUF); }

std::uint64_t Socket::overflows() const {
  return option<std::array<std::uint32_t, SK_MEMINFO_VARS>>(number(), SO_MEMINFO)[SK_MEMINFO_DROPS];
}

void Socket::wait(WallNanos limit, const Socket* other) const {
  std::array<pollfd, 2> wanted = {
      {{number(), POLLIN, 0}, {other != nullptr ? other->number() : -1, POLLIN, 0}}};
  const timespec time = to_timespec(limit);
  if (limit > 0) ppoll(wanted.data(), wanted.size(), &time, nullptr);
}

void Socket::send_to(Address to, std::span<const std::uint8_t> packet) const {
  const sockaddr_in native = to.native();
  sendto(number(), packet.data(), packet.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&native),
         sizeof native);
}

void Socket::discard() const {
  // Bounded, in case senders keep up with us.
  for (int left = kBufferBytes / 256; left > 0 && recv(number(), nullptr, 0, 0) >= 0;) --left;
}

}  // namespace ranpool::live
