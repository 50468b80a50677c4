#pragma once

#include <functional>
#include <utility>

#include "base/time.h"

namespace ranpool::phy {

/// Lets a thread do what cannot wait in the middle of long work. The work says how far it has come, and the
/// thread's newest Breaks, if it has any, is called now and then.
class Breaks {
 public:
  /// By the cost table. A takeover waits for at most two breaks, and has about 70 us to spare.
  static constexpr Nanos kEvery = micros(15);

  /// `on_break` gets the cost of the work since the last. It must not use the thread's Phy.
  explicit Breaks(std::function<void(Nanos)> on_break)
      : on_break_(std::move(on_break)), outer_(std::exchange(newest(), this)) {}
  Breaks(const Breaks&) = delete;
  Breaks& operator=(const Breaks&) = delete;
  ~Breaks() { newest() = outer_; }

  /// A piece of work of this cost is done, and a break would do no harm here.
  static void after(Nanos cost) {
    Breaks* own = newest();
    if (own == nullptr) return;
    own->worked_ += cost;
    if (own->worked_ >= kEvery) own->on_break_(std::exchange(own->worked_, 0));
  }

 private:
  static Breaks*& newest() {
    thread_local Breaks* breaks = nullptr;
    return breaks;
  }

  std::function<void(Nanos)> on_break_;
  Breaks* outer_;
  Nanos worked_ = 0;
};

}  // namespace ranpool::phy
