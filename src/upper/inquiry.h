#pragma once

#include "protocol/inquiry_messages.h"
#include "upper/boots.h"
#include "upper/ledger.h"
#include "upper/server_links.h"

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

/// Shows, by the servers, that a ledger is no backup from within its last turn. Its last writer had a copy
/// freed only once the ledger listed it. So a ledger that lacks one has gone back.
///
/// Silent servers are not waited for long. They are asked on, and what they say is judged by the ledger as it
/// was read, so that no block which comes again hides the loss of earlier ones.
class Inquiry {
 public:
  enum class Result : std::uint8_t { kOpen, kPassed, kFailed };

  /// The arguments outlive it, and the ledger has just been read.
  Inquiry(protocol::Context& context, Ledger& ledger, const Boots& boots, InquiryLinks& links);

  Result result() const { return result_; }
  /// Once a slot.
  void tick();
  /// Whether the message was good.
  bool on_answer(const node::Envelope& from, const protocol::FreedCopies& answer, Bytes copies);
  /// The ledger is known to be behind, and goes on.
  void waive() { end(Result::kPassed); }

 private:
  struct Server {
    BootTag rolled = 0;
    BootTag heard = 0;
    std::uint32_t next = 0;  ///< the first place that it has not answered for
  };

  std::uint32_t places() const { return ledger_.end_user() - ledger_.first_user(); }
  bool owes_answer(const Server& server) const { return server.rolled != 0 && server.next < places(); }
  bool had(const protocol::CopyId& copy) const;
  bool has_enough() const;
  void ask(int server);
  void end(Result result);

  protocol::Context& context_;
  Ledger& ledger_;
  const Boots& boots_;
  InquiryLinks& links_;
  Boot writer_;
  std::vector<Span> spans_;      ///< as read, in the order of their places
  std::vector<Server> servers_;  ///< empty once there is nothing left to ask
  Result result_ = Result::kOpen;
  Slot ticks_ = 0;
  Slot answered_at_ = 0;
  Slot due_ = 0;
};

}  // namespace ranpool::upper
