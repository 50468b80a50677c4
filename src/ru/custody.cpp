#include "ru/custody.h"

#include "protocol/block_check.h"
#include "protocol/limit_messages.h"
#include "protocol/pause_messages.h"
#include "protocol/subject.h"

namespace ranpool::ru {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

// A share of the kept memory. Later blocks wait for the one at the mark, so it has room that they cannot
// take.
constexpr double kFullForLaterBlocks = 0.75;
// Another share. Only a block that is decoded in parts gains from its earlier rounds, and one in a fade must
// not fill the memory with them.
constexpr double kFullForLaterRounds = 0.125;
// A MAC may insist on a later block before it resends the one at the mark.
constexpr Slot kPassedOver = slot_at(millis(50));
constexpr Slot kSlotsPerClearing = 32;
constexpr Slot kFavourLasts = slot_at(millis(50));
constexpr Nanos kMemoryRefusalLasts = millis(4);
// After an `adopt`. What is not safe by then goes on as strays, so that one block cannot stop the cells.
constexpr Nanos kToHandOver = millis(500);

/// Of term 0 if the datagram begins with none. Nothing if it is no upper node's own, for this site.
std::optional<Tenure> tenure_in(const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  Tenure tenure{static_cast<std::uint16_t>(envelope.to.index()),
                static_cast<std::uint16_t>(envelope.from.index())};
  fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Tenure::kType) for_each_entry<Tenure>(payload, [&](const Tenure& said) { tenure = said; });
    return false;
  });
  const bool is_own = envelope.from.kind() == NodeKind::kUpper && tenure.upper == envelope.from.index() &&
                      tenure.site == envelope.to.index() && is_plausible(tenure.first_slot);
  return is_own ? std::optional(tenure) : std::nullopt;
}

}  // namespace

Custody::Custody(Context& context, Mac& mac, MutableBytes memory)
    : context_(context),
      mac_(mac),
      memory_(context.settings, memory),
      kept_(context, memory_),
      run_(context, mac, memory_, kept_),
      roll_(context, mac, memory_, kept_, run_),
      marks_(context, mac, kept_, run_, roll_),
      recaller_(context, mac, kept_, run_, roll_) {
  allowed_.reserve(Settings::kMaxBlocksPerPlan);
  kept_.for_each_block([&](const phy::Pusch& last, Seq seq) { mac.on_kept(last, seq); });
}

// Memory that is full while all is safe holds only blocks that wait for an ACK or behind one that does. It
// would never be freed unless a block at the mark could still go. If the MAC passes that one over, so
// that it has no samples left, the block that it insists on must go.
bool Custody::has_room(const PlannedBlock& block) {
  if (is_at_mark(block)) return kept_.fullness() < 1 || is_all_safe();
  if (context_.now < servers_full_until_ && !is_insisted_on(block)) return false;
  if (kept_.fullness() < kFullForLaterBlocks) return true;
  if (kept_.fullness() >= 1 || !is_all_safe()) return false;
  const UserId user = block.pusch.user;
  return mac_.is_idle(user, mac_.mark(user)) && !has_samples_of({user, mac_.mark(user)});
}

bool Custody::is_insisted_on(const PlannedBlock& block) const {
  const UserId user = block.pusch.user;
  return block.waited > 0 && mac_.is_idle(user, mac_.mark(user)) && marks_.is_safe(user);
}

std::uint8_t Custody::above_mark(const PlannedBlock& block) const {
  const Seq above = block.seq - mac_.mark(block.pusch.user);
  if (above >= Settings::kWindow) return UINT8_MAX;
  return above > 0 && is_insisted_on(block) ? kInsistedOn : static_cast<std::uint8_t>(above);
}

bool Custody::has_samples_of(const BlockId& id) {
  const KeptSamples::Block* block = kept_.find(id);
  return block != nullptr && kept_.first_slot(*block);
}

void Custody::on_ack(const BlockId& block, Slot slot, Pair holders) {
  RANPOOL_INVARIANT(context_, "the site has a third copy of what it acknowledges", has_samples_of(block));
  memory_.grow_older();
  roll_.on_ack(block, slot);
  holders_.on_held({run_.id(), block.user, block.seq}, holders);
  marks_.on_mark_moved(block.user);
  servers_full_until_ = kLongAgo;
}

void Custody::on_silence(const PlannedBlock& block) {
  if (KeptSamples::Block* kept = kept_of(block)) ++kept->silences;
}

void Custody::on_memory_refusal() { servers_full_until_ = context_.now + kMemoryRefusalLasts; }

std::span<const PlannedBlock> Custody::plan(Slot slot) {
  using node::Counter;
  const std::span<const PlannedBlock> blocks = mac_.plan(slot);
  // Blocks that the MAC does not offer would never yield their room.
  if (kept_.fullness() >= kFullForLaterBlocks && is_all_safe() &&
      std::abs(slot - cleared_in_) >= kSlotsPerClearing) {
    cleared_in_ = slot;
    const auto is_idle = [&](const KeptSamples::Block& block) {
      return mac_.is_idle(block.id.user, block.id.seq);
    };
    // Noise goes first, since a block that was heard starts afresh without its soft state.
    kept_.start_old_afresh(
        slot, [&](const KeptSamples::Block& block) { return block.is_noise() && is_idle(block); });
    if (kept_.fullness() >= kFullForLaterBlocks) kept_.start_old_afresh(slot - kPassedOver, is_idle);
  }
  const bool is_full = kept_.fullness() >= kFullForLaterBlocks;
  if (run_.is_serving() && !is_full && context_.now >= servers_full_until_) return blocks;
  allowed_.clear();
  for (const PlannedBlock& block : blocks) {
    if (run_.is_serving() && has_room(block)) {
      allowed_.push_back(block);
      continue;
    }
    context_.count(!run_.is_serving() ? Counter::refused_for_joining
                   : is_full          ? Counter::refused_kept
                                      : Counter::refused_for_memory);
    if (is_full && run_.is_serving()) yield_room(block);
    mac_.on_outcome(block, {.end = history::End::kRefused, .t = context_.now, .server = {}});
  }
  return allowed_;
}

bool Custody::may_go_on(const PlannedBlock& block, const KeptSamples::Block& kept) {
  const phy::Pusch& at = block.pusch;
  const bool starts_round = at.transmission == 0;
  const std::size_t to_come = starts_round ? phy::kMaxTransmissions : 1;
  constexpr int kWidest = 16;
  const std::size_t most_bytes = kMostBeforeSamples + phy::sample_bytes(at, kWidest);
  if (kept.attempts.size() + to_come > KeptAttempt::kMostPerBlock ||
      kept_.record_bytes(kept) + to_come * most_bytes > KeptAttempt::kMostRecordBytes) {
    if (favoured_ == kept.id) favoured_in_ = slot_at(kLongAgo);
    return false;
  }
  // Attempts that are missed make a round longer.
  if (kept.attempts.size() < (starts_round ? 1 : 2) * std::size_t{phy::kMaxTransmissions}) return true;
  const bool is_free = at.slot > favoured_in_ + kFavourLasts || mac_.mark(favoured_.user) != favoured_.seq;
  if ((is_free || favoured_ == kept.id) && is_at_mark(block)) {
    favoured_ = kept.id;
    favoured_in_ = at.slot;
    return true;
  }
  return kept_.later_fullness() < kFullForLaterRounds;
}

std::optional<Slot> Custody::make_room(const PlannedBlock& block) {
  KeptSamples::Block* kept = kept_of(block);
  if (kept == nullptr) return std::nullopt;
  // Servers combine no attempts of two runs.
  if (kept->run != run_.id()) kept_.start_afresh(*kept);
  if (kept->is_decoded) return std::nullopt;
  if (!may_go_on(block, *kept)) kept_.start_afresh(*kept);
  if (kept->has_all_attempts) return std::nullopt;
  return kept_.first_slot(*kept).value_or(block.pusch.slot);
}

// Nothing else would ever free memory. The block is being planned, so it has no ACK that rests on these.
void Custody::yield_room(const PlannedBlock& block) {
  if (KeptSamples::Block* kept = is_all_safe() ? kept_of(block) : nullptr) kept_.yield_samples(*kept);
}

bool Custody::keep(const PlannedBlock& block, int width, Bytes samples) {
  const phy::Pusch& at = block.pusch;

  // Its user has been ended since it was planned.
  if (block.seq < mac_.mark(at.user)) return false;
  roll_.on_sent(at.slot);
  if (kept_.keep({run_.id(), at.user, block.seq}, run_.origin({at.user, block.seq}), at, width, samples))
    return true;
  context_.count(node::Counter::attempts_not_kept);
  yield_room(block);
  return false;
}

// A server sends all parts at once, and again at each attempt, so one block at a time is enough.
bool Custody::on_decoded(const DecodedPart& part, Bytes bytes) {
  const std::size_t size = kept_.bytes_to_decode(part.block);
  const std::size_t at = part.index * DecodedPart::kBytes;
  if (size == 0) return true;
  if (at >= size || bytes.size() != std::min(DecodedPart::kBytes, size - at)) return false;
  if (arriving_.id != part.block || arriving_.bytes.size() != size || arriving_.missing == 0) {
    arriving_.id = part.block;
    arriving_.bytes.resize(size);
    arriving_.missing = (size - 1) / DecodedPart::kBytes + 1;
    arriving_.has_part.assign(arriving_.missing, 0);
  }
  copy_bytes(bytes, &arriving_.bytes[at]);
  if (std::exchange(arriving_.has_part[part.index], 1) == 0) --arriving_.missing;
  if (arriving_.missing != 0) return true;
  if (!block_check_passes(part.block.user, part.block.seq, arriving_.bytes)) return false;
  kept_.keep_decoded(part.block, arriving_.bytes);
  return true;
}

void Custody::report(Slot slot, Pair pair) {
  pair_ = pair;
  if (run_.is_serving()) memory_.grow_older();
  if (!is_silent_) marks_.report(slot, pair);
  holders_.tick(pair);
  recaller_.tick(pair.owner);
}

bool Custody::has_acks_above_marks() const {
  for (const UserId user : users()) {
    for (Seq seq = mac_.mark(user); seq < mac_.next_seq(user); ++seq) {
      if (mac_.is_acked(user, seq)) return true;
    }
  }
  return false;
}

void Custody::try_to_seal() {
  if (!kept_.has_strays() && !has_acks_above_marks() && marks_.is_all_echoed()) run_.seal();
}

void Custody::begin_next_run() {
  hands_over_until_ = kNever;
  run_.renew();
  roll_.on_new_run();
  marks_.start_over();
}

bool Custody::on_recorded(const Recorded& recorded) {
  if (run_.phase() == Run::Phase::kFresh && !run_.is_recorded()) {
    if (!can_end(first_seq(recorded.first))) return false;
    // The MAC has released a user since the run asked, and the upper node answers each run only one way.
    if (recorded.first < run_.least_generation()) {
      begin_next_run();
      return true;
    }
    for (const UserId user : users()) {
      const BlockId first{user, first_seq(recorded.first)};
      // A new MAC has the first generation already.
      if (recorded.first == 0) run_.attach(first);
      marks_.on_vacancy({first});
    }
  }
  // A seal is recorded after all that its marks vouch for. A removed site gets no Safe after that.
  if (recorded.is_sealed && run_.is_sealed() && !run_.is_seal_recorded()) {
    for (const UserId user : users()) marks_.on_safe({user, mac_.mark(user)});
  }
  run_.on_recorded(recorded);
  return true;
}

// Their acknowledged blocks become strays.
void Custody::end_all_users() {
  run_.yield_place();
  for (const UserId user : users()) {
    const Generation last = generation_of(std::max(mac_.mark(user), kept_.after_last(user)));
    marks_.on_vacancy({{user, first_seq(last + 1)}});
  }
}

void Custody::on_withdrawn(Withdrawn::Cause cause) {
  if (cause == Withdrawn::Cause::kReplaced && !run_.is_replaced()) end_all_users();
  if (cause == Withdrawn::Cause::kRetired || run_.is_replaced())
    return context_.host.known_map().retire(context_.self, context_.host.folder_id());
  if (run_.is_sealed()) return;
  // No ledger takes a new run of a removed site.
  if (cause == Withdrawn::Cause::kRemoved && !(turnover().is_informed() && has_handed_over())) return;
  if (cause == Withdrawn::Cause::kAdopted) {
    // Only its marks can tell that ledger what it lacks.
    const Nanos now = context_.steady(context_.now);
    hands_over_until_ = std::min(hands_over_until_, now + kToHandOver);
    if (!turnover().is_informed() || (!has_handed_over() && now < hands_over_until_)) return;
    memory_.forget_users();
  }
  begin_next_run();
}

bool Custody::follow(const node::Envelope& envelope, const Tenure& tenure) {
  if (!marks_.on_upper(envelope, tenure)) return false;
  recaller_.set_upper(envelope.from);
  return true;
}

void Custody::hear_upper(const node::Datagram& datagram) {
  if (const std::optional<Tenure> tenure = tenure_in(datagram)) follow(datagram.envelope, *tenure);
}

bool Custody::from_upper(const node::Datagram& datagram) {
  const std::optional<Tenure> tenure = tenure_in(datagram);
  if (!tenure) return false;
  if (first_type_of(datagram) == Pulse::kType) {
    Outbox answer(context_, datagram.envelope.from);
    if (marks_.is_silent()) answer.add(Pulse{});
    answer.flush();
    return true;
  }
  if (!follow(datagram.envelope, *tenure)) return tenure->term != 0;
  const Boot reader = protocol::reader_of(datagram.envelope.boot, tenure->term);
  std::optional<RunId> named;
  const bool good = fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Tenure::kType) return true;
    if (type == RunContext::kType)
      return for_each_entry<RunContext>(payload, [&](const RunContext& context) { named = context.run; });
    if (!named && type == Hello::kType) marks_.on_unnamed();
    if (!named) return type == Hello::kType;
    return named != run_.id() || for_this_run(reader, type, payload);
  });
  if (named != run_.id()) return good;
  marks_.on_named();
  if (run_.phase() != Run::Phase::kServing && run_.is_recorded() && roll_.is_own() &&
      turnover().is_informed()) {
    roll_.save();
    run_.serve();
  }
  return good;
}

bool Custody::for_this_run(Boot upper, std::uint8_t type, Bytes payload) {
  if (type == Recorded::kType)
    return for_each_entry<Recorded>(payload, [&](const Recorded& recorded) { return on_recorded(recorded); });
  if (type == Withdrawn::kType)
    return for_each_entry<Withdrawn>(payload, [&](const Withdrawn& said) { on_withdrawn(said.cause); });
  if (type == Roll::kType) {
    return for_each_entry<Roll>(
        payload, [&](const Roll& roll, Bytes members) { return roll_.on_roll(upper, roll, members); });
  }
  if (type == RolledLives::kType) {
    return for_each_entry<RolledLives>(payload, [&](const RolledLives& rolled, Bytes lives) {
      return roll_.former_lives().on_rolled(upper, rolled, lives);
    });
  }
  // The rest is about users.
  if (!memory_.has_users() && !run_.is_replaced()) return true;
  switch (type) {
    case Mark::kType:
      return for_each_entry<Mark>(payload, [&](const Mark& echo) { return marks_.on_echo(echo.block); });
    case Safe::kType:
      return for_each_entry<Safe>(payload, [&](const Safe& safe) { return marks_.on_safe(safe.block); });
    case Pauses::kType:
      return for_each_entry<Pauses>(payload,
                                    [&](const Pauses& said) { marks_.on_judged_pauses(said.count); });
    case Intake::kType:
      return for_each_entry<Intake>(payload, [&](const Intake& intake) { intake_.on_intake(intake); });
    case Vacancy::kType:
      return for_each_entry<Vacancy>(payload,
                                     [&](const Vacancy& vacancy) { return marks_.on_vacancy(vacancy); });
    case Want::kType:
      return for_each_entry<Want>(payload, [&](const Want& want) { return recaller_.on_want(want, pair_); });
    case Lacking::kType:
      return for_each_entry<Lacking>(payload,
                                     [&](const Lacking& said) { recaller_.on_lacking(said.block, pair_); });
    case Confirm::kType:
      return for_each_entry<Confirm>(payload, [&](const Confirm& confirm) {
        KeptSamples::Block* block = kept_.find_copy(confirm.block);
        if (block != nullptr && block->is_stray()) kept_.drop(*block);
      });
    default:
      return type == Hello::kType;
  }
}

bool Custody::from_server(NodeId server, std::uint8_t type, Bytes payload) {
  if (type == Pull::kType)
    return for_each_entry<Pull>(payload, [&](const Pull& pull) { recaller_.on_pull(server, pull); });
  if (type == Secured::kType) {
    return for_each_entry<Secured>(payload, [&](const Secured& said) {
      holders_.on_held(said.block, {server, said.other_holder});
    });
  }
  if (type == DecodedPart::kType) {
    return for_each_entry<DecodedPart>(
        payload, [&](const DecodedPart& part, Bytes bytes) { return on_decoded(part, bytes); });
  }
  if (type == RecordBytes::kType)
    return for_each_entry<RecordBytes>(payload, [&](const RecordBytes& grant) { recaller_.on_grant(grant); });
  return type == Undecodable::kType && for_each_entry<Undecodable>(payload, [&](const Undecodable& said) {
           recaller_.on_undecodable(said);
         });
}

}  // namespace ranpool::ru
