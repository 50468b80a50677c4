#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

/// Hosts' names. The C library waits 5 s for each name server that is down, at every look-up.
namespace ranpool::live {

struct Found {
  std::vector<std::string> addresses;  ///< in numbers, the best first
  int error = 0;                       ///< of getaddrinfo, if there are none
};

/// Blocks. `family` is AF_INET or AF_UNSPEC. An answer that was slow is used again for a few seconds.
Found look_up(const std::string& host, int family);

/// Calls `ask` for each index below `count`, on many threads. It must not throw.
void side_by_side(std::size_t count, const std::function<void(std::size_t)>& ask);

struct Need {
  /// The addresses may have changed, as when a request has failed.
  bool is_in_doubt = false;
  /// How long to wait if the name has never had an address.
  std::chrono::milliseconds patience;
  /// And beyond that for the process's first look-up of it, until two name servers have been passed over.
  bool waits_for_first = false;
};
/// The addresses that the name last had in this process. Look-ups run on a thread of their own, and go on
/// when the caller has given up.
Found last_found(const std::string& host, const Need& need, const std::stop_token& stop);

}  // namespace ranpool::live
