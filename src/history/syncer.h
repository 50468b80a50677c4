#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <thread>

namespace ranpool::history {

/// How long a stop waits for a disk to sync. After that, what has been written is left to the kernel, so only
/// a power cut can lose it.
class SyncPatience {
 public:
  /// From any thread.
  void note_stop() { end_ = Clock::now() + kLongest; }
  bool is_over() const { return Clock::now() > end_.load(); }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kLongest{100};

  std::atomic<Clock::time_point> end_ = Clock::time_point::max();
};

/// Syncs on a thread that can be left behind. Only for files on whose sync no promise rests.
class Syncer {
 public:
  /// While it lives, `File::sync` on the thread that made it goes through that Syncer.
  class Use {
   public:
    explicit Use(Syncer& syncer);
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use();
  };

  /// `patience` outlives it.
  explicit Syncer(const SyncPatience& patience);
  Syncer(const Syncer&) = delete;
  Syncer& operator=(const Syncer&) = delete;
  ~Syncer();

  /// As fdatasync, by the Syncer that the calling thread uses, if any.
  static int sync(int descriptor);

 private:
  struct Desk;

  int hand_over(int descriptor);

  const SyncPatience& patience_;
  std::shared_ptr<Desk> desk_;
  std::thread worker_;
};

}  // namespace ranpool::history
