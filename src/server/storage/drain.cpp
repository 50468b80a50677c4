#include "server/storage/drain.h"

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

// Long enough for peers to hear a few beacons, and for the link reports already sent here to be answered.
constexpr Slot kNoticeTicks = 8;

}  // namespace

Drain::Drain(protocol::Context& context, Peers& peers, Sites& sites, Store& store)
    : context_(context),
      peers_(peers),
      sites_(sites),
      store_(store),
      duty_(context.host.duty(context.self)),
      handover_(context, peers, sites, store) {
  // A new life takes every step again: it holds nothing, but may be all that its partner has to copy to.
  duty_.report_left(0);
  enter(duty_.is_leaving() ? Step::kSheddingSites : Step::kServing);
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

bool Drain::has_other_pair() const {
  NodeId first;
  for (const NodeId server : peers_.contacts()) {
    if (!peers_.is_reachable(server) || !peers_.is_in_service(server)) continue;
    if (!first) first = server;
    if (server != first && context_.settings.apart(first, server)) return true;
  }
  return false;
}

// Such a site hears nothing, or is at fault.
void Drain::watch_stayers() {
  if (step_ == Step::kServing || (step_ != Step::kLeft && !has_other_pair())) {
    stayed_ticks_ = 0;
  } else if (step_ != Step::kLeft && ++stayed_ticks_ == kPatienceTicks) {
    for (const Site& site : sites_.all()) {
      if (site.planned < slot_at(context_.now) - kPatienceTicks / 2) continue;
      context_.host.log(true, context_.self.name() + " drains without waiting any longer for " +
                                  NodeId::site(site.index).name() + ", which does not move to other servers");
    }
  }
}

void Drain::tick() {
  advance();
  watch_stayers();
  using Stage = Liveness::Stage;
  peers_.host().set_stage(context_.shard, step_ == Step::kLeft          ? Stage::kLeft
                                          : step_ == Step::kHandingOver ? Stage::kRetiring
                                                                        : Stage::kServing);
  const bool all_have_left = peers_.host().stage() == Stage::kLeft;
  context_.counters.set(node::Counter::draining, step_ != Step::kServing && !all_have_left ? 1 : 0);
  context_.counters.set(node::Counter::out_of_service, all_have_left ? 1 : 0);
  // It cannot have handed over what it could not read, and a drained server may be removed without --force.
  if (all_have_left && !store_.has_unread_spool()) duty_.report_left(order_);
}

void Drain::advance() {
  order_ = duty_.order();
  if (!node::Duty::is_to_leave(order_)) {
    if (step_ != Step::kServing) enter(Step::kServing);
    return;
  }
  // A site that has lost its other servers may come back. The host then cannot leave, and its other shards'
  // sites may need it too.
  if (step_ == Step::kLeft ? peers_.host().rejoin(context_.shard) : was_named() || step_ == Step::kServing)
    enter(Step::kSheddingSites);
  // Peers are told only once all shards are handing over.
  if (step_ == Step::kHandingOver && peers_.host().stage() < Liveness::Stage::kRetiring) quiet_ticks_ = 0;
  ++quiet_ticks_;
  if (step_ == Step::kSheddingSites && quiet_ticks_ > context_.timing.open_slots) enter(Step::kHandingOver);
  if (step_ == Step::kHandingOver && quiet_ticks_ > kNoticeTicks && handover_.advance()) enter(Step::kLeft);
}

// Two servers that are handing over must not count on each other. Whoever answers has yet to begin, and so
// will find two holders of its own before it goes.
void Drain::on_question(NodeId from, const protocol::Question& question) {
  if (step_ != Step::kHandingOver && store_.vouches_for(question.block)) {
    peers_.to(from).add(protocol::Answer{question.block, question.round});
  }
}

}  // namespace ranpool::server
