#pragma once

#include <functional>

#include "protocol/ledger_messages.h"
#include "upper/ledger.h"
#include "upper/server_links.h"
#include "upper/witnesses.h"

namespace ranpool::upper {

/// Asks the servers what they hold of one site. The answers decide when a stream stops waiting, and whether
/// to page. They free nothing, so a wrong one can only make a block late.
class Census {
 public:
  struct Answers {
    Slot asked = 0;  ///< as Boots::now
    /// No server holds a lower number, by place and generation.
    std::map<std::pair<UserId, Generation>, Seq> lowest;
    std::vector<protocol::CopyId> freed;
    /// By server, 0 if it has not answered.
    std::vector<BootTag> boots;
    std::vector<bool> holds_earlier_runs;
    std::vector<bool> has_single_copies;
    bool hears_site = false;  ///< any of them
    bool has_all = false;     ///< otherwise one silent domain has not been waited for
  };

  struct Question {
    bool moves_streams = false;  ///< so it waits for a silent server that may have a last copy
    bool is_of_pairs = false;    ///< as in protocol::Census
  };

  /// The arguments outlive it.
  Census(protocol::Context& context, const Ledger& ledger, const Boots& boots, ServerLinks& servers)
      : context_(context), ledger_(ledger), boots_(boots), servers_(servers) {}

  /// There is a new question, for the round that begins at that tick.
  void hurry(Slot at);
  /// Whether the message was good.
  bool on_holding(const node::Envelope& from, const protocol::Holding& holding, Bytes entries);
  /// Once a slot while there is a question. It asks only while the node's `questions` are above 0, and takes
  /// from them. `judge` gets each round that enough servers have answered, and returns whether anything moved
  /// on.
  void tick(Question question, std::int64_t& questions, const std::function<bool(const Answers&)>& judge);
  Witnesses witnesses(const Answers& answers) const {
    return {context_.settings, ledger_.roll(), boots_, answers.boots};
  }
  /// There is none left.
  void rest();
  /// The servers that the present round has waited long for.
  std::vector<NodeId> silent() const;

 private:
  struct Asked {
    std::uint32_t next = 0;  ///< the first place that it has not answered for
    bool unread = false;     ///< at any of its pages
    BootTag boot = 0;
  };

  void begin();
  void ask(int server);
  bool lacks(int server) const;
  bool is_overdue(int server) const;
  bool has_enough();

  protocol::Context& context_;
  const Ledger& ledger_;
  const Boots& boots_;
  ServerLinks& servers_;
  std::uint64_t round_ = ledger_.reader();  ///< an answer may outlast the life that asked
  std::vector<Asked> asked_;                ///< by server; empty between rounds
  std::vector<Slot> answered_;              ///< by server: when it last did, or the questions began
  Question question_;
  /// By server: how far it got in rounds that were given up. To get that far again is no answer.
  std::vector<std::uint32_t> stuck_at_;
  Answers answers_;
  bool awaits_all_ = false;
  Slot due_ = 0;
  Slot wait_ = 0;   ///< before the round asks again
  Slot pause_ = 0;  ///< between rounds
};

}  // namespace ranpool::upper
