#include "ru/run.h"

#include "base/random.h"

namespace ranpool::ru {

Run::Run(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept)
    : context_(context),
      mac_(mac),
      memory_(memory),
      kept_(kept),
      first_user_(context.self.index() * context.settings.users_per_site()),
      users_(context.settings.users_per_site()) {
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
  is_recorded_ = is_sealed_ = is_seal_recorded_ = false;
  set_phase(!memory_.has_users()     ? Phase::kFresh
            : memory_.roll().empty() ? Phase::kWaiting
                                     : Phase::kServing);
  unserved_ = memory_.unserved();
  for (UserId place = 0; place < users_.size(); ++place) {
    const UserId user = first_user_ + place;
    const RunId origin = memory_.origin(place, generation_of(mac_.mark(user)));
    // A user that has left has forgotten its open blocks, but what was sent of them is still kept.
    users_[place] = {origin, origin == id_ ? 0 : std::max(mac_.next_seq(user), kept_.after_last(user))};
  }
}

void Run::set_phase(Phase phase) {
  phase_ = phase;
  if (phase == Phase::kServing) memory_.forget_unserved();
  context_.counters.set(node::Counter::joining, phase == Phase::kServing ? 0 : 1);
}

std::optional<protocol::Warrant> Run::warrant_to_show() const {
  if (warrant() == 0 && !duty_.is_leaving()) return std::nullopt;
  return protocol::Warrant{static_cast<std::uint16_t>(context_.self.index()), warrant(),
                           context_.host.known_map().version()};
}

Generation Run::least_generation() const {
  if (phase_ != Phase::kFresh) return 0;
  Generation least = mac_.departures().empty() ? 0 : 1;
  for (UserId user = first_user_; user - first_user_ < users_.size(); ++user) {
    if (const Seq next = mac_.next_seq(user); next > 0) least = std::max(least, generation_of(next) + 1);
  }
  return least;
}

protocol::Splice Run::splice(UserId user) const {
  const auto& [origin, next, passed] = users_[user - first_user_];
  return {{user, mac_.mark(user)}, origin, next, passed};
}

void Run::attach(const protocol::BlockId& first) {
  const UserId place = first.user - first_user_;
  memory_.set_origin(place, generation_of(mac_.mark(first.user)), generation_of(first.seq), id_);
  users_[place] = {id_, 0};
}

void Run::on_asking() {
  if (phase_ != Phase::kServing) memory_.note_unserved(id_);
}

void Run::on_recorded(const protocol::Recorded& recorded) {
  if (phase_ != Phase::kServing) memory_.set_warrant(recorded.warrant);
  is_recorded_ = true;
  is_seal_recorded_ |= recorded.is_sealed && is_sealed_;
  memory_.set_has_users();
}

void Run::serve() { set_phase(Phase::kServing); }

void Run::yield_place() {
  memory_.forget_users();
  is_replaced_ = true;
}

// Without a roll, the next run waits for the ledger.
void Run::seal() {
  memory_.forget_roll();
  memory_.forget_age();
  is_sealed_ = true;
}

}  // namespace ranpool::ru
