#pragma once

#include <queue>

#include "protocol/recovery_messages.h"
#include "protocol/run_outbox.h"
#include "server/server.h"
#include "support/fake_ends.h"
#include "support/fake_host.h"

namespace ranpool::fake {

/// Runs any few real nodes on a virtual clock, while the test plays the others and decides the fate of each
/// datagram. Unlike the simulator it has no link rates, queues or core time, so every time is predictable.
class Stage {
 public:
  static constexpr Nanos kStart = millis(-4);
  static constexpr Nanos kOfficeDelay = micros(5);
  static constexpr Nanos kJobTime = micros(20);

  explicit Stage(protocol::Settings of_pool = small_pool())
      : settings(std::move(of_pool)), phy_(phy::make_phy(settings.phy)) {}

  /// Begins the node's next life, or the one that it claims.
  void start(NodeId id, node::Disk* disk = nullptr, Life claimed = 0) {
    Actor& actor = actors_[id];
    actor.node.reset();
    const Life next = actor.host ? actor.host->life() + 1 : 1;
    const node::FolderId folder = actor.host ? actor.host->folder : 0;
    actor.host = std::make_unique<Host>(claimed != 0 ? claimed : next, ++actor.starts);
    actor.host->its_disk = disk;
    actor.host->folder = folder != 0 ? folder : ++folders_;
    actor.node = make(id, *actor.host);
    actor.wake = now_;
    add({.at = now_, .node = id});
  }
  void start_servers() {
    for (int index = 0; index < settings.servers; ++index) start(NodeId::server(index));
  }
  void start_all() {
    start_servers();
    for (int index = 0; index < settings.sites; ++index) start(NodeId::site(index));
    for (int index = 0; index < settings.uppers; ++index) start(NodeId::upper(index));
  }
  /// It runs on, so that a test can look again.
  void tell_to_stop(NodeId id) { actors_[id].node->on_stop(); }
  void kill(NodeId id) { actors_[id].node.reset(); }
  /// Its next start is from a new folder.
  void destroy(NodeId id) {
    kill(id);
    host(id).folder = 0;
  }
  /// Cuts the node's process off, and starts another in its place.
  void replace(NodeId id, Life claimed = 0) {
    Actor& actor = actors_[id];
    const Life next = claimed != 0 ? claimed : actor.host->life() + 1;
    actor.host_away = std::move(actor.host);
    actor.node_away = std::move(actor.node);
    if (id.kind() == NodeKind::kSite) actor.cell_away = cells_.extract(id.index());
    start(id, nullptr, next);
  }
  /// That process is back, and the other is gone.
  void bring_back(NodeId id) {
    Actor& actor = actors_[id];
    actor.node = std::move(actor.node_away);
    actor.host = std::move(actor.host_away);
    if (id.kind() == NodeKind::kSite) {
      cells_.erase(id.index());
      cells_.insert(std::move(actor.cell_away));
    }
    actor.wake = now_;
    add({.at = now_, .node = id});
  }
  /// The node gets no turn until then, and finds its datagrams waiting.
  void stall(NodeId id, Nanos until) {
    actors_[id].stalled_until = until;
    add({.at = until, .node = id});
  }
  std::unique_ptr<node::Node> make(NodeId id, Host& host) {
    const protocol::Settings& its = applied != nullptr ? applied->exact : settings;
    if (id.kind() == NodeKind::kServer) return server::make_server(its, id.index(), host);
    if (id.kind() == NodeKind::kUpper)
      return upper::make_endpoint(its, id.index(), host,
                                  other_application != nullptr ? *other_application : application, tell);
    if (make_site) return make_site(id.index(), host);
    return ru::make_radio_unit(its, id.index(), host, cell(id.index()), cell(id.index()),
                               cell(id.index()).kept, tell);
  }

  void run_until(Nanos time) {
    while (!events_.empty() && events_.top().at <= time) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.at;
      happen(event);
    }
    now_ = std::max(now_, time);
  }
  void run_for(Nanos span) { run_until(now_ + span); }

  /// Makes the datagram arrive, at once or after a delay.
  void deliver(const Packet& packet, NodeId to, Nanos delay = 0) {
    add({.at = now_ + delay, .node = to, .packet = std::make_shared<Packet>(packet)});
  }
  /// What `write(outbox)` adds arrives now.
  template <typename Write>
  void play(Role from, NodeId to, Write&& write) {
    for (const Packet& packet : compose(settings, from, to, now_, write)) deliver(packet, to);
    run_until(now_);
  }
  template <typename Entry>
  void say(Role from, NodeId to, const Entry& entry) {
    play(from, to, [&](protocol::Outbox& outbox) { outbox.add(entry); });
  }

  /// The same between a site and its upper node, for that run.
  template <typename Entry>
  void say(Role from, NodeId to, RunId run, const Entry& entry) {
    play(from, to, [&](protocol::Outbox& outbox) {
      outbox.add(protocol::RunContext{run});
      outbox.add(entry);
    });
  }

  /// The entries of one type in the log. "Nobody" matches any node.
  template <typename Entry>
  std::vector<Entry> sent(NodeId from = {}, NodeId to = {}) const {
    std::vector<Entry> all;
    for (const Packet& packet : log) {
      if ((from && packet.envelope.from != from) || (to && !packet.envelope.is_for(to))) continue;
      for (const Entry& entry : packet.entries<Entry>()) all.push_back(entry);
    }
    return all;
  }

  /// As an upper node's follower does.
  void follow_store(node::Turns& known) {
    for (const auto& [site, swap] : known.wishes().swaps) {
      if (turns[site] == swap.from) turns[site] = swap.to;
    }
    for (int site = 0; is_trial && site < (applied != nullptr ? applied->exact : settings).sites; ++site) {
      if (turns[site].number == 0) turns[site].admitted = node::Turn::kAnyMark;
    }
    known.set_stored(turns, known.asked());
  }

  Nanos now() const { return now_; }
  Host& host(NodeId id) { return *actors_.at(id).host; }
  std::int64_t counter(NodeId id, node::Counter which) { return host(id).counters().get(which); }
  /// The last that the site has named.
  RunId run(int site = 0) const { return runs_.at(site); }
  Cell& cell(int site = 0) { return cells_.try_emplace(site, settings).first->second; }

  const protocol::Settings settings;
  const protocol::Edition* applied = nullptr;  ///< if set, nodes start with that
  protocol::TellProgram tell;
  Application application;
  upper::Application* other_application = nullptr;  ///< if set, in place of that
  /// Sees each datagram once for each receiver, and returns whether it gets there after the usual delay.
  std::function<bool(const Packet&, NodeId to)> passes;
  /// Sees each datagram that a living node is handed.
  std::function<void(const Packet&, NodeId to)> on_arrival;
  /// If set, it makes sites, in place of radio units with a Cell.
  std::function<std::unique_ptr<node::Node>(int site, Host&)> make_site;
  bool admits = true;  ///< sites, while no upper node has been started
  bool logging = true;
  /// The turns in the map's store. Upper nodes read and write it in each of theirs, while it `has_store`.
  node::Turns::BySite turns;
  bool has_store = true;
  bool is_trial = true;     ///< so that an empty ledger needs no `ranpool pool init`
  std::vector<Packet> log;  ///< all that real nodes sent

 private:
  struct Event {
    Nanos at = 0;
    std::uint64_t order = 0;
    NodeId node;
    std::shared_ptr<const Packet> packet;
    bool operator<(const Event& other) const { return std::tie(at, order) > std::tie(other.at, other.order); }
  };
  struct Actor {
    std::unique_ptr<Host> host;
    std::unique_ptr<node::Node> node;
    std::map<int, Cell>::node_type cell_away;
    std::unique_ptr<Host> host_away;
    std::unique_ptr<node::Node> node_away;
    Boot starts = 0;
    std::vector<Event> inbox;
    Nanos wake = kNever;
    Nanos jobs_due = kNever;
    Nanos stalled_until = kLongAgo;
  };

  void add(Event event) {
    event.order = next_order_++;
    events_.push(std::move(event));
  }

  void happen(const Event& event) {
    const auto found = actors_.find(event.node);
    if (found == actors_.end() || !found->second.node) return;
    Actor& actor = found->second;
    if (event.packet) actor.inbox.push_back(event);
    if (now_ < actor.stalled_until || (actor.inbox.empty() && now_ < actor.wake)) return;
    take_turn(event.node, actor);
    for (Packet& packet : std::exchange(actor.host->sent, {})) send(std::move(packet));
  }

  void take_turn(NodeId id, Actor& actor) {
    for (const Event& arrival : std::exchange(actor.inbox, {})) {
      if (on_arrival) on_arrival(*arrival.packet, id);
      actor.node->on_datagram({arrival.packet->envelope, arrival.packet->messages(), arrival.at}, now_);
    }
    if (now_ >= actor.jobs_due) {
      actor.host->run_jobs(*actor.node, *phy_, now_);
      actor.jobs_due = kNever;
    }
    const Nanos wanted = actor.node->on_time(now_);
    if (id.kind() == NodeKind::kUpper && has_store) follow_store(actor.host->turns());
    if (!actor.host->jobs.empty()) actor.jobs_due = std::min(actor.jobs_due, now_ + kJobTime);
    const Nanos wake = std::max(std::min(wanted, actor.jobs_due), now_ + 1);
    if (std::exchange(actor.wake, wake) != wake) add({.at = wake, .node = id});
  }

  /// In place of an upper node that the test never starts, so that a site serves. It echoes no later mark.
  void admit(const Packet& packet) {
    const NodeId site = packet.envelope.from;
    if (site.kind() != NodeKind::kSite) return;
    for (const auto& context : packet.entries<protocol::RunContext>()) runs_[site.index()] = context.run;
    if (actors_.contains(packet.envelope.to) || !admits) return;
    for (const protocol::RunStart& start : packet.entries<protocol::RunStart>()) {
      const auto write = [&](protocol::Outbox& outbox) {
        outbox.add(protocol::RunContext{run(site.index())});
        outbox.add(protocol::Recorded{start.least});
        outbox.add_with(protocol::Roll{1}, Block((settings.servers + 7) / 8, 0xFF));
        for (int place = 0; place < settings.users_per_site(); ++place) {
          const UserId user = site.index() * settings.users_per_site() + place;
          const Generation present = generation_of(cell(site.index()).mark(user));
          outbox.add(protocol::Mark{{user, first_seq(std::max(present, start.least))}});
        }
      };
      deliver(compose(settings, {packet.envelope.to}, site, now_, write).at(0), site);
    }
  }

  void send(Packet packet) {
    admit(packet);
    const NodeId from = packet.envelope.from;
    for (const NodeId to : {packet.envelope.to, packet.envelope.also_to}) {
      if (!to || (passes && !passes(packet, to))) continue;
      const bool fronthaul = from.kind() == NodeKind::kSite || to.kind() == NodeKind::kSite;
      deliver(packet, to, fronthaul ? settings.fibre_delay : kOfficeDelay);
    }
    if (logging) log.push_back(std::move(packet));
  }

  std::unique_ptr<phy::Phy> phy_;
  std::map<int, Cell> cells_;
  std::map<NodeId, Actor> actors_;
  std::priority_queue<Event> events_;
  std::map<int, RunId> runs_;
  node::FolderId folders_ = 0;
  std::uint64_t next_order_ = 0;
  Nanos now_ = kStart;
};

}  // namespace ranpool::fake
