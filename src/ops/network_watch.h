#pragma once

#include <map>

#include "live/card.h"
#include "live/path_probe.h"
#include "live/senders.h"
#include "ops/notices.h"

namespace ranpool::ops {

/// Turns what a process can see of its network into counters and log lines: its card, its sockets, its
/// paths, and silence.
class NetworkWatch {
 public:
  /// Looks without a datagram before the silence is told, and the least between two lines about paths.
  static constexpr int kPatience = 3;

  /// What it points to outlives the watch.
  struct Subject {
    NodeId first;
    /// The first node's, which count for the process.
    node::Counters* counters = nullptr;
    std::vector<const node::Counters*> all_counters = {};
    std::vector<const live::Socket*> sockets = {};
    std::span<live::Socket> group_sockets = {};
    live::Card* card = nullptr;
    live::PathProbe* probe = nullptr;
    live::Senders* senders = nullptr;
    const protocol::Settings* settings = nullptr;
    int vlan = 0;
    bool is_dpdk = false;
  };

  explicit NetworkWatch(Subject subject);

  /// Call it once a second. Silence counts only while the nodes are `running`.
  std::vector<Notice> look(bool running);

 private:
  void look_at_card();
  void look_at_sockets();
  void rejoin_groups();
  void look_at_paths();
  void tell_of_paths(live::PathProbe::Fault fault, const std::string& ends);
  void look_at_strangers();
  void look_at_claims();
  void listen(bool running);
  std::string causes_of_silence() const;
  std::int64_t total(node::Counter counter) const;
  /// Sets a gauge, and returns whether that changed it.
  bool change(node::Counter gauge, std::int64_t value) const;
  void tell(spdlog::level::level_enum level, std::string_view text);

  Subject subject_;
  std::vector<Notice> notices_;
  std::string card_text_;
  std::optional<live::Card::Reading> card_;
  std::int64_t overflows_ = 0;
  std::int64_t heard_ = 0;
  std::int64_t unusable_ = 0;  ///< when it last heard somebody
  bool told_of_card_ = false;
  bool told_of_groups_ = false;
  int silent_looks_ = 0;
  std::map<live::PathProbe::Fault, std::size_t> paths_told_;
  std::map<NodeId, std::string> differences_told_;
  int looks_until_claim_ = 0;
  int looks_since_paths_ = kPatience;
};

}  // namespace ranpool::ops
