#pragma once

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <functional>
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

/// Syncs on a thread that can be left behind.
class Syncer {
 public:
  using Call = int (*)(int descriptor);
  /// What a sync that was left behind does. It may pass only if no promise rests on it.
  enum class Left : std::uint8_t { kPasses, kFails };

  /// While it lives, `File::sync` on the thread that made it goes through that Syncer.
  class Use {
   public:
    explicit Use(Syncer& syncer);
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use();
  };

  /// `patience` outlives it.
  explicit Syncer(const SyncPatience& patience, Left left = Left::kPasses);
  Syncer(const Syncer&) = delete;
  Syncer& operator=(const Syncer&) = delete;
  ~Syncer();

  /// As `call`, by the Syncer that the calling thread uses, if any.
  static int sync(int descriptor, Call call = fdatasync);

 private:
  struct Desk;

  int hand_over(int descriptor, Call call);
  int leave() const;

  const SyncPatience& patience_;
  Left left_;
  std::shared_ptr<Desk> desk_;
  std::thread worker_;
};

/// While it lives, a sync on the thread that made it fails if it would hold up `stop`.
class StoppableSyncs {
 public:
  explicit StoppableSyncs(const std::stop_token& stop) : on_stop_(stop, [this] { patience_.note_stop(); }) {}

 private:
  SyncPatience patience_;
  std::stop_callback<std::function<void()>> on_stop_;
  Syncer syncer_{patience_, Syncer::Left::kFails};
  Syncer::Use use_{syncer_};
};

}  // namespace ranpool::history
