#include "site/run.h"

#include "base/random.h"

namespace ranpool::site {

Run::Run(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept)
    : context_(context),
      mac_(mac),
      memory_(memory),
      kept_(kept),
      places_(context.settings.places_of(context.self.index())),
      users_(places_.size()) {
  memory_.settle_in(context.host.memory_id(), context.host.memory_age());
  begin();
}

void Run::renew() {
  memory_.forget_roll();
  ++renewals_;
  begin();
}

void Run::begin() {
  id_ = renewals_ == 0 ? context_.boot : boot_from(mix(context_.boot, renewals_));
  if (context_.planted(protocol::PlantedBug::kSameRun)) id_ = 1;
  enter(!memory_.has_users() ? State::kFresh : memory_.roll().empty() ? State::kWaiting : State::kServing);
  unserved_ = memory_.unserved();
  for (UserId place = 0; place < users_.size(); ++place) {
    const UserId user = places_.user(place);
    const RunId origin = memory_.origin(place, generation_of(mac_.mark(user)));
    // A user that has left has forgotten its open blocks, but what was sent of them is still kept.
    users_[place] = {origin, origin == id_ ? 0 : std::max(mac_.next_seq(user), kept_.after_last(user))};
  }
}

void Run::on(Event event) {
  constexpr auto kSteps = std::to_array<std::tuple<State, Event, State>>({
      {State::kFresh, Event::kRecorded, State::kFreshRecorded},
      {State::kFreshRecorded, Event::kInformed, State::kServing},
      {State::kWaiting, Event::kRecorded, State::kWaitingRecorded},
      {State::kWaitingRecorded, Event::kInformed, State::kServing},
      {State::kServing, Event::kSeal, State::kSealed},
      {State::kSealed, Event::kSealRecorded, State::kSealRecorded},
      {State::kSealRecorded, Event::kNewUpper, State::kSealed},
  });
  for (const auto& [from, cause, to] : kSteps) {
    if (from == state_ && cause == event) return enter(to);
  }
}

void Run::enter(State state) {
  state_ = state;
  if (state == State::kServing) memory_.forget_unserved();
  if (state == State::kSealed) {
    // Without a roll, the next run waits for the ledger.
    memory_.forget_roll();
    memory_.forget_age();
  }
  context_.counters.set(node::Counter::joining, state < State::kServing ? 1 : 0);
}

Run::Phase Run::phase() const {
  return state_ < State::kWaiting   ? Phase::kFresh
         : state_ < State::kServing ? Phase::kWaiting
                                    : Phase::kServing;
}

std::optional<protocol::Warrant> Run::warrant_to_show() const {
  if (warrant() == 0 && !duty_.is_leaving()) return std::nullopt;
  return protocol::Warrant{static_cast<std::uint16_t>(context_.self.index()), warrant(),
                           context_.host.known_map().version()};
}

Generation Run::least_generation() const {
  if (phase() != Phase::kFresh) return 0;
  Generation least = mac_.departures().empty() ? 0 : 1;
  for (const UserId user : places_.users()) {
    if (const Seq next = mac_.next_seq(user); next > 0) least = std::max(least, generation_of(next) + 1);
  }
  return least;
}

protocol::Splice Run::splice(UserId user) const {
  const auto& [origin, next, passed] = users_[places_.of(user)];
  return {{user, mac_.mark(user)}, origin, next, passed};
}

void Run::attach(const protocol::BlockId& first) {
  const UserId place = places_.of(first.user);
  memory_.set_origin(place, generation_of(mac_.mark(first.user)), generation_of(first.seq), id_);
  users_[place] = {id_, 0};
}

void Run::on_asking() {
  if (phase() != Phase::kServing) memory_.note_unserved(id_);
}

void Run::on_recorded(const protocol::Recorded& recorded) {
  if (phase() != Phase::kServing) memory_.set_warrant(recorded.warrant);
  on(Event::kRecorded);
  if (recorded.is_sealed) on(Event::kSealRecorded);
  memory_.set_has_users();
}

void Run::yield_place() {
  memory_.forget_users();
  is_replaced_ = true;
}

}  // namespace ranpool::site
