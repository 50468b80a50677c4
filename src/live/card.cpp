#include "live/card.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/if_link.h>
#include <linux/if_vlan.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <system_error>

namespace ranpool::live {
namespace {

/// What `pick` makes of the first of the kernel's entries of this family that it likes. If the kernel cannot
/// be asked, that is nothing, unless it `must_know`.
template <typename Pick>
std::invoke_result_t<Pick, const ifaddrs&> first_of(int family, Pick pick, bool must_know = false) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    if (must_know) throw std::system_error(errno, std::generic_category(), "cannot look at its network card");
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owned(first, freeifaddrs);
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    // A tunnel's link has no address.
    if ((one->ifa_addr == nullptr ? AF_PACKET : one->ifa_addr->sa_family) != family) continue;
    if (auto picked = pick(*one)) return picked;
  }
  return {};
}

bool ask(unsigned long question, void* about) {
  const Descriptor any(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  return ioctl(any.number(), question, about) == 0;
}

}  // namespace

std::optional<Interface> Interface::with(Address address) {
  return first_of(AF_INET, [&](const ifaddrs& one) -> std::optional<Interface> {
    if (Address::of(*reinterpret_cast<const sockaddr_in*>(one.ifa_addr)).host != address.host) return {};
    // An address may have a label, such as eth0:1.
    const std::string label = one.ifa_name;
    return Interface(label.substr(0, label.find(':')));
  });
}

std::optional<Interface> Interface::numbered(unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(index, name.data()) == nullptr) return std::nullopt;
  return Interface(name.data());
}

std::optional<Interface> Interface::towards(Address address) {
  const int number = socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE);
  if (number < 0) return std::nullopt;
  const Descriptor kernel(number);
  // A question and its answer begin alike. Each attribute is a header and whole words.
  struct Message {
    nlmsghdr header;
    rtmsg route;
    std::array<std::uint32_t, 256> words;
  } message{};
  constexpr std::size_t kHeaders = sizeof message.header + sizeof message.route;
  constexpr std::size_t kWord = sizeof(std::uint32_t);
  rtattr attribute{2 * kWord, RTA_DST};
  message.header = {kHeaders + 2 * kWord, RTM_GETROUTE, NLM_F_REQUEST, 0, 0};
  message.route.rtm_family = AF_INET;
  message.route.rtm_dst_len = 32;
  std::memcpy(message.words.data(), &attribute, kWord);
  message.words[1] = address.native().sin_addr.s_addr;
  if (send(number, &message, message.header.nlmsg_len, 0) < 0) return std::nullopt;
  const ssize_t size = recv(number, &message, sizeof message, 0);
  if (size < 0 || message.header.nlmsg_type != RTM_NEWROUTE) return std::nullopt;
  for (std::size_t at = 0; kHeaders + (at + 2) * kWord <= static_cast<std::size_t>(size);) {
    std::memcpy(&attribute, &message.words.at(at), kWord);
    if (attribute.rta_type == RTA_OIF) return numbered(message.words.at(at + 1));
    at += std::max<std::size_t>((attribute.rta_len + kWord - 1) / kWord, 1);
  }
  return std::nullopt;
}

std::optional<Card::Reading> Interface::read() {
  const auto reading = [&](const ifaddrs& one) -> std::optional<Reading> {
    if (one.ifa_name != name_ || one.ifa_data == nullptr) return {};
    const auto& counts = *static_cast<const rtnl_link_stats*>(one.ifa_data);
    return Reading{(one.ifa_flags & IFF_RUNNING) != 0,
                   counts.rx_dropped + counts.rx_missed_errors + counts.tx_dropped,
                   counts.rx_errors + counts.tx_errors};
  };
  return first_of(AF_PACKET, reading, /*must_know=*/true);
}

std::string Interface::describe() const { return fmt::format("the kernel's {}", name_); }

int Interface::mtu() const {
  ifreq request{};
  name_.copy(request.ifr_name, IF_NAMESIZE - 1);
  return ask(SIOCGIFMTU, &request) ? request.ifr_mtu : 0;
}

int Interface::vlan() const {
  vlan_ioctl_args request{};
  request.cmd = GET_VLAN_VID_CMD;
  name_.copy(request.device1, IF_NAMESIZE - 1);
  return ask(SIOCGIFVLAN, &request) ? request.u.VID : 0;
}

}  // namespace ranpool::live
