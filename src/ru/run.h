#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/ledger_messages.h"
#include "ru/kept_samples.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// The site's present spell of service: its id, how far it has got, and where its users come from.
class Run {
 public:
  using Phase = protocol::PairNotice::Phase;

  Run(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept);

  RunId id() const { return id_; }
  Phase phase() const { return phase_; }
  bool is_recorded() const { return is_recorded_; }
  /// It takes no ACK from here on.
  bool is_sealed() const { return is_sealed_; }
  bool is_seal_recorded() const { return is_seal_recorded_; }
  /// No ledger records it, so it only hands over its strays.
  bool is_replaced() const { return is_replaced_; }
  bool is_serving() const { return phase_ == Phase::kServing && !is_sealed_ && !is_replaced_; }

  protocol::Warrant::Number warrant() const { return memory_.warrant(); }
  std::optional<protocol::Warrant> warrant_to_show() const;
  /// As in RunStart.
  Generation least_generation() const;
  const protocol::Unserved& unserved() const { return unserved_; }
  /// The user's mark, as the ledger needs it.
  protocol::Splice splice(UserId user) const;
  protocol::Origin origin(const protocol::BlockId& block) const {
    const User& user = users_[block.user - first_user_];
    return {user.origin, block.seq < user.next};
  }

  /// The mark has passed blocks that were given up, up to this one.
  void on_passed(const protocol::BlockId& end) { users_[end.user - first_user_].passed = end.seq; }
  /// Just before the MAC takes a new user, whose blocks start with this one.
  void attach(const protocol::BlockId& first);
  /// Before each RunStart that a ledger could take.
  void on_asking();
  /// A fresh run has attached all of its users by now.
  void on_recorded(const protocol::Recorded& recorded);
  void serve();
  void seal();
  void yield_place();
  /// The ledger that had the seal may not be the present one, or may have opened the run again.
  void doubt_seal() { is_seal_recorded_ = false; }
  /// The next run, which waits for the ledger.
  void renew();

 private:
  struct User {
    RunId origin = 0;
    Seq next = 0;    ///< as in Splice
    Seq passed = 0;  ///< the same
  };

  void begin();
  void set_phase(Phase phase);

  protocol::Context& context_;
  const node::Duty& duty_ = context_.host.duty(context_.self);
  const Mac& mac_;
  KeptMemory& memory_;
  const KeptSamples& kept_;
  UserId first_user_;
  std::vector<User> users_;
  std::uint64_t renewals_ = 0;
  RunId id_ = 0;
  protocol::Unserved unserved_ = {};
  Phase phase_ = Phase::kFresh;
  bool is_recorded_ = false;
  bool is_sealed_ = false;
  bool is_replaced_ = false;
  bool is_seal_recorded_ = false;
};

}  // namespace ranpool::ru
