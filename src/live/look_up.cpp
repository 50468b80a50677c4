#include "live/look_up.h"

#include <netdb.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

namespace ranpool::live {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Each takes a descriptor.
constexpr std::size_t kMostAtOnce = 300;
constexpr seconds kSlow(1);
constexpr seconds kSlowAnswerLasts(10);
constexpr seconds kAddressLasts(60);
constexpr seconds kFirstPatience(12);
// A sound name server has answered by then.
constexpr milliseconds kPatienceWithAnAddress(20);

struct Followed {
  Found found = {{}, EAI_AGAIN};
  Clock::time_point first_asked = Clock::now();
  Clock::time_point asked = {};
  bool is_asked = false;
  bool has_ended_once = false;
};

struct Names {
  std::mutex mutex;
  std::condition_variable_any ended;
  std::map<std::pair<std::string, int>, std::pair<Found, Clock::time_point>> slow;  ///< until then
  std::map<std::string, Followed> followed;
};

// It is never destroyed, since a look-up may outlast `main`.
Names& names() {
  static auto* const all = new Names;
  return *all;
}

Found ask_name_server(const std::string& host, int family) {
  addrinfo wanted{};
  wanted.ai_family = family;
  wanted.ai_socktype = SOCK_STREAM;
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &first); error != 0) return {{}, error};
  Found found;
  for (const addrinfo* one = first; one != nullptr; one = one->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(one->ai_addr, one->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) == 0)
      found.addresses.emplace_back(text.data());
  }
  freeaddrinfo(first);
  if (found.addresses.empty()) found.error = EAI_NONAME;
  return found;
}

void follow(const std::string& host, Followed& name) {
  // The program may not have said yet which thread takes its signals.
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  Found found = look_up(host, AF_UNSPEC);
  const std::scoped_lock lock(names().mutex);
  if (!found.addresses.empty() || name.found.addresses.empty()) name.found = std::move(found);
  name.is_asked = false;
  name.has_ended_once = true;
  names().ended.notify_all();
}

}  // namespace

Found look_up(const std::string& host, int family) {
  const Clock::time_point start = Clock::now();
  {
    const std::scoped_lock lock(names().mutex);
    const auto kept = names().slow.find({host, family});
    if (kept != names().slow.end() && start < kept->second.second) return kept->second.first;
  }
  Found found = ask_name_server(host, family);
  if (const Clock::time_point end = Clock::now(); found.error == 0 && end - start >= kSlow) {
    const std::scoped_lock lock(names().mutex);
    names().slow[{host, family}] = {found, end + kSlowAnswerLasts};
  }
  return found;
}

void side_by_side(std::size_t count, const std::function<void(std::size_t)>& ask) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t index = next++; index < count; index = next++) ask(index);
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(count, kMostAtOnce) && next < count) threads.emplace_back(work);
  } catch (const std::system_error&) {
    // Fewer threads only take longer.
  }
  work();
}

Found last_found(const std::string& host, const Need& need, const std::stop_token& stop) {
  std::unique_lock lock(names().mutex);
  Followed& name = names().followed[host];
  const Clock::time_point now = Clock::now();
  const bool has_address = !name.found.addresses.empty();
  if (!name.is_asked && (!has_address || need.is_in_doubt || now > name.asked + kAddressLasts)) {
    std::thread(follow, host, std::ref(name)).detach();
    name.is_asked = true;
    name.asked = now;
  }
  Clock::time_point end = has_address ? name.asked + kPatienceWithAnAddress : now + need.patience;
  if (need.waits_for_first && !name.has_ended_once) end = std::max(end, name.first_asked + kFirstPatience);
  names().ended.wait_until(lock, stop, end, [&] { return !name.is_asked; });
  return name.found;
}

}  // namespace ranpool::live
