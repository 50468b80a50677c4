#pragma once

#include "protocol/inquiry_messages.h"
#include "upper/ledger.h"
#include "upper/server_links.h"
#include "upper/witnesses.h"

namespace ranpool::upper {

/// The way of all of a node's inquiries to the servers. A node that does not serve yet says nothing else.
class InquiryLinks {
 public:
  explicit InquiryLinks(protocol::Context& context) : servers_(context) {}
  void grow() { servers_.grow(); }

  bool has_room() const { return asked_ < kPerSlot; }
  void ask(int server, const protocol::AskFreed& question) {
    ++asked_;
    servers_.to(NodeId::server(server), question.site).add(question);
  }
  void flush() { servers_.flush(); }
  void end_slot() {
    flush();
    asked_ = 0;
  }

 private:
  /// So that the answers about many sites do not blank the downlink of others.
  static constexpr int kPerSlot = 1024;

  ServerLinks servers_;
  int asked_ = 0;
};

/// Shows that a ledger is no backup from within its last turn. Its last writer had a copy freed only once the
/// ledger listed it, so a ledger that lacks one has gone back. It takes the proof of any of these:
///
/// - Enough Witnesses, since each copy had two holders.
/// - The site, if its memory has that of every unsettled run, since each block had a third copy there.
/// - The store, if no run is unsettled, since no new one serves before its turn. A restore ends that proof.
///
/// With none, the node pages before it goes on. Silent servers are then asked on, and what they say is
/// judged by the ledger as it was read, so that no block which comes again hides the loss of earlier ones.
class Inquiry {
 public:
  /// One that has passed without proof leaves a `take_doubt`.
  enum class Result : std::uint8_t { kOpen, kPassed, kFailed };

  /// The arguments outlive it, and the ledger has just been read.
  Inquiry(protocol::Context& context, Ledger& ledger, const Boots& boots, InquiryLinks& links);

  Result result() const { return result_; }
  /// The servers as it found them, once. The caller pages before the application resumes. There is none if an
  /// `accept` has since settled the very runs that lacked a proof.
  std::optional<Witnesses> take_doubt();
  bool has_asked_site_in_vain() const { return site_.is_asked && site_.next == 0; }
  /// Once a slot.
  void tick();
  /// For a protocol::FreedCopies of a server, and a protocol::FreedSamples of the site. These return whether
  /// the message was good.
  bool on_answer(const node::Envelope& from, const protocol::FreedCopies& answer, Bytes copies);
  bool on_answer(const node::Envelope& from, const protocol::FreedSamples& answer, Bytes ends);
  /// The ledger is known to be behind, and goes on.
  void waive() { end(Result::kPassed); }
  /// Whether the operator has said that the store, or this node's storage, has gone back.
  bool follows_a_restore() const;

 private:
  struct Server {
    BootTag heard = 0;
    std::uint32_t next = 0;  ///< the first place that it has not answered for
  };
  struct Site {
    bool is_asked = false;
    RunId run = 0;
    std::uint32_t next = 0;                      ///< the same
    std::optional<protocol::FreedSamples> last;  ///< its last page, if the ledger lacks nothing of any
    std::uint64_t awaited_read = 0;              ///< as Turns::answered, after `on_site_ahead`
  };

  std::uint32_t places() const { return ledger_.end_user() - ledger_.first_user(); }
  bool owes_answer(int server) const { return roll_[server] != 0 && servers_[server].next < places(); }
  bool has_all_servers() const;
  bool is_site_removed() const;
  protocol::AskFreed question(std::uint32_t first) const;
  void ask_site();
  bool had(const protocol::CopyId& copy) const;
  bool has_all_below(const protocol::BlockId& end) const;
  bool is_closed() const;
  bool has_sites_proof() const;
  Witnesses witnesses() const;
  void judge();
  /// Whether the store shows that the site has been taken again since this reading.
  bool is_overtaken() const;
  /// The site has freed what the ledger lacks. With shared storage, that may have been for a later holder.
  void on_site_ahead();
  void refute(NodeId by);
  void end(Result result);

  protocol::Context& context_;
  Ledger& ledger_;
  const Boots& boots_;
  InquiryLinks& links_;
  Boot writer_;
  std::uint8_t doubted_before_;  ///< as in Head
  std::vector<Span> spans_;      ///< as read, in the order of their places
  std::vector<BootTag> roll_;    ///< as read
  std::vector<Server> servers_;  ///< empty once there is nothing left to ask
  Site site_;
  Result result_ = Result::kOpen;
  std::optional<Witnesses> doubt_;
  Slot ticks_ = 0;
  Slot answered_at_ = 0;
  Slot due_ = 0;
};

}  // namespace ranpool::upper
