#pragma once

#include <vector>

#include "base/arena.h"
#include "node/envelope.h"
#include "node/keys.h"
#include "node/nonces.h"
#include "protocol/timing.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig::bench {

inline constexpr NodeId kServer = NodeId::server(0);
/// Caches and the server's measure of its own speed start cold.
inline constexpr Nanos kSettling = millis(15);

/// One thing that a server has said: a block's bytes, an attempt's outcome or a datagram's downlink symbols.
struct Answer {
  std::uint64_t digest = 0;  ///< of what it is about and what it says
  /// When it must leave. kNever for a block's bytes, which are right or wrong whenever they do.
  Nanos due = kNever;
};

/// Appends those of one datagram from a server.
void add_answers(const protocol::Timing& timing, const node::Envelope& envelope, Bytes messages,
                 std::vector<Answer>& answers);

/// All that one server of a simulated pool received and answered. The pool's history has passed the checker,
/// so these answers are the right ones.
class Recording {
 public:
  struct Arrival {
    Nanos at = 0;
    Buffer datagram;  ///< sealed
  };

  /// Throws InputError if there is too much traffic to keep or too little to judge by, and std::runtime_error
  /// if the simulated pool broke a promise.
  explicit Recording(const Scenario& scenario);

  const protocol::Settings& settings() const { return settings_; }
  const node::Keyring& keys() const { return keys_; }
  /// For all that is sealed in the peers' names, since it gives them their boot.
  std::shared_ptr<node::NonceSource> nonces() const { return nonces_; }
  /// In the order of arrival.
  std::span<const Arrival> arrivals(int part) const { return arrivals_[part]; }
  const std::vector<Answer>& answers() const { return answers_; }
  /// Whether it is due in the part of a pass that is judged.
  bool counts(const Answer& answer) const { return answer.due >= kSettling && answer.due <= duration_; }
  /// The server's own, where one of the pool's mean load counts as 1.
  double carriers() const;
  Nanos duration() const { return duration_; }

 private:
  protocol::Settings settings_;
  Nanos duration_;
  node::Keyring keys_;
  std::shared_ptr<node::NonceSource> nonces_ = std::make_shared<node::NonceSource>();
  Arena arena_;
  std::vector<std::vector<Arrival>> arrivals_;
  std::vector<Answer> answers_;
};

}  // namespace ranpool::rig::bench
