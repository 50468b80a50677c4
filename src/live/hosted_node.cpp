#include "live/hosted_node.h"

#include <algorithm>

namespace ranpool::live {

using node::Counter;

HostedNode::HostedNode(NodeSetup setup, const Environment& environment, Outbox& outbox,
                       std::function<Nanos()> overhead_time)
    : setup_(std::move(setup)),
      boot_(environment.nonces->boot()),
      fingerprint_(environment.fingerprint),
      life_(setup_.life),
      prefault_(environment.polls()),
      overhead_time_(std::move(overhead_time)),
      outbox_(&outbox) {
  setup_.counters->end_life();
  if (setup_.id.kind() == NodeKind::kServer) submitted_.reserve(kMaxJobs);
  own_clock_.set(0, 0);
  if (setup_.make) made_ = setup_.make(*this);
  node_ = made_.get();
}

void HostedNode::begin(const Timebase& timebase) {
  timebase_ = &timebase;
  if (setup_.clock != nullptr) steady_lead_ = timebase.steady_lead();
  // Each process measures its host's clocks anew.
  const Nanos lead = host_clock_lead();
  step_clock(std::abs(lead) <= kLeastStep ? lead : 0);
}

void HostedNode::raise_life(Life to) {
  for (Life was = life(); was < to && !first_->life_.compare_exchange_weak(was, to);) {
  }
}

void HostedNode::step_clock(Nanos by) {
  clock().step(by);
  if (setup_.senders != nullptr && node::AirClock::is_set(own_time(0)))
    setup_.senders->note_correction(own_time(0));
}

Nanos HostedNode::host_clock_lead() const {
  const Nanos played =
      setup_.played_steps == nullptr ? 0 : setup_.played_steps->load(std::memory_order_relaxed);
  return timebase_->host_lead() + played - own_time(0) - first_->slew_.hidden();
}

void HostedNode::undo_slew(Nanos time) {
  const Nanos lead = node::AirClock::is_set(own_time(time)) ? host_clock_lead() + slew_.hidden() : 0;
  if (const Nanos by = slew_.look(*timebase_, time, lead); by != 0) step_clock(by);
}

void HostedNode::advance(Nanos time, Nanos limit) {
  if (first_ == this && timebase_ != nullptr && slew_.is_due(time)) undo_slew(time);
  if (wake_ != kNever) {
    owed_since_ = now_ == kLongAgo ? time : std::min(wake(), time);
    wake_ = kNever;
  }
  now_ = std::max(now_, own_time(std::min(time, limit)));
  offset_ = now_ - time;
  setup_.history->set_clock_offset(offset_);
  setup_.history->set_last_act(time);
}

void HostedNode::hand_in(node::Datagram datagram) {
  using Age = Senders::Age;
  node::Envelope& envelope = datagram.envelope;
  if (!envelope.is_for(setup_.id)) return setup_.counters->add(Counter::rejected_datagrams);
  const Nanos arrived = own_arrival(datagram.arrived);
  const Age age = has_other_settings(envelope) ? Age::kUnproven
                  : setup_.senders != nullptr  ? setup_.senders->judge(datagram, arrived)
                                               : Age::kFresh;
  if (age == Age::kReplay) return setup_.counters->add(Counter::replayed_datagrams);
  setup_.counters->add(Counter::datagrams_in);
  envelope.is_fresh = age == Age::kFresh;
  if (envelope.is_fresh) setup_.counters->add(Counter::fresh_datagrams);
  owed_since_ = std::min(owed_since_, datagram.arrived);
  datagram.arrived = arrived;
  node_->on_datagram(datagram, now_);
}

void HostedNode::reject(Bytes datagram) {
  setup_.counters->add(Counter::rejected_datagrams);
  // A node with another epoch has other keys, so only its unproven fingerprint can say what is wrong. Damage
  // does not give the same one twice in a row.
  const std::optional<node::Envelope> envelope = node::read_envelope(datagram);
  if (envelope && envelope->fingerprint != 0 && has_other_settings(*envelope) && setup_.senders != nullptr &&
      std::exchange(last_claim_, envelope->fingerprint) == envelope->fingerprint)
    setup_.senders->note_claim(last_claim_);
}

// A clock that stands still is further ahead than it is set to be, and the history takes out all of that.
Nanos HostedNode::own_arrival(Nanos arrived) const {
  return std::min(std::max(own_time(arrived), arrived + offset_), now_);
}

void HostedNode::end_turn() {
  const Nanos wanted = node_->on_time(now_);
  const Nanos end = timebase_->now();
  note_delay(owed_since_, end);
  // While the node's clock stands still, "at once" is still at once.
  wake_ = wanted <= now_ ? own_time(now_ - offset_) : std::min(wanted, kNever - 1);
  last_turn_ = now_ - offset_;
  owed_since_ = kNever;
}

void HostedNode::note_delay(Nanos due, Nanos done) {
  const auto late = lateness_.note(due, done);
  if (!late) return;
  setup_.history->record(*late);
  setup_.counters->add(Counter::stalls);
  setup_.counters->add(Counter::stalled_ns, late->to - late->from);
}

void HostedNode::before_sending(Bytes datagram) const {
  setup_.history->commit();
  setup_.counters->add(Counter::datagrams_out);
  setup_.counters->add(Counter::bytes_out, static_cast<std::int64_t>(datagram.size() + node::kTagBytes));
}

void HostedNode::send(Bytes datagram) {
  before_sending(datagram);
  outbox_->add(datagram, own_time(0));
}

void HostedNode::send_in_place(MutableBytes datagram, const Buffer& memory) {
  before_sending(datagram);
  outbox_->add_in_place(datagram, memory, own_time(0));
}

}  // namespace ranpool::live
