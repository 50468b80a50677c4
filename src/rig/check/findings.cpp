#include "rig/check/findings.h"

#include <algorithm>
#include <tuple>

namespace ranpool::rig {
namespace {

void merge_each(auto& into, const auto& from) {
  for (std::size_t i = 0; i < into.size(); ++i) into[i].merge(from[i]);
}

void add_each(auto& into, const auto& from) {
  for (std::size_t i = 0; i < into.size(); ++i) into[i] += from[i];
}

bool earlier(const Violation& a, const Violation& b) {
  return std::tie(a.t, a.carrier, a.block, a.what) < std::tie(b.t, b.carrier, b.block, b.what);
}

}  // namespace

void Violations::keep(Violation violation) {
  if (first_.size() == kKept) {
    if (!earlier(violation, first_.back())) return;
    first_.pop_back();
  }
  const auto place = std::upper_bound(first_.begin(), first_.end(), violation, earlier);
  first_.insert(place, std::move(violation));
}

void Violations::add(Violation violation) {
  ++count_;
  keep(std::move(violation));
}

void Violations::merge(const Violations& other) {
  count_ += other.count_;
  for (const Violation& violation : other.first_) keep(violation);
}

void FailoverFindings::merge(const FailoverFindings& other) {
  in_flight += other.in_flight;
  on_time += other.on_time;
  queued += other.queued;
  never_queued += other.never_queued;
  reassign = std::max(reassign, other.reassign);
  soft_buffers += other.soft_buffers;
  soft_buffers_kept += other.soft_buffers_kept;
  soft_buffers_passed += other.soft_buffers_passed;
  affected_carriers += other.affected_carriers;
  blank_slots += other.blank_slots;
  add_each(queued_by_step, other.queued_by_step);
  add_each(verdicts_by_step, other.verdicts_by_step);
}

void LossFindings::merge(const LossFindings& other) {
  named += other.named;
  with_every_copy += other.with_every_copy;
  unnamed += other.unnamed;
  awaiting_upper += other.awaiting_upper;
  awaiting_earlier_block += other.awaiting_earlier_block;
  of_orphans += other.of_orphans;
  before_a_power_cut += other.before_a_power_cut;
  users += other.users;
  users_cut_short += other.users_cut_short;
  sites.insert(other.sites.begin(), other.sites.end());
}

void Findings::merge(const Findings& other) {
  merge_each(violations, other.violations);
  blocks_behind_a_gap += other.blocks_behind_a_gap;
  deliveries_unverified += other.deliveries_unverified;
  slots_unverified += other.slots_unverified;
  copies_unverified += other.copies_unverified;
  undecided.insert(other.undecided.begin(), other.undecided.end());
  users_ended += other.users_ended;
  users_unsettled += other.users_unsettled;
  users_given_up += other.users_given_up;
  in_doubt += other.in_doubt;
  blocks_recovered += other.blocks_recovered;
  delivered_without_ack += other.delivered_without_ack;
  loss.merge(other.loss);
  merge_each(load, other.load);
  merge_each(outage_bystanders, other.outage_bystanders);
  blocks_delivered += other.blocks_delivered;
  delivered_bytes += other.delivered_bytes;
  slots_unsubmitted += other.slots_unsubmitted;
  submitted_prbs += other.submitted_prbs;
  merge_each(timeline, other.timeline);
  merge_each(sites, other.sites);
  merge_each(carriers, other.carriers);
  merge_each(surges, other.surges);
  merge_each(bystanders, other.bystanders);
  lossy.merge(other.lossy);
  merge_each(lossy_in_surges, other.lossy_in_surges);
  add_each(missed_slots, other.missed_slots);
  add_each(blank_slots, other.blank_slots);
  merge_each(failovers, other.failovers);
  latency.merge(other.latency);
  release.merge(other.release);
  delivery.merge(other.delivery);
  merge_each(stages, other.stages);
}

}  // namespace ranpool::rig
