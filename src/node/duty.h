#pragma once

#include <atomic>
#include <cstdint>

namespace ranpool::node {

/// Whether a node is wanted in service. Any thread may give an order, and the node looks once a
/// slot. Valid as zeroed shared memory, which means "serve".
class Duty {
 public:
  /// Odd for an order to leave. Each new order has a new number, so that an old answer is not taken for one.
  using Order = std::uint64_t;
  static constexpr bool is_to_leave(Order order) { return order % 2 == 1; }
  static constexpr bool is_to_stop(Order order) { return (order & kToStop) != 0; }

  /// A process that is stopping goes on leaving: a site that served for one slot would begin a new run.
  void set_leaving(bool leaving) {
    change([&](Order last) {
      if (!leaving && (last & kStopping) != 0) return last | kToStop;
      return (last & ~kToStop) + (is_to_leave(last) != leaving ? 1 : 0);
    });
  }
  /// The same order again, which has to be obeyed anew.
  void renew() { order_ += 2; }
  /// An order to leave, unless it has one, that is only for a process which is stopping.
  void leave_to_stop() {
    change([](Order last) { return (is_to_leave(last) ? last : (last + 1) | kToStop) | kStopping; });
  }
  /// Takes such an order back.
  void forget_stop() {
    change([](Order last) { return (last & ~(kToStop | kStopping)) + (is_to_stop(last) ? 1 : 0); });
  }
  /// The node has handed everything over, and can be stopped at no cost.
  bool has_left() const { return is_leaving() && obeyed_ == order(); }

  Order order() const { return order_ & ~kStopping; }
  bool is_leaving() const { return is_to_leave(order_); }
  void report_left(Order order) { obeyed_ = order; }

 private:
  static constexpr Order kToStop = Order{1} << 63;
  /// No part of the order, so a node that has already left need not say so again.
  static constexpr Order kStopping = Order{1} << 62;

  template <typename Next>
  void change(const Next& next) {
    for (Order last = order_; !order_.compare_exchange_weak(last, next(last));) {
    }
  }

  std::atomic<Order> order_ = 0;
  std::atomic<Order> obeyed_ = 0;
};

}  // namespace ranpool::node
