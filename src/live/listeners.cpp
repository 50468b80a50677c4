#include "live/listeners.h"

#include <netinet/in.h>
#include <poll.h>

#include <vector>

namespace ranpool::live {
namespace {

// Within the usual limit of open files.
constexpr std::size_t kAskedAtOnce = 512;

void ask(std::span<const Address> addresses, std::chrono::milliseconds patience, std::set<Address>& found) {
  std::vector<Descriptor> sockets;
  std::vector<pollfd> waits;
  for (const Address address : addresses) {
    const int number =
        sockets
            .emplace_back(checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"))
            .number();
    const sockaddr_in to{AF_INET, htons(address.port), {htonl(address.host)}, {}};
    const bool has_begun =
        connect(number, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 || errno == EINPROGRESS;
    waits.push_back({has_begun ? number : -1, POLLOUT, 0});
  }
  const auto end = std::chrono::steady_clock::now() + patience;
  while (std::ranges::any_of(waits, [](const pollfd& wait) { return wait.fd >= 0; })) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(end - std::chrono::steady_clock::now());
    if (checked(poll(waits.data(), waits.size(), std::max(static_cast<int>(left.count()), 0)), "poll") == 0)
      return;
    for (std::size_t index = 0; index < waits.size(); ++index) {
      if (waits[index].revents == POLLOUT) found.insert(addresses[index]);
      if (waits[index].revents != 0) waits[index].fd = -1;
    }
  }
}

}  // namespace

std::set<Address> with_listeners(const std::set<Address>& addresses, std::chrono::milliseconds patience) {
  const std::vector all(addresses.begin(), addresses.end());
  std::set<Address> found;
  for (std::size_t first = 0; first < all.size(); first += kAskedAtOnce)
    ask(std::span(all).subspan(first, std::min(kAskedAtOnce, all.size() - first)), patience, found);
  return found;
}

}  // namespace ranpool::live
