#include "rig/check/downlink_check.h"

#include <algorithm>

namespace ranpool::rig {
namespace {

/// A pool in service does not encode an outside application's blocks a second time for the record.
bool has_no_digest(const history::Submit& block) { return block.digested && block.payload_seed == 0; }

std::size_t bytes_of(const history::Submit& block) {
  return block.bytes != 0 ? block.bytes
                          : phy::short_block_bytes(block.prbs, block.mcs, std::max<int>(block.layers, 1));
}

}  // namespace

void DownlinkCheck::report(Slot slot, std::string_view what) {
  findings_.of(Rule::kDownlink).add({slot_start(slot), carrier_, std::nullopt, slot, std::string(what), {}});
}

void DownlinkCheck::on(const history::Air& air, NodeId node) {
  if (node.index() != run_.settings.site_of_carrier(carrier_))
    return report(air.slot, "aired by another site");
  if (aired_.empty() || air.slot > aired_.back().slot) return aired_.push_back({air.slot, air.digest});
  const bool twice = std::ranges::binary_search(aired_, air.slot, {}, &Aired::slot);
  report(air.slot, twice ? "aired twice" : "aired after a later slot");
}

void DownlinkCheck::on(const history::Submit& submit, NodeId /*node*/) {
  if (!submission_.empty() && !continues(submission_.back(), submit)) finish_submission();
  submission_.push_back(submit);
  if (slot_start(submit.slot) < run_.scenario.duration) submitted_prbs_ += submit.prbs;
}

void DownlinkCheck::finish_submission() {
  const Slot slot = submission_.front().slot;
  auto aired = aired_.begin() + next_aired_;
  if (aired == aired_.end() || aired->slot != slot)
    aired = std::ranges::lower_bound(aired_, slot, {}, &Aired::slot);
  if (aired == aired_.end() || aired->slot != slot) {
    blank_.push_back(slot);
  } else {
    next_aired_ = aired - aired_.begin() + 1;
    aired->submitted = true;
    // An upper node whose clock went back over a restart may have submitted the slot twice. Either is right.
    const bool unknown = std::ranges::any_of(submission_, has_no_digest);
    if (!aired->right && (unknown || encoder_.digest(carrier_, submission_) == aired->digest)) {
      if (unknown) ++findings_.slots_unverified;
      aired->right = true;
      for (const history::Submit& block : submission_) aired->bytes += bytes_of(block);
    }
  }
  submission_.clear();
}

bool DownlinkCheck::may_have_lost_submission(Slot slot) const {
  const protocol::Settings& settings = run_.settings;
  const int site = settings.site_of_carrier(carrier_);
  // Slots go by the site's clock.
  return std::ranges::any_of(run_.offsets_of(NodeId::site(site)), [&](Nanos ahead) {
    return std::ranges::any_of(run_.history.of_site(site).uppers, [&](NodeId upper) {
      return run_.unrecorded_until(upper, slot_start(slot) - ahead) >=
             slot_start(slot - settings.downlink_lead_slots - 1) - ahead;
    });
  });
}

std::vector<Slot> DownlinkCheck::finish() {
  if (!submission_.empty()) finish_submission();
  findings_.submitted_prbs += submitted_prbs_;
  findings_.carriers[carrier_].downlink_prbs = submitted_prbs_;
  run_.count_load(findings_, Direction::kDownlink, carrier_, submitted_prbs_);
  Sums sums;
  sums[Sums::kDownlinkSlots] = 1;
  for (const Aired& aired : aired_) {
    if (!aired.submitted && may_have_lost_submission(aired.slot)) {
      ++findings_.slots_unverified;
      continue;
    }
    if (!aired.submitted) {
      report(aired.slot, "aired, but nothing was submitted for it");
      continue;
    }
    if (!aired.right) report(aired.slot, "aired with other bits than were submitted");
    sums[Sums::kDownlinkBytes] = aired.bytes;
    run_.count(findings_, carrier_, aired.slot, sums);
  }
  std::ranges::sort(blank_);
  blank_.erase(std::unique(blank_.begin(), blank_.end()), blank_.end());
  sums[Sums::kDownlinkBytes] = 0;
  sums[Sums::kDownlinkBlank] = 1;
  for (const Slot slot : blank_) {
    run_.count(findings_, carrier_, slot, sums);
    ++findings_.blank_slots[static_cast<std::size_t>(run_.cause_of_blank(carrier_, slot))];
  }
  for (const Slot slot : run_.unsubmitted_slots(carrier_, aired_.size() + blank_.size())) {
    // The record of its submission may have gone with the upper node's host.
    if (std::ranges::binary_search(aired_, slot, {}, &Aired::slot)) continue;
    run_.count(findings_, carrier_, slot, sums);
    ++findings_.slots_unsubmitted;
    const bool in_an_outage = run_.cause_of_blank(carrier_, slot) == BlankCause::kOutage;
    ++findings_.blank_slots[static_cast<std::size_t>(in_an_outage ? BlankCause::kOutage : BlankCause::kRig)];
  }
  return std::move(blank_);
}

}  // namespace ranpool::rig
