#pragma once

#include <set>

#include "protocol/roll_messages.h"
#include "protocol/run_outbox.h"
#include "upper/boots.h"
#include "upper/ledger.h"

namespace ranpool::upper {

/// Keeps the ledger's roll true: whatever the site has acknowledged and the application lacks was held by
/// servers of that roll, in its boots or later ones. So a server is saved before the site may use it, and a
/// later boot, or a server's leaving, only once the site has echoed that all it sent before is safe.
class RollCall {
 public:
  /// The arguments outlive it.
  RollCall(protocol::Context& context, Calls& calls, Ledger& ledger, const Boots& boots)
      : context_(context), calls_(calls), ledger_(ledger), boots_(boots) {}

  /// An echo is good only for the run that was sent the roll. If `is_clean`, nothing that is acknowledged can
  /// be missing, so no echo is needed.
  void on_run(bool is_clean);
  /// For each of the run's notices. The echo counts only if it `speaks_for_all` unsettled runs, since they
  /// share the roll. Returns whether it has closed one.
  bool on_echo(const protocol::RollEcho& echo, bool speaks_for_all, protocol::RunOutbox& outbox);
  /// A server that has left is kept out of the site's roll, though the ledger's has it until the map agrees.
  void on_question(int server, const protocol::RollQuestion& question);
  /// `silence` is the site's, in slots.
  protocol::RollAnswer::Word answer(int server, bool is_leaving, Slot silence) const;
  /// Meanwhile the site is sent no roll, and keeps its last.
  void hold_back(bool is_held) { is_held_back_ = is_held; }
  /// Once a slot while a run is unsettled. A drain harms no block, so it needs no echo, and a rolling restart
  /// pages for no site that is off. While the site `is_fenced`, no server that is called back would serve it.
  /// Nor would one that its own roll lacks.
  void follow_drains(bool is_fenced);
  /// Once a slot. A boot that has been followed by another is no witness, even if it is heard again.
  void strike_former_boots();
  /// Whether the application has synced that of the server, which may then serve in its present boot.
  bool admits(int server) const { return calls_.is_synced(struck_by_[server]); }
  /// Whether the roll has a server as drained that the site may still use.
  bool has_drained() const;

 private:
  /// Of the rolls that the site may hold: the last that it has echoed, and all later ones.
  struct Held {
    std::vector<bool> in_any;  ///< by server
    std::vector<bool> in_all;
    bool is_of_all_runs = false;  ///< that are unsettled
  };

  bool has_left(int server) const;
  bool may_use(int server) const;
  /// Forgets what is `fenced_` no longer.
  void lift_fences();
  void draw();
  void save_without_former_boots(std::vector<BootTag> roll);
  void enter_heirs(std::vector<BootTag>& roll, const Boots::Drain& drain);

  protocol::Context& context_;
  Calls& calls_;
  Ledger& ledger_;
  const Boots& boots_;
  std::uint64_t changes_ = 0;
  std::uint64_t followed_ = UINT64_MAX;
  std::uint64_t struck_ = UINT64_MAX;
  std::vector<Calls::Number> struck_by_;  ///< by server
  bool was_fenced_ = false;
  std::set<int> fenced_;  ///< drained servers that were still idle when the site was, or lacked them
  std::uint32_t number_ = 0;
  std::map<std::uint32_t, std::vector<BootTag>> unsaved_;  ///< by number
  std::vector<bool> drawn_;                                ///< by server, of the last
  std::vector<bool> members_;                              ///< the same, less those that have left
  std::vector<std::uint8_t> lives_;                        ///< as in protocol::RolledLives
  std::optional<Held> held_;
  std::map<int, protocol::RollQuestion> asked_;  ///< by server, its latest
  Calls::Number saved_by_ = 0;
  bool is_held_back_ = false;
};

}  // namespace ranpool::upper
