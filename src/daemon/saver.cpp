#include "daemon/saver.h"

#include <condition_variable>
#include <future>
#include <map>

namespace ranpool::daemon {
namespace {

constexpr std::chrono::milliseconds kLastSave(100);

// Two savers would share one draft, and the older text could come last.
std::shared_ptr<std::mutex> turn_on(const std::filesystem::path& file) {
  static std::mutex guard;
  static std::map<std::filesystem::path, std::shared_ptr<std::mutex>> turns;
  const std::scoped_lock lock(guard);
  return turns.try_emplace(file, std::make_shared<std::mutex>()).first->second;
}

}  // namespace

bool sleep_unless_stopped(const std::stop_token& stop, std::chrono::milliseconds span) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  return !std::condition_variable_any().wait_for(lock, stop, span, [&] { return stop.stop_requested(); });
}

std::jthread start_saver(const std::filesystem::path& file,
                         std::function<void(const std::stop_token&)> save_until) {
  return std::jthread(
      [turn = turn_on(file), save_until = std::move(save_until)](const std::stop_token& stop) {
        std::packaged_task<void()> saving([turn, save_until, stop] {
          const std::scoped_lock lock(*turn);
          save_until(stop);
        });
        const std::future<void> saved = saving.get_future();
        std::thread saver(std::move(saving));
        while (!stop.stop_requested()) sleep_unless_stopped(stop, std::chrono::hours(1));
        saved.wait_for(kLastSave) == std::future_status::ready ? saver.join() : saver.detach();
      });
}

}  // namespace ranpool::daemon
