#pragma once

#include <set>
#include <stdexcept>

#include "fuzz/traffic.h"

namespace ranpool::fuzz {

/// Plays a script to one real node, as if each datagram had passed its keyed check, and throws if the node
/// does what no input may make it do.
class Player {
 public:
  Player(NodeKind kind, const Script& script)
      : stage_(script.settings()),
        self_(script.node(kind)),
        phy_(phy::make_phy(stage_.settings.phy)),
        fingerprint_(protocol::Context(stage_.settings, self_, host_, 4096, 0).fingerprint) {
    keep_busy(stage_, kRecordedSlots);
    // A planted bug is there for this harness to find.
    host_.has_invariants = !protocol::is_in_the_nodes(script.planted_bug);
    node_ = stage_.make(self_, host_);
    for (const Step& step : script.steps) {
      wait(step.wait(), step.flags);
      receive(step.datagram);
      if ((step.flags & Step::kSameTurn) == 0) end_turn();
    }
    // Long enough for every deadline, and then for every repeat and expiry.
    turns_left_ = kMostTurns;
    wait(millis(5), 0);
    wait(millis(50), Step::kStall);
    end_turn();
    if (kind == NodeKind::kSite) check_outcomes();
    if (kind == NodeKind::kUpper) check_deliveries();
  }

  /// ACKs sent or latched, or blocks delivered: whether the script got as far as the node's real work.
  std::size_t successes() const { return successes_; }

 private:
  using CopyKey = std::tuple<RunId, UserId, Seq>;
  using User = std::pair<UserId, Generation>;
  static CopyKey key_of(const protocol::CopyId& id) { return {id.run, id.user, id.seq}; }
  /// After this many, waits are stalls, so that a long script is no slow one.
  static constexpr int kMostTurns = 1500;

  static void require(bool holds, const char* what) {
    if (!holds) throw std::logic_error(what);
  }

  void wait(Nanos span, std::uint8_t flags) {
    const Nanos until = now_ + span;
    const auto run_jobs = [&] {
      if ((flags & Step::kSlowJobs) == 0) host_.run_jobs(*node_, *phy_, now_);
    };
    while ((flags & Step::kStall) == 0 && wake_ <= until && --turns_left_ > 0) {
      now_ = std::max(now_, wake_);
      run_jobs();
      end_turn();
    }
    now_ = until;
    run_jobs();
  }

  /// A site that has one run gives no cause for doubt of a place's newest user.
  void note_name(const protocol::CopyId& id, RunId origin) {
    std::set<RunId>& runs = runs_[stage_.settings.site_of_user(id.user)];
    runs.insert({id.run, origin});
    newest_[id.user] = std::max(newest_[id.user], generation_of(id.seq));
  }
  void note_mark(RunId run, const protocol::Splice& said) {
    const auto& [user, seq] = said.block;
    note_name({run, user, std::max(seq, said.next)}, said.origin);
    Seq& mark = marks_[{run, {user, generation_of(seq)}}];
    mark = std::max(mark, seq);
  }

  /// Any run that a datagram names may be the one that its messages are for.
  void note_report(const fake::Packet& packet, RunId run) {
    const UserId first_user = packet.envelope.from.index() * stage_.settings.users_per_site();
    note_name({run, first_user}, run);
    for (const auto& start : packet.entries<protocol::RunStart>()) {
      if (start.least > 0) note_name({run, first_user}, ~run);
    }
    for (const auto& [block] : packet.entries<protocol::Mark>()) note_mark(run, {block, run});
    for (const auto& mark : packet.entries<protocol::Splice>()) note_mark(run, mark);
    for (const auto& [block, next] : packet.entries<protocol::OldMark>())
      note_mark(block.run, {{block.user, next}, run});
    for (const auto& given_up : packet.entries<protocol::GivenUp>()) {
      note_mark(run, given_up.mark);
      if (given_up.acked != 0)
        note_mark(run, {{given_up.mark.block.user, given_up.end()}, given_up.mark.origin});
      gone_.insert(given_up.mark.block.user);
    }
    for (const auto& [mark] : packet.entries<protocol::Leave>()) {
      note_mark(run, mark);
      leaves_.emplace(mark.block.user, mark.block.seq);
    }
    for (const auto& [block, next] : packet.entries<protocol::Gone>()) gone_.insert(block.user);
  }

  void receive(Bytes datagram) {
    std::optional<node::Envelope> envelope = node::read_envelope(datagram);
    if (!envelope || datagram.size() + node::kTagBytes > node::kMaxDatagramBytes) return;
    envelope->fingerprint = fingerprint_;
    const fake::Packet packet(datagram);
    if (envelope->from.kind() == NodeKind::kServer && envelope->from != self_) {
      for (const auto& copy : packet.entries<protocol::Copy>()) elsewhere_.insert(key_of(copy.block));
      for (const auto& [block] : packet.entries<protocol::Receipt>()) elsewhere_.insert(key_of(block));
    }
    for (const auto& [run] : packet.entries<protocol::RunContext>()) note_report(packet, run);
    // No run sends a block before it is recorded, so such a one is an earlier run's.
    for (const auto& relay : packet.entries<protocol::Relay>())
      note_name(relay.block, recorded_.contains(stage_.settings.site_of_user(relay.block.user))
                                 ? relay.origin.run
                                 : ~relay.block.run);
    node_->on_datagram({*envelope, packet.messages(), now_}, now_);
  }

  void end_turn() {
    const std::size_t aired = stage_.cell().aired.size();
    stage_.follow_store(host_.turns());
    for (int turns = 0; (wake_ = node_->on_time(now_)) <= now_; ++turns)
      require(turns < 100, "the node asks for turns without end");
    if (!host_.jobs.empty()) wake_ = std::min(wake_, now_ + fake::Stage::kJobTime);
    for (const fake::Packet& packet : std::exchange(host_.sent, {})) check_sent(packet);
    for (const fake::Cell::Aired& slot : std::span(stage_.cell().aired).subspan(aired)) {
      require(now_ > slot_start(slot.slot - 1) && now_ < slot_end(slot.slot), "aired at the wrong time");
      require(stage_.settings.site_of_carrier(slot.carrier) == self_.index(), "aired a foreign carrier");
      require(aired_.emplace(slot.carrier, slot.slot).second, "aired twice");
    }
  }

  void check_sent(const fake::Packet& packet) {
    const bool fronthaul = self_.kind() == NodeKind::kSite || packet.envelope.to.kind() == NodeKind::kSite;
    const std::size_t limit = fronthaul ? stage_.settings.mtu - node::kIpUdpBytes : node::kMaxDatagramBytes;
    require(packet.bytes.size() + node::kTagBytes <= limit, "sent a datagram that is too long");
    require(fronthaul::for_each_message(packet.messages(), [](auto... /*message*/) { return true; }),
            "sent a malformed datagram");
    if (packet.has(protocol::Recorded::kType)) recorded_.insert(packet.envelope.to.index());
    for (const protocol::Verdict& verdict : packet.entries<protocol::Verdict>()) {
      if (!verdict.ack) continue;
      const protocol::CopyId& block = verdict.block;
      require(elsewhere_.contains(key_of(block)), "acknowledged without word of a second copy");
      require(std::ranges::any_of(
                  host_.holds, [&](auto hold) { return hold.user == block.user && hold.seq == block.seq; }),
              "acknowledged a block that it never held");
      ++successes_;
    }
  }

  void check_outcomes() {
    std::set<std::pair<Slot, UserId>> seen;
    fake::Cell& cell = stage_.cell();
    for (const auto& [block, outcome] : cell.ended) {
      const Slot slot = block.pusch.slot;
      require(seen.emplace(slot, block.pusch.user).second, "an attempt ended twice");
      require(outcome.t <= stage_.settings.deadline_of(slot), "an attempt ended after its deadline");
      const bool sent = outcome.samples_sent != kNever;
      require(outcome.end != history::End::kRefused || !sent, "a refused attempt was sent");
      if (outcome.end != history::End::kAcked) continue;
      require(sent, "an attempt was acknowledged before it was sent");
      ++successes_;
    }
    // Only the plans made after the last stall are still open: the newest, and any whose slot has not begun.
    const Slot last = slot_at(now_) + stage_.settings.plan_lead_slots;
    const Slot first = std::min(slot_at(now_) + 1, last);
    cell.before_plan = nullptr;
    const std::size_t planned = cell.planned;
    std::size_t ended_or_open =
        std::ranges::count_if(cell.ended, [&](const auto& ended) { return ended.block.pusch.slot < first; });
    for (Slot slot = first; slot <= last; ++slot) ended_or_open += cell.plan(slot).size();
    require(ended_or_open == planned, "an attempt never ended");
  }

  bool may_be_orphan(const User& user) {
    const auto [place, generation] = user;
    return runs_[stage_.settings.site_of_user(place)].size() > 1 || generation < newest_[place];
  }

  void check_deliveries() {
    const fake::Application& application = stage_.application;
    std::map<User, Seq> counts;
    const auto cursor_of = [&](const User& user) {
      for (const auto& [place, seq, next] : application.gaps) {
        if (place == user.first && seq == first_seq(user.second) + counts[user])
          counts[user] = count_of(next);
      }
      return first_seq(user.second) + counts[user];
    };
    for (std::size_t index = 0; index < application.delivered.size(); ++index) {
      const auto& [place, seq, bytes] = application.delivered[index];
      const User user{place, generation_of(seq)};
      require(seq == cursor_of(user), "delivered out of order");
      ++counts[user];
      if (std::ranges::count(application.in_doubt, protocol::BlockId{place, seq}) > 0) {
        require(may_be_orphan(user) || gone_.contains(place), "in doubt while its site serves");
      } else {
        require(seq < marks_[{application.received[index].run, user}], "delivered past its run's mark");
      }
      require(protocol::block_check_passes(place, seq, bytes), "delivered a damaged block");
      ++successes_;
    }
    for (const auto& [block, flags, run] : application.late)
      require(protocol::block_check_passes(block.user, block.seq, block.bytes), "recovered a damaged block");
    for (const auto& [user, seq, after] : application.gaps)
      require(gone_.contains(user) || may_be_orphan({user, generation_of(seq)}),
              "a gap without its site's word");
    for (const auto& [place, generation, is_settled] : application.ends) {
      if (may_be_orphan({place, generation})) continue;
      const auto leave = leaves_.lower_bound({place, first_seq(generation)});
      require(leave != leaves_.end() && leave->first == place, "ended without its site's word");
      require(leave->second <= cursor_of({place, generation}), "ended before its last block");
    }
  }

  fake::Stage stage_;
  NodeId self_;
  fake::Host host_;
  std::unique_ptr<phy::Phy> phy_;
  std::uint32_t fingerprint_;
  std::unique_ptr<node::Node> node_;
  Nanos now_ = fake::Stage::kStart;
  Nanos wake_ = fake::Stage::kStart;
  int turns_left_ = kMostTurns;
  std::set<CopyKey> elsewhere_;
  std::set<std::pair<UserId, Seq>> leaves_;
  std::map<int, std::set<RunId>> runs_;  ///< by site
  std::set<int> recorded_;
  std::map<UserId, Generation> newest_;
  std::set<UserId> gone_;
  std::map<std::pair<RunId, User>, Seq> marks_;
  std::set<std::pair<CarrierId, Slot>> aired_;
  std::size_t successes_ = 0;
};

}  // namespace ranpool::fuzz
