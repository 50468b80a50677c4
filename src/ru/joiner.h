#pragma once

#include "ru/absence.h"
#include "ru/mark_reporter.h"

namespace ranpool::ru {

/// Learns from the upper node where each place stands, before the site serves anybody. A site that has lost
/// its users, or finds that what it remembers is out of date, is given new generations, so that no block's
/// number is ever used twice.
class Joiner {
 public:
  Joiner(protocol::Context& context, Mac& mac, KeptSamples& kept, MarkReporter& marks);

  bool is_joining() const { return standing() != Standing::kJoined; }
  Standing standing() const {
    if (is_asking() || absence_.is_in_doubt()) return Standing::kAsking;
    return kept_.is_in_doubt() ? Standing::kHandingOver : Standing::kJoined;
  }
  /// For any datagram. After a long silence, or in a new life, its users may have been ended.
  void on_heard();
  void on_presence(const node::Envelope& from, Slot heard) { absence_.on_presence(from, heard); }
  /// Asks again where the places stand, before it serves on.
  void rejoin() { begin(resumes_); }
  /// For any datagram from the upper node.
  void on_upper(Boot boot);
  void on_introduction(const protocol::Introduction& said);
  /// Whether the message was good.
  bool on_welcome(const protocol::Welcome& welcome, Bytes places);
  /// The same, for a Safe or a Vacancy. If it cannot be of this site's blocks, it frees nothing, and the site
  /// joins again.
  bool on_safe(const protocol::BlockId& safe);
  void on_settled(const protocol::Settled& settled) {
    has_orphans_ &= settled.site != context_.boot || settled.attempt != attempt_;
  }
  /// As in PairNotice.
  std::uint32_t awaits() const { return has_orphans_ ? attempt_ : 0; }
  /// The site was added in this version of the map. Its users may have been ended meanwhile, so it joins
  /// again.
  void on_added(node::MapVersion since);
  /// By this process's map.
  bool is_removed() const { return is_removed_; }
  /// Once a slot.
  void tick();

 private:
  bool is_asking() const { return next_place_ < places_; }
  void begin(bool resumes);
  void renew();
  void ask();
  bool is_behind(const protocol::Place& place);
  /// As in node::Progress, by this memory.
  std::uint64_t generations() const;
  bool is_foreign(const protocol::BlockId& safe);
  /// Returns whether it had to.
  bool disown(Bytes places);
  bool has_moved_on(const protocol::Place& place) const;

  protocol::Context& context_;
  Mac& mac_;
  KeptSamples& kept_;
  MarkReporter& marks_;
  protocol::Outbox outbox_;
  std::uint32_t places_;
  std::uint32_t next_place_ = 0;
  std::uint32_t attempt_ = 0;
  bool resumes_ = false;  ///< it has been welcomed in this start, and has found nothing amiss since
  bool has_orphans_ = false;
  Absence absence_{context_};
  Life life_;
  Boot upper_ = 0;
  Life upper_lineage_ = 0;  ///< the latest that it has recognised
  std::uint64_t map_changes_ = UINT64_MAX;
  node::MapVersion since_ = 0;
  bool is_removed_ = false;
  Slot ticks_ = 0;
};

}  // namespace ranpool::ru
