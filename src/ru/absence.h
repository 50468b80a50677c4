#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/recovery_messages.h"

namespace ranpool::ru {

/// A site that has heard nobody for long may have been replaced or removed. Its upper node knows. While that
/// is away, servers of two domains that have run since before the silence will do: no user is ended until all
/// but one domain refuse the site, and those two cannot have forgotten.
class Absence {
 public:
  explicit Absence(const protocol::Context& context) : context_(context), boots_(context.settings.servers) {}

  bool is_in_doubt() const { return returned_ != kNever; }
  /// For any datagram.
  void on_heard() {
    const Nanos now = context_.steady(context_.now);
    if (now - std::exchange(heard_, now) <= protocol::kCutOff) return;
    returned_ = now;
    witness_ = {};
  }
  /// The site is joining again, which settles it. Returns whether there was doubt.
  bool end() { return std::exchange(returned_, kNever) != kNever; }
  /// The server has taken the site's plan or probe for that slot.
  void on_presence(const node::Envelope& from, Slot heard) {
    Boot& known = boots_[from.from.index()];
    if (!is_in_doubt()) known = from.boot;
    if (!is_in_doubt() || known != from.boot || context_.steady(slot_start(heard)) < returned_ + kUppersTurn)
      return;
    if (!witness_) witness_ = from.from;
    if (context_.settings.apart(witness_, from.from)) end();
  }

 private:
  /// Only the upper node can tell whether the site's memory is still good, so it is given time to answer
  /// first.
  static constexpr Nanos kUppersTurn = millis(20);

  const protocol::Context& context_;
  std::vector<Boot> boots_;  ///< by server, from before the silence
  Nanos heard_ = kNever;
  Nanos returned_ = kNever;
  NodeId witness_;
};

}  // namespace ranpool::ru
