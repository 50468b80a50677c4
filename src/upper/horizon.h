#pragma once

#include <map>
#include <vector>

#include "protocol/recovery_messages.h"
#include "upper/server_links.h"
#include "upper/server_signs.h"

namespace ranpool::upper {

/// A time at which each of one site's acknowledged blocks was safe, or had holders in two failure domains.
/// A server is *harmed* if it has restarted since, or does not answer. While the harmed all lie in one
/// domain, every block that is not safe is on a server that answers.
///
/// The site's reports move it on. While they do not, a survey of the servers does, so that restarts one after
/// another are not taken for restarts together.
class Horizon {
 public:
  /// The arguments outlive it.
  Horizon(protocol::Context& context, int site, ServerLinks& servers, ServerSigns& signs);

  /// All that was acknowledged before this time is safe.
  void advance(Nanos time);
  void note_intact(NodeId server, bool intact) { intact_[server.index()] = intact; }
  /// Whether the message was good.
  bool on_inventory(NodeId server, const protocol::Inventory& inventory, Bytes blocks);
  /// Once a slot.
  void tick();

  struct Harm {
    bool unaccounted = false;  ///< a server that may hold blocks has neither answered nor been removed
    bool two_domains = false;
    /// Whether the answers show all that is left.
    bool is_proof() const { return !unaccounted || !two_domains; }
  };
  /// `answered` is by server.
  Harm weigh(const std::vector<bool>& answered) const;

 private:
  struct Copies {
    NodeId holder;
    bool two_domains = false;
  };

  void vouch(NodeId server);
  bool is_behind() const;
  void survey();

  protocol::Context& context_;
  int site_;
  ServerLinks& servers_;
  ServerSigns& signs_;
  Nanos time_ = kLongAgo;
  std::vector<Life> vouched_;  ///< by server
  std::vector<bool> intact_;   ///< by server, as it last answered
  std::size_t ticks_ = 0;
  Slot slots_standing_ = 0;
  Slot next_survey_ = 0;  ///< on that count
  Slot survey_gap_ = 0;
  std::uint64_t starts_ = 0;

  std::uint64_t round_;  ///< an answer may outlast the life that asked
  Nanos surveyed_ = kLongAgo;
  std::vector<bool> answered_;  ///< by server; empty between surveys
  std::map<std::pair<UserId, Seq>, Copies> held_;
};

}  // namespace ranpool::upper
