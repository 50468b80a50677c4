#pragma once

#include "daemon/archivist.h"
#include "daemon/configuration_keeper.h"
#include "daemon/dealing.h"
#include "daemon/editions.h"
#include "daemon/joined.h"
#include "daemon/later_start.h"
#include "daemon/lead_keeper.h"
#include "daemon/map_following.h"
#include "daemon/process_facts.h"
#include "daemon/state_file.h"
#include "daemon/withdrawal_keeper.h"
#include "live/name_watch.h"
#include "ops/key_watch.h"
#include "ops/monitor.h"
#include "ops/network_watch.h"

namespace ranpool::daemon {

std::vector<ops::Watched> watch(const config::Deployment& deployment, const NodeMemory& memory,
                                const std::vector<NodeId>& nodes);

/// The life that a node begins when it is started by hand. It is above all earlier ones even if the machine
/// has lost its memory, or its disk too, since peers ignore a life that they have seen end.
Life next_life_by_hand(const NodeMemory& memory, const std::filesystem::path& folder,
                       const live::AddressBook& book, NodeId node);

/// Does for a process that was started by hand what `ranpool run` does for its own: the log, the metrics, the
/// history, and the facts that `ranpool gather` needs.
class Attendant {
 public:
  /// All outlive it.
  struct Process {
    const Role& role;
    const config::Deployment& deployment;
    const live::AddressBook& book;
    const NodeMemory& memory;
    live::Senders& senders;
    const std::vector<NodeId>& nodes;
    const std::vector<live::Socket>& sockets;
    const NodeOptions& options;
    const StateFile& state;
    const std::string& spool_note;
    ops::NetworkWatch::Subject network;
    live::Routes& routes;
    node::KnownMap& known_map;
    node::Turns& turns;
    const std::map<NodeId, node::FolderId>& folder_ids;
    live::News& news;
    Editions& editions;
    ops::KeyWatch& keys;
  };

  /// Metrics are served over TCP, at the address and port number of the process's first socket.
  explicit Attendant(const Process& process);
  /// From any thread.
  void note_stop_asked() {
    stop_asked_ = timebase_.now();
    health_.note_stop_asked();
  }
  /// From any thread. Only a new process can use the one that takes its place.
  bool has_lost_card() const { return has_lost_card_; }
  /// From any thread. A name that resolved late, or a peer, has shown that other servers share a host than it
  /// took to. That is in the fingerprint.
  bool has_misplaced_servers() const { return has_misplaced_servers_; }
  /// From any thread. The pool map has a spare of this process at another address than it listens on.
  bool has_moved() const { return has_moved_; }
  /// Once the nodes have stopped.
  void finish();

 private:
  Archivist::Limits history_limits() const;
  membership::FollowerThread follow_map();
  const protocol::Settings& take_configuration(protocol::Revision least, const std::stop_token& stop);
  void welcome(const membership::PoolMap& pool_map);
  void publish_spares(const membership::PoolMap& pool_map) const;
  void publish_configuration() const;
  void publish_keys();
  void tell_of_start();
  void look_for_names();
  void learn_dealing();
  void look_for_later_start();
  void try_spool();
  void save_lead();
  bool remember(const Dealing& dealing);
  void keep_watch();
  void look_after(bool stopped);
  void save_facts(bool stopped);
  std::map<std::string, std::int64_t> counters() const;

  Process process_;
  ConfigurationKeeper keeper_{process_.options.folder, process_.nodes.front().kind(),
                              process_.deployment.settings.dus};
  live::Timebase timebase_;
  KeyLog key_log_;
  Nanos started_;
  std::atomic<Nanos> stop_asked_ = kNever;
  std::atomic<bool> has_lost_card_ = false;
  std::atomic<bool> has_moved_ = false;
  std::atomic<bool> has_misplaced_servers_ = false;
  live::AddressBook resolved_ = process_.book;  ///< with the names that have been found since the start
  std::map<std::string, std::int64_t> counters_at_start_;
  std::map<NodeId, live::Address> joined_;
  std::int64_t heard_at_start_ =
      process_.memory.counters(process_.nodes.front()).get(node::Counter::fresh_datagrams);
  LaterStart later_start_{process_.options, process_.nodes.front(),
                          process_.memory.ring(process_.nodes.front()).life(),
                          process_.book.names.contains(process_.nodes.front())};
  ops::Health health_;
  ops::Monitor monitor_;
  membership::FollowerThread follower_ = follow_map();
  Archivist archivist_;
  std::optional<ops::NetworkWatch> network_;
  live::NameWatch names_{process_.book, process_.nodes.front()};
  std::uint32_t fingerprint_tried_ = 0;
  bool told_of_disk_ = false;
  bool told_of_lead_ = false;
  bool told_of_spool_ = false;
  bool told_of_unwritable_spool_ = false;
  bool told_of_end_ = false;
  history::SyncPatience patience_;
  history::Syncer syncer_{patience_};
  /// It touches no file, so that a disk or a mount that hangs leaves no health check or gauge as it was.
  std::optional<ops::Chore> watching_;
  std::optional<ops::Chore> saving_;
  /// Apart, so that a disk that holds up the facts holds up no revocation.
  std::optional<ops::Chore> reading_keys_;
  std::optional<WithdrawalKeeper> withdrawals_;
};

}  // namespace ranpool::daemon
