#pragma once

#include <vector>

#include "upper/census.h"
#include "upper/recognisers.h"

namespace ranpool::upper {

/// The upper node's end of the talk with one site: its joining, its marks and pair, what is safe, what is
/// missing, and its users' end if it loses them or is removed.
class SiteLink {
 public:
  /// A site that is removed while it runs reports until it has drained, and is left to do so.
  static constexpr Slot kSilentSlots = 200;

  /// The arguments outlive it.
  SiteLink(protocol::Context& context, int site, protocol::Pair pair, Reorder& reorder, ServerLinks& servers,
           Views& views);

  int index() const { return outbox_.to().index(); }
  protocol::Pair pair() const { return notice_.pair; }
  bool is_leaving() const { return duty_.is_leaving(); }
  Census& census() { return census_; }

  /// Whether the datagram was good.
  bool on_datagram(const node::Datagram& datagram);
  /// For a server's echo, of one of the site's places.
  void on_passing(NodeId server, const protocol::Passing& passing);
  /// The site is owed the place's synced cursor.
  void on_safe(UserId user);
  /// Once a slot. `questions` is as for Census::tick.
  void tick(std::int64_t& questions);

 private:
  struct Flags {
    bool owed_safe = false;
    bool lagging = false;
    bool disowned = false;
  };
  /// A user whose cursor was below its mark.
  struct Lagging {
    UserId user = 0;
    Seq cursor = 0;  ///< at the last look
    bool looked = false;
  };
  /// Given-up blocks that the cursor passes once enough servers know.
  struct Gap {
    Seq next = 0;
    Slot began = 0;  ///< as `ticks_`
    Slot told = 0;
    Recognisers echoes;
  };

  bool on_message(std::uint8_t type, Bytes payload);
  void introduce();
  bool on_notice(const protocol::PairNotice& notice);
  bool on_mark(const protocol::BlockId& mark, bool last);
  bool on_given_up(const protocol::GivenUp& given_up);
  void announce_gap(UserId user, Seq next);
  bool on_overtaken(const protocol::Overtaken& overtaken);
  bool on_disowned(const protocol::Disowned& disowned);
  void end_users(node::MapVersion removed);
  void watch_drain(const protocol::PairNotice& notice);
  bool on_gone(const protocol::Gone& gone);
  bool on_join(const protocol::Join& join);
  bool may_serve(node::MapVersion since) const;
  void send_view();
  void tell_generations();
  /// As in Welcome.
  Boot earlier_boot() const;
  void welcome();
  Census::Trace trace();
  bool is_all_synced() const;
  void watch_removal();
  void want_missing();
  void tell_safe();

  protocol::Context& context_;
  Reorder& reorder_;
  ServerLinks& servers_;
  Views& views_;
  node::Duty& duty_;
  protocol::Outbox outbox_;
  Census census_;
  UserId first_user_;
  std::vector<Flags> flags_;
  std::vector<UserId> owed_safe_;
  std::vector<Lagging> lagging_;
  std::map<UserId, Gap> gaps_;

  protocol::PairNotice notice_;
  Boot boot_ = 0;
  bool heard_ = false;
  Boot recognised_by_ = 0;  ///< the site's latest start that has taken this one for the present one
  bool is_outranked_ = false;
  Slot next_introduction_ = 0;  ///< as `ticks_`
  protocol::Join join_;         ///< the latest of that boot
  bool owes_welcome_ = false;   ///< to that
  bool must_renew_ = false;     ///< its present generations are not meant for that attempt
  bool starts_clean_ = false;   ///< that attempt is fresh, and has had no welcome
  std::size_t next_told_ = 0;
  bool has_served_ = false;
  bool is_vouched_ = false;  ///< as in Welcome
  Slot ticks_;
  Slot silent_slots_ = 0;
};

}  // namespace ranpool::upper
