#pragma once

#include <boost/range/irange.hpp>

#include "ru/freed_samples.h"
#include "ru/holder_watch.h"
#include "ru/intake_bucket.h"
#include "ru/mark_reporter.h"

namespace ranpool::ru {

/// The radio unit's part in "acknowledged means delivered", and its end of the talk with the upper node. It
/// lets an attempt go only if the upper node would take the block, and its samples can be kept until then.
class Custody {
 public:
  /// `memory` is as for KeptMemory.
  Custody(protocol::Context& context, Mac& mac, MutableBytes memory);

  /// The MAC's plan, less what has been refused here. Valid until the next call.
  std::span<const PlannedBlock> plan(Slot slot);
  /// Before one of those goes into the plan. Returns the first slot from which all of the block's attempts
  /// are kept, if earlier ones may have been dropped.
  std::optional<Slot> make_room(const PlannedBlock& block);
  /// As in its PlanEntry, or protocol::kInsistedOn.
  std::uint8_t above_mark(const PlannedBlock& block) const;
  /// Whether the samples may be sent.
  bool keep(const PlannedBlock& block, int width, Bytes samples);
  /// Of an attempt in that slot.
  void on_ack(const protocol::BlockId& block, Slot slot, protocol::Pair holders);
  /// A server has no memory for blocks above their marks. They would keep the others out of a short plan,
  /// so they wait for the next ACK.
  void on_memory_refusal();
  /// Its attempt has failed, and had only noise.
  void on_silence(const PlannedBlock& block);
  /// Once a slot.
  void report(Slot slot, protocol::Pair pair);
  IntakeBucket& intake() { return intake_; }
  Nanos on_time() { return recaller_.on_time(); }

  /// For a datagram that is another part's to read. If it is the upper node's, it shows that that node lives.
  void hear_upper(const node::Datagram& datagram);
  void hear_server(const node::Envelope& envelope) {
    holders_.on_heard(envelope);
    roll_.former_lives().on_heard(envelope);
  }
  /// As tell_freed_samples.
  bool answer_inquiry(const node::Datagram& datagram) {
    return tell_freed_samples(context_, mac_, kept_, run_, datagram);
  }
  /// Whether the datagram was good.
  bool from_upper(const node::Datagram& datagram);
  /// The same for one message.
  bool from_server(NodeId server, std::uint8_t type, Bytes payload);

  /// Seals the run if the upper node has been told of its every ACK.
  void try_to_seal();
  void begin_next_run();
  /// A site that has left and is removed has nothing to plan or report, and no server is to wait for it.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }
  bool is_silent() const { return is_silent_; }

  /// Whether the application has synced every acknowledged block.
  bool has_handed_over() const { return is_all_safe() && !kept_.has_strays() && !has_acks_above_marks(); }
  bool is_recalling() const { return recaller_.is_recalling(); }
  const Run& run() const { return run_; }
  const Turnover& turnover() const { return marks_.turnover(); }
  const SiteRoll& roll() const { return roll_; }
  bool is_all_safe() const { return marks_.is_all_safe(); }

 private:
  struct Arriving {
    protocol::CopyId id;
    std::vector<std::uint8_t> bytes;
    std::vector<std::uint8_t> has_part;
    std::size_t missing = 0;
  };

  auto users() const {
    const UserId places = context_.settings.users_per_site();
    return boost::irange<UserId>(context_.self.index() * places, (context_.self.index() + 1) * places);
  }
  bool has_acks_above_marks() const;
  bool is_at_mark(const PlannedBlock& block) const { return block.seq == mac_.mark(block.pusch.user); }
  bool is_insisted_on(const PlannedBlock& block) const;
  bool has_samples_of(const protocol::BlockId& id);
  bool has_room(const PlannedBlock& block);
  KeptSamples::Block* kept_of(const PlannedBlock& block) { return kept_.find({block.pusch.user, block.seq}); }
  /// Whether the block's earlier attempts may stay beside this one.
  bool may_go_on(const PlannedBlock& block, const KeptSamples::Block& kept);
  void yield_room(const PlannedBlock& block);
  bool on_decoded(const protocol::DecodedPart& part, Bytes bytes);
  /// Returns whether the sender has this site.
  bool follow(const node::Envelope& envelope, const protocol::Tenure& tenure);
  bool for_this_run(Boot upper, std::uint8_t type, Bytes payload);
  bool on_recorded(const protocol::Recorded& recorded);
  void end_all_users();
  void on_withdrawn(protocol::Withdrawn::Cause cause);

  protocol::Context& context_;
  IntakeBucket intake_{context_.settings};
  Mac& mac_;
  KeptMemory memory_;
  KeptSamples kept_;
  Run run_;
  SiteRoll roll_;
  MarkReporter marks_;
  Recaller recaller_;
  HolderWatch holders_{context_, mac_, kept_, recaller_};
  protocol::Pair pair_;
  bool is_silent_ = false;
  Nanos hands_over_until_ = kNever;  ///< on the steady clock
  Nanos servers_full_until_ = kLongAgo;
  /// The one block whose attempts stay whatever memory they take, and the slot of its latest.
  protocol::BlockId favoured_;
  Slot favoured_in_ = slot_at(kLongAgo);
  Slot cleared_in_ = 0;
  std::vector<PlannedBlock> allowed_;
  Arriving arriving_;
};

}  // namespace ranpool::ru
