#pragma once

#include <atomic>
#include <thread>

namespace ranpool {

inline void spin_pause() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

/// For threads that hold it for less time than sleeping would take.
class SpinLock {
 public:
  bool try_lock() {
    return !locked_.load(std::memory_order_relaxed) && !locked_.exchange(true, std::memory_order_acquire);
  }
  void lock() {
    for (int spins = 0; !try_lock(); ++spins)
      spins < kSpinsBeforeYield ? spin_pause() : std::this_thread::yield();
  }
  void unlock() { locked_.store(false, std::memory_order_release); }

 private:
  /// A holder that takes longer than this has lost its core.
  static constexpr int kSpinsBeforeYield = 500;

  std::atomic<bool> locked_ = false;
};

}  // namespace ranpool
