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
  using BlockKey = std::pair<UserId, Seq>;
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

  void note_mark(const protocol::BlockId& block) {
    Seq& mark = marks_[{block.user, generation_of(block.seq)}];
    mark = std::max(mark, block.seq);
  }

  void receive(Bytes datagram) {
    std::optional<node::Envelope> envelope = node::read_envelope(datagram);
    if (!envelope || datagram.size() + node::kTagBytes > node::kMaxDatagramBytes) return;
    envelope->fingerprint = fingerprint_;
    const fake::Packet packet(datagram);
    if (envelope->from.kind() == NodeKind::kServer && envelope->from != self_) {
      for (const auto& copy : packet.entries<protocol::Copy>())
        elsewhere_.emplace(copy.block.user, copy.block.seq);
      for (const auto& [block] : packet.entries<protocol::Receipt>())
        elsewhere_.emplace(block.user, block.seq);
      for (const auto& receipt : packet.entries<protocol::OutlivedReceipt>())
        elsewhere_.emplace(receipt.block.user, receipt.block.seq);
    }
    for (const auto& [block] : packet.entries<protocol::Mark>()) note_mark(block);
    for (const auto& given_up : packet.entries<protocol::GivenUp>()) {
      note_mark(given_up.block);
      gone_.insert(given_up.block.user);
    }
    for (const auto& [block] : packet.entries<protocol::Leave>()) {
      note_mark(block);
      leaves_.emplace(block.user, block.seq);
    }
    for (const protocol::Join& join : packet.entries<protocol::Join>()) {
      const UserId users = stage_.settings.users_per_site();
      for (UserId user = envelope->from.index() * users;
           join.fresh && user < (envelope->from.index() + 1) * users; ++user)
        forgotten_[user] = generation_of(stage_.application.cursor(user));
    }
    for (const auto& release : packet.entries<protocol::Release>())
      held_.emplace(release.block.user, release.block.seq);
    packet.for_each(protocol::Holding::kType, [&](Bytes payload, Slot /*slot*/) {
      protocol::for_each_entry<protocol::Holding>(payload, [&](const auto& holding, Bytes entries) {
        return protocol::for_each_entry<protocol::Held>(entries, [&](const protocol::Held& held) {
          const auto user = asked_.find({holding.round, held.index});
          if (held.first != protocol::Held::kNone && user != asked_.end())
            held_.emplace(user->second, held.first);
        });
      });
    });
    for (const auto& [block, next] : packet.entries<protocol::Gone>()) gone_.insert(block.user);
    node_->on_datagram({*envelope, packet.messages(), now_}, now_);
  }

  void end_turn() {
    const std::size_t aired = stage_.cell().aired.size();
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
    packet.for_each(protocol::Census::kType, [&](Bytes payload, Slot /*slot*/) {
      protocol::for_each_entry<protocol::Census>(payload, [&](const auto& census, Bytes blocks) {
        int index = 0;
        return protocol::for_each_entry<protocol::BlockId>(blocks, [&](const protocol::BlockId& from) {
          asked_[{census.round, index++}] = from.user;
        });
      });
    });
    for (const protocol::Verdict& verdict : packet.entries<protocol::Verdict>()) {
      if (!verdict.ack) continue;
      const BlockKey block{verdict.block.user, verdict.block.seq};
      require(elsewhere_.contains(block), "acknowledged without word of a second copy");
      require(std::ranges::any_of(host_.holds,
                                  [&](auto hold) {
                                    return BlockKey{hold.user, hold.seq} == block;
                                  }),
              "acknowledged a block that it never held");
      ++successes_;
    }
  }

  void check_outcomes() {
    std::set<std::pair<Slot, UserId>> seen;
    fake::Cell& cell = stage_.cell();
    for (const auto& [block, outcome] : cell.ended) {
      const Slot slot = block.allocation.slot;
      require(seen.emplace(slot, block.allocation.user).second, "an attempt ended twice");
      require(outcome.t <= stage_.settings.deadline_of(slot), "an attempt ended after its deadline");
      const bool sent = outcome.samples_sent != kNever;
      require(outcome.end != history::End::kRefused || !sent, "a refused attempt was sent");
      if (outcome.end != history::End::kAcked) continue;
      require(sent, "an attempt was acknowledged before it was sent");
      ++successes_;
    }
    // Only the plan made after the last stall is still open.
    const Slot last = slot_at(now_) + stage_.settings.plan_lead_slots;
    cell.before_plan = nullptr;
    const std::size_t planned = cell.planned;
    const auto earlier = std::ranges::count_if(
        cell.ended, [&](const auto& ended) { return ended.block.allocation.slot != last; });
    require(earlier + cell.plan(last).size() == planned, "an attempt never ended");
  }

  /// A later user is one too if it is found on a server while the earlier one is being ended.
  bool is_orphan(UserId user, Seq seq) const {
    if (!forgotten_.contains(user)) return false;
    const auto held = held_.lower_bound({user, first_seq(generation_of(seq))});
    const bool was_held = held != held_.end() && held->first == user;
    const bool was_welcomed = marks_.contains({user, generation_of(seq)});
    return generation_of(seq) <= forgotten_.at(user) || (was_held && !was_welcomed);
  }

  /// Whether the site has said that it no longer has the user of this block.
  bool is_forgotten(UserId user, Seq seq) const {
    const auto later = marks_.upper_bound({user, generation_of(seq)});
    return is_orphan(user, seq) || (later != marks_.end() && later->first.first == user);
  }

  void check_deliveries() {
    const fake::Application& application = stage_.application;
    std::map<UserId, Seq> next;
    for (const auto& [user, seq, bytes] : application.delivered) {
      for (const fake::Application::Gap& gap : application.gaps) {
        if (gap.user == user && gap.seq == next[user] && gap.seq < seq) next[user] = gap.next;
        if (gap.user == user && gap.seq == first_seq(generation_of(seq)) && next[user] < gap.seq &&
            std::ranges::count(application.ends, protocol::BlockId{user, next[user]}) > 0) {
          next[user] = gap.next;
        }
      }
      if (std::ranges::count(application.ends, protocol::BlockId{user, next[user]}) > 0)
        next[user] = std::max(first_seq(generation_of(next[user]) + 1), first_seq(generation_of(seq)));
      require(seq == next[user]++, "delivered out of order");
      if (std::ranges::count(application.in_doubt, protocol::BlockId{user, seq}) > 0) {
        require(is_forgotten(user, seq), "in doubt while its site serves");
      } else {
        require(seq < marks_[{user, generation_of(seq)}], "delivered past the mark");
      }
      require(protocol::block_check_passes(user, seq, bytes), "delivered a damaged block");
      ++successes_;
    }
    for (const auto& [user, seq, after] : application.gaps)
      require(gone_.contains(user) || is_forgotten(user, seq), "a gap without its site's word");
    for (const auto& [user, cursor] : application.ends) {
      if (is_forgotten(user, cursor)) continue;
      const auto leave = leaves_.lower_bound({user, first_seq(generation_of(cursor))});
      require(leave != leaves_.end() && leave->first == user, "ended without its site's word");
      require(leave->second <= cursor, "ended before its last block");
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
  std::set<BlockKey> elsewhere_;
  std::set<BlockKey> leaves_;
  std::map<UserId, Generation> forgotten_;  ///< at its site's latest fresh start
  std::set<BlockKey> held_;
  std::map<std::pair<std::uint64_t, int>, UserId> asked_;  ///< by round and index
  std::set<UserId> gone_;
  std::map<std::pair<UserId, Generation>, Seq> marks_;
  std::set<std::pair<CarrierId, Slot>> aired_;
  std::size_t successes_ = 0;
};

}  // namespace ranpool::fuzz
