#pragma once

#include <atomic>
#include <cstdint>

namespace ranpool::node {

/// Whether a server or a site is wanted in service. Any thread may give an order, and the node looks once a
/// slot. Valid as zeroed shared memory, which means "serve".
class Duty {
 public:
  /// Odd for an order to leave. Each new order has a new number, so that an old answer is not taken for one.
  using Order = std::uint64_t;
  static constexpr bool is_to_leave(Order order) { return order % 2 == 1; }

  void set_leaving(bool leaving) {
    // If this fails, another writer has just given the same order.
    if (Order last = order_; is_to_leave(last) != leaving) order_.compare_exchange_strong(last, last + 1);
  }
  /// The node has handed everything over, and can be stopped at no cost.
  bool has_left() const { return is_leaving() && obeyed_ == order_; }

  Order order() const { return order_; }
  bool is_leaving() const { return is_to_leave(order_); }
  void report_left(Order order) { obeyed_ = order; }

 private:
  std::atomic<Order> order_ = 0;
  std::atomic<Order> obeyed_ = 0;
};

}  // namespace ranpool::node
