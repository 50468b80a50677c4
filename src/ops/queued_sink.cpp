#include "ops/queued_sink.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

namespace ranpool::ops {
namespace {

constexpr std::size_t kMostLines = 1024;
constexpr std::chrono::milliseconds kPatience(500);

void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t written = write(descriptor, text.data(), text.size()); written > 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{descriptor, POLLOUT, 0};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

/// The writer shares it, since a write cannot be called off and so may outlast the sink.
struct Queue {
  void write_until_closed(int descriptor) {
    sigset_t broken_pipe;
    sigemptyset(&broken_pipe);
    sigaddset(&broken_pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
    for (std::unique_lock lock(mutex);; changed.notify_all()) {
      changed.wait(lock, [&] { return is_closed || !lines.empty(); });
      if (lines.empty()) return;
      const std::string line = lines.front();
      lock.unlock();
      write_all(descriptor, line);
      lock.lock();
      lines.pop_front();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;  ///< the first is being written
  bool is_closed = false;
};

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit QueuedSink(int descriptor)
      : writer_([queue = queue_, descriptor] { queue->write_until_closed(descriptor); }) {}
  ~QueuedSink() override {
    std::unique_lock lock(queue_->mutex);
    queue_->is_closed = true;
    const bool is_stalled = !queue_->lines.empty();
    lock.unlock();
    queue_->changed.notify_all();
    is_stalled ? writer_.detach() : writer_.join();
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(queue_->mutex);
    if (queue_->lines.size() >= kMostLines) return static_cast<void>(++dropped_);
    const bool is_stalled = !queue_->lines.empty();
    if (dropped_ > 0) {
      const std::string text =
          std::to_string(std::exchange(dropped_, 0)) + " lines were dropped, since nobody read the log";
      add({message.logger_name, spdlog::level::warn, text});
    }
    add(message);
    queue_->changed.notify_all();
    if (!is_stalled) queue_->changed.wait_for(lock, kPatience, [&] { return queue_->lines.empty(); });
  }
  void flush_() override {}

  void add(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queue_->lines.emplace_back(line.data(), line.size());
  }

  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
  std::size_t dropped_ = 0;
  std::thread writer_;
};

}  // namespace

spdlog::sink_ptr make_queued_sink(int descriptor) { return std::make_shared<QueuedSink>(descriptor); }

}  // namespace ranpool::ops
