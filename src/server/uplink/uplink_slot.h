#pragma once

#include "server/admission/admission_state.h"
#include "server/parts.h"

namespace ranpool::server {

/// One entry of a plan, as one server of the pair sees it.
struct alignas(64) Attempt {
  /// A server that does not decode it mostly reads only this much, which ends before `pusch`.
  static constexpr std::size_t kStandbyBytes = 128;

  fronthaul::SampleRuns samples;
  DecodeJob* job = nullptr;
  fronthaul::Section
      section;  ///< with no id. It has no PRBs until the entry arrives, or if that breaks a rule
  AttemptAdmission admission;
  bool has_entry = false;
  bool mine = false;  ///< the samples name this server's grant
  bool started = false;
  bool resolved = false;        ///< either server has a result
  bool is_outstanding = false;  ///< Outstanding counts it
  bool passed = false;
  bool kept = false;
  bool in_flight = false;
  bool has_parts = false;            ///< earlier attempts have passed some, here or at the partner
  bool partner_lacks_parts = false;  ///< as the plan came
  bool is_first = false;             ///< no earlier attempt can have left soft state, and it is decoded whole
  /// How many are decoded in this attempt. The rest of a block that is too large wait for the next.
  std::uint16_t code_blocks = 0;
  std::int32_t link_bytes = 0;
  RunId run = 0;
  protocol::PlanEntry entry;
  Work work;
  Nanos serial = 0;  ///< as in its Request

  phy::Pusch pusch;
  protocol::Origin origin;
  Slot kept_from = slot_at(kLongAgo);  ///< its site has dropped the block's attempts from before

  protocol::CopyId id() const { return {run, entry.block.user, entry.block.seq}; }
  /// Otherwise the site has all of the block's attempts, or the block itself.
  bool has_unkept() const { return kept_from != slot_at(kLongAgo); }
  bool is_cut() const { return code_blocks < pusch.code_blocks(); }
  /// A block that was begun in parts goes on from them, even where there is time for all of it.
  bool is_in_parts() const { return has_parts || is_cut(); }
};

/// One site's uplink slot, from its plan to its deadline. Its pair stays the one that the plan named.
struct UplinkSlot {
  Site* site = nullptr;
  Slot slot = 0;
  /// Of the first plan that came. A clone of the site may send another, and samples for it.
  RunId run = 0;
  Boot site_boot = 0;
  NodeId partner;
  NodeId former;  ///< as in protocol::FormerMember
  bool is_owner = false;
  bool site_hears_partner = true;
  bool is_measured = false;
  bool has_samples = false;
  /// Its plan lay unread for too long to be answered. Its samples are taken only as soft state.
  bool is_only_kept = false;
  std::uint16_t waiting = 0;  ///< as in its PlanHeader
  ArenaArray<Attempt> attempts;
  std::size_t missing_entries = 0;
  SlotAdmission admission;
  bool partner_restarted = false;
  bool partner_was_down = false;  ///< when the plan came

  SiteSlot place() const { return Parts::place(*site, slot, partner); }
  protocol::AttemptId id_of(const Attempt& attempt) const {
    return {slot, static_cast<std::uint16_t>(site->index),
            static_cast<std::uint16_t>(&attempt - &attempts[0])};
  }
};

using UplinkSlots = SiteSlots<UplinkSlot>;

/// Both null if there is no such attempt.
inline std::pair<UplinkSlot*, Attempt*> find_attempt(UplinkSlots& slots, int site, Slot number,
                                                     std::size_t index) {
  UplinkSlot* slot = slots.find(site, number);
  if (slot == nullptr || index >= slot->attempts.size()) return {};
  return {slot, &slot->attempts[index]};
}

}  // namespace ranpool::server
