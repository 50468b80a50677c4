#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <thread>

namespace ranpool::daemon {

/// Runs `save_until` on a thread that a stop waits for only briefly, since a disk may hang. So it must own
/// all that it uses. It begins once any that an earlier run call left behind on `file` has ended.
std::jthread start_saver(const std::filesystem::path& file,
                         std::function<void(const std::stop_token&)> save_until);
/// False if it was stopped.
bool sleep_unless_stopped(const std::stop_token& stop, std::chrono::milliseconds span);

}  // namespace ranpool::daemon
