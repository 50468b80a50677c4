#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/ledger_messages.h"
#include "site/kept_samples.h"
#include "site/mac.h"

namespace ranpool::site {

/// The site's present spell of service: its id, how far it has got, and where its users come from.
class Run {
 public:
  using Phase = protocol::PairNotice::Phase;
  enum class State : std::uint8_t {
    kFresh,            ///< it asks the ledger for users
    kFreshRecorded,    ///< it has them, and waits for a roll and the echoes of its marks
    kWaiting,          ///< it has kept its users, and asks for a warrant
    kWaitingRecorded,  ///< as kFreshRecorded
    kServing,
    kSealed,
    kSealRecorded,
  };
  enum class Event : std::uint8_t {
    kRecorded,
    kInformed,  ///< it has its own roll, and the upper node knows its users
    kSeal,
    kSealRecorded,
    kNewUpper,  ///< the ledger that had the seal may not be the present one, or may have opened the run again
  };

  Run(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept);

  RunId id() const { return id_; }
  /// As at the node's start, since its state has room for no more.
  const protocol::SitePlaces& places() const { return places_; }
  State state() const { return state_; }
  /// As the upper node is told.
  Phase phase() const;
  /// It takes no ACK from here on.
  bool is_sealed() const { return state_ >= State::kSealed; }
  /// Another folder has the site's place. No ledger records this run or a later one, so they only hand over
  /// their strays.
  bool is_replaced() const { return is_replaced_; }
  bool is_serving() const { return state_ == State::kServing && !is_replaced_; }

  protocol::Warrant::Number warrant() const { return memory_.warrant(); }
  std::optional<protocol::Warrant> warrant_to_show() const;
  /// As in RunStart.
  Generation least_generation() const;
  const protocol::Unserved& unserved() const { return unserved_; }
  /// The user's mark, as the ledger needs it.
  protocol::Splice splice(UserId user) const;
  protocol::Origin origin(const protocol::BlockId& block) const {
    const User& user = users_[places_.of(block.user)];
    return {user.origin, block.seq < user.next};
  }

  /// The mark has passed blocks that were given up, up to this one.
  void on_passed(const protocol::BlockId& end) { users_[places_.of(end.user)].passed = end.seq; }
  /// Just before the MAC takes a new user, whose blocks start with this one.
  void attach(const protocol::BlockId& first);
  /// Before each RunStart that a ledger could take.
  void on_asking();
  /// A fresh run has attached all of its users by now.
  void on_recorded(const protocol::Recorded& recorded);
  /// The only way from one state to another. An event that does not fit the state changes nothing.
  void on(Event event);
  void yield_place();
  /// The next run, which waits for the ledger.
  void renew();

 private:
  struct User {
    RunId origin = 0;
    Seq next = 0;    ///< as in Splice
    Seq passed = 0;  ///< the same
  };

  void begin();
  void enter(State state);

  protocol::Context& context_;
  const node::Duty& duty_ = context_.host.duty(context_.self);
  const Mac& mac_;
  KeptMemory& memory_;
  const KeptSamples& kept_;
  protocol::SitePlaces places_;
  std::vector<User> users_;
  std::uint64_t renewals_ = 0;
  RunId id_ = 0;
  protocol::Unserved unserved_ = {};
  State state_ = State::kFresh;
  bool is_replaced_ = false;
};

}  // namespace ranpool::site
