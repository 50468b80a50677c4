#pragma once

#include "node/node.h"

namespace ranpool::daemon {

/// A node that owns what stands around it. `Parts` has the node as `product`, and `after_turn()`.
template <typename Parts>
class OwningNode final : public node::Node {
 public:
  template <typename... Arguments>
  explicit OwningNode(Arguments&&... arguments) : parts_(std::forward<Arguments>(arguments)...) {}

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    parts_.product->on_datagram(datagram, now);
  }
  void on_job_done(node::Job& job, Nanos now) override { parts_.product->on_job_done(job, now); }
  Nanos on_time(Nanos now) override {
    const Nanos wake = parts_.product->on_time(now);
    parts_.after_turn();
    return wake;
  }
  void on_stop() override { parts_.product->on_stop(); }

 private:
  Parts parts_;
};

}  // namespace ranpool::daemon
