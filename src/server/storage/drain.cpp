#include "server/storage/drain.h"

#include <fmt/core.h>

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

// Long enough for peers to hear a few beacons, and for the link reports already sent here to be answered.
constexpr Slot kNoticeTicks = 8;
// As long as its upper node takes to count a silent site as down.
constexpr Slot kDeafFor = slot_at(millis(100));

}  // namespace

Drain::Drain(protocol::Context& context, Peers& peers, Sites& sites, Store& store, Relayer& relayer,
             std::span<SiteWait> waits)
    : context_(context),
      peers_(peers),
      sites_(sites),
      store_(store),
      duty_(context.host.duty(context.self)),
      handover_(context, peers, sites, store),
      rolls_(context, relayer),
      waits_(waits) {
  // A new life takes every step again: it holds nothing, but may be all that its partner has to copy to.
  duty_.report_left(0);
  enter(duty_.is_leaving() ? Step::kSheddingSites : Step::kServing);
  await_sites(false);
}

void Drain::enter(Step step) {
  step_ = step;
  quiet_ticks_ = 0;
  handover_.start_afresh();
  sites_.set_leaving(step != Step::kServing);
  if (step != Step::kLeft) return;
  context_.host.known_map().note_drained(
      context_.shard, {protocol::boot_tag(context_.boot, context_.host.life()), handover_.heirs()});
  // It keeps its blocks, since peers may count on them again if it returns, but they are no longer its care.
  using node::Counter;
  for (const Counter gauge : {Counter::held_blocks, Counter::held_bytes, Counter::single_copy_blocks}) {
    context_.counters.set(gauge, 0);
  }
}

bool Drain::was_named() {
  std::uint64_t sum = 0;
  for (const Site& site : sites_.all()) sum += static_cast<std::uint64_t>(site.planned);
  return std::exchange(plans_seen_, sum) != sum;
}

bool Drain::still_plans(const Site& site) const {
  return site.planned > slot_at(context_.now) - context_.timing.open_slots;
}

void Drain::note_deaf_sites() {
  for (const Site& site : sites_.all()) {
    if (!still_plans(site) || site.planned - kDeafFor < site.deaf_since || !deaf_.insert(site.index).second)
      continue;
    context_.host.log(true,
                      fmt::format("{}: site-{} says that it hears no server, so the drain counts it as down",
                                  context_.self.name(), site.index));
  }
}

std::optional<int> Drain::first_stayer() const {
  std::optional<int> first;
  for (const Site& site : sites_.all()) {
    if (still_plans(site)) first = std::min(site.index, first.value_or(site.index));
  }
  return first;
}

bool Drain::await_sites(bool all_have_left) {
  const bool is_draining = step_ != Step::kServing;
  const std::optional<int> own = is_draining && !all_have_left ? first_stayer() : rolls_.first_awaited(deaf_);
  SiteWait& said = waits_[context_.shard];
  // They share a cache line, and seldom change.
  if (const int site = own.value_or(SiteWait::kNone); said.site != site) said.site = site;
  if (const bool is_released = all_have_left && !own; said.is_released != is_released)
    said.is_released = is_released;
  if (context_.shard == 0) {
    int first = SiteWait::kNone;
    for (const SiteWait& wait : waits_) first = std::min<int>(first, wait.site);
    awaited_.tick(first == SiteWait::kNone ? std::nullopt : std::optional(first), is_draining);
  }
  return all_have_left && std::ranges::all_of(waits_, &SiteWait::is_released);
}

void Drain::tick() {
  advance();
  using Stage = Liveness::Stage;
  peers_.host().set_stage(context_.shard, step_ == Step::kLeft          ? Stage::kLeft
                                          : step_ == Step::kHandingOver ? Stage::kRetiring
                                                                        : Stage::kServing);
  const bool all_have_left = peers_.host().stage() == Stage::kLeft;
  rolls_.tick(all_have_left             ? RollWatch::Stage::kLeft
              : step_ != Step::kServing ? RollWatch::Stage::kDraining
                                        : RollWatch::Stage::kServing);
  const bool is_done = await_sites(all_have_left);
  context_.counters.set(node::Counter::draining, step_ != Step::kServing && !is_done ? 1 : 0);
  context_.counters.set(node::Counter::out_of_service, is_done ? 1 : 0);
  // It cannot have handed over what it could not read, and a drained server may be removed without --force.
  if (is_done && !store_.has_unread_spool()) duty_.report_left(order_);
}

void Drain::advance() {
  order_ = duty_.order();
  if (!node::Duty::is_to_leave(order_)) {
    if (step_ != Step::kServing) enter(Step::kServing);
    deaf_.clear();
    leaving_ticks_ = 0;
    return;
  }
  note_deaf_sites();
  if (const node::KnownMap& known = context_.host.known_map(); known.version() != members_.version)
    members_ = known.members();
  // A site that has lost its other servers may come back. The host then cannot leave, and its other shards'
  // sites may need it too.
  if (step_ == Step::kLeft ? peers_.host().rejoin(context_.shard) : was_named() || step_ == Step::kServing)
    enter(Step::kSheddingSites);
  // Peers are told only once all shards are handing over.
  if (step_ == Step::kHandingOver && peers_.host().stage() < Liveness::Stage::kRetiring) quiet_ticks_ = 0;
  ++quiet_ticks_;
  // A site that has stayed long after it was asked to go probably cannot, so its silence may be only a stall.
  const Slot open = context_.timing.open_slots;
  const Slot stayed = ++leaving_ticks_ - quiet_ticks_ - open;
  if (step_ == Step::kSheddingSites && quiet_ticks_ > std::max(open, std::min(stayed, kDeafFor)))
    enter(Step::kHandingOver);
  if (step_ == Step::kHandingOver && quiet_ticks_ > kNoticeTicks && handover_.advance()) enter(Step::kLeft);
}

// Two servers that are handing over must not count on each other. Whoever answers has yet to begin, and so
// will find two holders of its own before it goes.
void Drain::on_question(NodeId from, const protocol::Question& question) {
  if (step_ != Step::kHandingOver && store_.vouches_for(question.block)) {
    peers_.to(from).add(protocol::Answer{question.block, question.round});
  }
}

bool Drain::on_roll_answers(NodeId from, Bytes payload) {
  return protocol::for_each_entry<protocol::RollAnswer>(
      payload, [&](const protocol::RollAnswer& answer) { return rolls_.on_answer(from, answer); });
}

}  // namespace ranpool::server
