#pragma once

#include "protocol/generation_limit.h"
#include "protocol/limit_messages.h"
#include "protocol/write_ration.h"
#include "upper/alarm.h"
#include "upper/roll_call.h"
#include "upper/turn_taker.h"

namespace ranpool::upper {

/// All that an upper node has of one site once its ledger is read. It follows the site's runs: records each,
/// seals it, and takes its users away if the site is removed.
class SiteLink {
 public:
  /// What the sites of one node share.
  struct Shared {
    protocol::Context& context;
    Calls& calls;
    ServerLinks& servers;
    const Boots& boots;
    DeliveryPace& pace;
    InquiryLinks& inquiries;
  };

  /// What `shared` names outlives it.
  SiteLink(const Shared& shared, int site, node::Term term, protocol::Pair pair,
           std::span<const Entry> entries);
  /// Before it is given a datagram or a `tick`.
  void begin(const protocol::Tenure& tenure);
  /// Before it is destroyed in a node that runs on.
  void leave_gauges();

  int index() const { return ledger_.site(); }
  protocol::Pair pair() const { return notice_.pair; }
  /// Whether the site has said which run and pair it has.
  bool has_heard() const { return has_heard_; }
  /// The run that this life has heard last, or 0.
  RunId run() const { return outbox_.run(); }
  /// Of the process that has that run.
  Boot boot() const { return boot_; }
  /// Whether the site is heard, and has yet to seal its run.
  bool is_serving() const;
  /// Whether the application may lack acknowledged blocks, other than those of a site that serves on.
  bool is_unfinished(bool is_served) const;
  TurnTaker& turn() { return turn_; }
  Inquiry& inquiry() { return inquiry_; }
  Census& census() { return census_; }
  Warrantor& warrantor() { return warrantor_; }

  /// These return whether the datagram or the message was good.
  bool on_datagram(const node::Datagram& datagram);
  bool on_relay(NodeId server, const protocol::Relay& relay, Bytes block);
  /// Returns the answer.
  protocol::RollAnswer::Word on_roll_question(NodeId server, const protocol::RollQuestion& question) {
    roll_.on_question(server.index(), question);
    return may_take_acks() ? roll_.answer(server.index(), question.is_leaving, silence())
                           : protocol::RollAnswer::Word::kYes;
  }
  /// These three are for once a slot. The last is only for a node that has its turns, and its `questions` is
  /// as for Census::tick.
  void follow_syncs() { places_.follow_syncs(); }
  void grow() { ledger_.grow(); }
  void follow_store();
  void tick(std::int64_t& questions, std::optional<protocol::Intake> intake);
  std::int64_t take_delivered() { return handing_.take_delivered(); }
  /// The application syncs this only while the node has the claim.
  void resume(const User& user) { places_.resume(user); }
  void on_stop();
  /// As Places::prefetch.
  void prefetch(UserId user) const { places_.prefetch(user); }

 private:
  /// Of the datagram that is being read.
  struct Reading {
    Boot boot = 0;
    RunId run = 0;
    std::optional<protocol::RunStart> start = {};
  };

  bool on_message(Reading& reading, std::uint8_t type, Bytes payload);
  bool on_report(std::uint8_t type, Bytes payload);
  bool on_notice(const Reading& reading, const protocol::PairNotice& notice);
  void on_start(RunId run, const protocol::RunStart& start, const protocol::PairNotice& notice);
  void record(RunId run, const protocol::RunStart& start, const protocol::PairNotice& notice);
  /// That one was given up for this, and may have ended them without their site's knowing.
  bool has_users_of_another_ledger(const protocol::PairNotice& notice) const;
  /// Whether the present run's memory has every unsettled run's ACKs and third copies.
  bool speaks_for_all() const;
  void on_echo(const protocol::RollEcho& echo);
  void store_new_servers();
  void on_seal();
  void on_stray(const protocol::CopyId& block, protocol::RunOutbox& outbox);
  bool can_list(const protocol::BlockId& block) const {
    return ledger_.has_place(block.user) && can_end(block.seq);
  }
  /// For the site's own word. A holder has checked the rest by its clock.
  bool is_own(const protocol::BlockId& block) const {
    return can_list(block) && protocol::is_released(generation_of(block.seq), context_.now);
  }
  bool is_present() const { return run() != 0 && run() == ledger_.head().present; }
  bool is_sealed(RunId id) const { return ledger_.run(id) != nullptr && ledger_.run(id)->is_sealed; }
  bool is_out() const { return boots_.members().of(outbox_.to()).is_out; }
  /// Before it has had a new roll.
  bool may_take_acks() const {
    if (is_out() || !has_heard_) return !is_out();
    return is_present() && !is_sealed(run()) && notice_.phase == protocol::PairNotice::Phase::kServing &&
           notice_.warrant == warrantor_.number();
  }
  Slot silence() const { return boots_.now() - heard_; }
  /// With that in the inquiry. Otherwise a page would change its name, and an `accept` of the first be void.
  Slot whole_silence() const { return silence() + (has_heard_ ? 0 : silence_before_); }
  /// In a datagram that names no run.
  void greet(bool asks_for_run);
  void watch_removal();
  /// All users become orphans, and so do any below that generation.
  void give_up_present(Generation least);
  /// Whether the present run knows of every ACK that a user from that run may have had.
  bool has_last_word(RunId origin) const;
  /// Tells the present run what it may do.
  void answer(protocol::PairNotice::Phase phase);

  protocol::Context& context_;
  Calls& calls_;
  ServerLinks& servers_;
  const Boots& boots_;
  node::Duty& duty_;
  protocol::RunOutbox outbox_;
  /// To a replaced host's run. To record that would end the users of its replacement.
  protocol::RunOutbox guest_{context_, outbox_.to()};
  Ledger ledger_;
  Inquiry inquiry_;
  TurnTaker turn_;
  Warrantor warrantor_{ledger_, turn_, boots_, servers_};
  RollCall roll_{context_, calls_, ledger_, boots_};
  Census census_{context_, ledger_, boots_, servers_};
  Handing handing_;
  Places places_{context_, calls_, ledger_, handing_, boots_, census_};
  Alarm alarm_{context_, ledger_, handing_, places_, boots_, census_, warrantor_};

  protocol::PairNotice notice_;
  Boot boot_ = 0;                  ///< that sent it
  Calls::Number recorded_by_ = 0;  ///< the run, or its seal
  protocol::WriteRation starts_;
  node::FolderId folder_ = 0;  ///< the last that it has noted for the site
  Slot heard_ = 0;             ///< as Boots::now: the present run
  RunId stopping_ = 0;
  Slot began_ = 0;
  Slot greeted_ = -1;
  Slot removed_slots_ = 0;
  bool owes_answer_ = false;
  Slot silence_before_ = 0;
  bool has_heard_ = false;
  bool has_age_ = false;     ///< as in its RunStart
  bool is_retired_ = false;  ///< the folder of the run that was heard last
};

}  // namespace ranpool::upper
