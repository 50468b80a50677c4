#pragma once

#include <gmock/gmock.h>

#include "protocol/block_check.h"
#include "protocol/inquiry_messages.h"
#include "support/stage.h"

namespace ranpool::upper {

using node::Counter;
using Phase = protocol::PairNotice::Phase;
using Seqs = std::vector<Seq>;

inline constexpr NodeId kUpper = NodeId::upper(1);
// Sites 1 and 3 are this node's, with users 8 to 15 and 24 to 31.
inline constexpr NodeId kSite = NodeId::site(1);
inline constexpr UserId kUser = 9;
inline constexpr RunId kFirstRun = 100;

inline protocol::Settings two_uppers() {
  protocol::Settings settings = fake::small_pool();
  settings.sites = 4;
  settings.uppers = 2;
  return settings;
}

/// Another intact block with that number.
inline fake::Block rival_of(UserId user, Seq seq) {
  fake::Block block = fake::block_of(user, seq);
  block[0] ^= 1;
  protocol::write_block_check(user, seq, block);
  return block;
}

/// A real upper node, whose servers and sites the test plays. Both sites are in their first run.
class PlayedPool : public testing::Test {
 protected:
  struct Server {
    Life life = 1;
    bool is_up = true;
    std::vector<protocol::Held> census = {};
    std::vector<protocol::CopyId> freed = {};  ///< as it answers an AskFreed
  };

  PlayedPool() {
    restart_upper();
    for (const NodeId site : {NodeId::site(3), kSite}) begin(kFirstRun, Phase::kFresh, site);
    origin = {kFirstRun};
    pass(millis(10));
  }

  void restart_upper() {
    stage.start(kUpper);
    ++upper_boot;
    told_ = stage.log.size();
    for (int slot = 0; slot < slot_at(millis(2)); ++slot) {
      stage.run_for(kSlotTime);
      tell_freed();
    }
    pass(millis(2));
  }
  /// Puts the application's storage back. With no run recorded since, the store cannot tell.
  void restore(const decltype(fake::Application::ledgers)& backup) {
    stage.application.ledgers = backup;
    // An empty one has to be refused first.
    if (backup.empty()) restart_upper();
    for (auto& [site, turn] : stage.turns) turn.adopt(kUpper.index(), 1);
    restart_upper();
  }
  void accept() {
    for (auto& [site, turn] : stage.turns) turn.accept();
    pass(millis(20));
  }

  /// The site's next run, or its present one to a new life of the upper node.
  void begin(RunId id, Phase phase = Phase::kServing, NodeId site = kSite) {
    if (phase != Phase::kServing && site == kSite && id != run) warrant_ += 2;
    run = id;
    stage.play({site}, kUpper, [&](auto& outbox) {
      outbox.add(protocol::RunContext{run});
      outbox.add(protocol::RunStart{upper_boot});
      outbox.add(protocol::PairNotice{++slot_, pair, phase, {}, 0, site == kSite ? warrant_ : 0});
    });
  }
  /// Meanwhile the servers that are up greet it and answer its census, and a site that `reports` closes each
  /// roll.
  void pass(Nanos span) {
    for (const Nanos end = stage.now() + span; stage.now() < end; stage.run_for(kSlotTime)) {
      for (int server = 0; server < std::ssize(servers); ++server) say(server, protocol::Hello{true});
      tell_freed();
      for (; answered_ < stage.log.size(); ++answered_) answer(fake::Packet(stage.log[answered_]));
      if (reports && run != 0)
        say(protocol::PairNotice{++slot_, pair, Phase::kServing, {upper_boot, roll_, roll_}, 0, warrant_});
    }
  }
  void say(int server, const auto& entry) {
    if (servers[server].is_up) stage.say({NodeId::server(server), servers[server].life}, kUpper, entry);
  }
  void say(const auto& entry, NodeId site = kSite) { stage.say({site}, kUpper, run, entry); }

  void release(protocol::CopyId id, const fake::Block& bytes, int server = 0, int other = 1) {
    stage.play({NodeId::server(server), servers[server].life}, kUpper, [&](auto& outbox) {
      outbox.add_with(protocol::Relay{id, origin, NodeId::server(other)}, bytes);
    });
  }
  void release(Seq seq, int server = 0, int other = 1) { release_of(run, seq, server, other); }
  void release_of(RunId id, Seq seq, int server = 0, int other = 1) {
    release({id, kUser, seq}, fake::block_of(kUser, seq), server, other);
  }
  void mark(Seq seq, UserId user = kUser) {
    say(protocol::Mark{{user, seq}}, NodeId::site(stage.settings.site_of_user(user)));
  }
  /// The mark of a user that attached in the first run.
  static protocol::Splice kept(Seq mark, Seq next = 0) { return {{kUser, mark}, kFirstRun, next}; }

  Seqs delivered(UserId of_user = kUser) {
    Seqs seqs;
    for (const auto& [user, seq, bytes] : stage.application.delivered) {
      EXPECT_EQ(bytes, fake::block_of(user, seq));
      if (user == of_user) seqs.push_back(seq);
    }
    return seqs;
  }
  Seqs confirmed_to(int server, std::optional<RunId> of_run = std::nullopt) {
    stage.run_for(millis(1));
    Seqs seqs;
    for (const auto& confirm : stage.sent<protocol::Confirm>(kUpper, NodeId::server(server))) {
      if (of_run.value_or(confirm.block.run) == confirm.block.run) seqs.push_back(confirm.block.seq);
    }
    return seqs;
  }
  std::vector<fake::Application::End> ends() const {
    std::vector<fake::Application::End> own = stage.application.ends;
    std::erase_if(own, [](const auto& end) { return end.user != kUser; });
    return own;
  }
  std::int64_t counter(Counter which) { return stage.counter(kUpper, which); }

  fake::Stage stage{two_uppers()};
  std::array<Server, 3> servers;
  protocol::Pair pair{NodeId::server(0), NodeId::server(1)};
  Boot upper_boot = 0;
  RunId run = 0;
  protocol::Origin origin;  ///< of the copies that are released
  bool reports = true;
  std::vector<protocol::BlockId> freed_samples;  ///< as the site answers an AskFreed, if it `reports`

 private:
  void tell_freed() {
    for (; told_ < stage.log.size(); ++told_) tell_freed(fake::Packet(stage.log[told_]));
  }
  void tell_freed(const fake::Packet& packet) {
    const NodeId to = packet.envelope.to;
    const auto places = static_cast<std::uint32_t>(stage.settings.users_per_site());
    for (const auto& asked : packet.entries<protocol::AskFreed>()) {
      if (to.kind() == NodeKind::kSite) {
        tell_freed_samples(to, asked);
        continue;
      }
      const Server& server = servers.at(to.index());
      if (!server.is_up) continue;
      const auto freed = std::span(server.freed).first(asked.site == kSite.index() ? server.freed.size() : 0);
      const auto length = static_cast<std::uint16_t>(freed.size() * wire_size<protocol::CopyId>());
      stage.play({to, server.life}, kUpper, [&](auto& outbox) {
        WireWriter out = outbox.add(protocol::FreedCopies{asked, places, length}, length);
        for (const protocol::CopyId& copy : freed) out.put(copy);
      });
    }
  }
  void tell_freed_samples(NodeId site, const protocol::AskFreed& asked) {
    if (site == kSite && !reports) return;
    const auto ends = std::span(freed_samples).first(site == kSite ? freed_samples.size() : 0);
    const protocol::FreedSamples freed{
        .asked = asked,
        .run = site == kSite ? run : kFirstRun,
        .warrant = site == kSite ? warrant_ : 0,
        .has_users = true,
        .next = static_cast<std::uint32_t>(stage.settings.users_per_site()),
        .length = static_cast<std::uint16_t>(ends.size() * wire_size<protocol::BlockId>())};
    stage.play({site}, kUpper, [&](auto& outbox) {
      WireWriter out = outbox.add(freed, freed.length);
      for (const protocol::BlockId& end : ends) out.put(end);
    });
  }
  void answer(const fake::Packet& packet) {
    const NodeId to = packet.envelope.to;
    for (const auto& roll : packet.entries<protocol::Roll>()) roll_ = to == kSite ? roll.number : roll_;
    const auto places = static_cast<std::uint32_t>(stage.settings.users_per_site());
    for (const auto& census : packet.entries<protocol::Census>()) {
      const Server& server = servers.at(to.index());
      if (!server.is_up) continue;
      const auto held =
          std::span(server.census).first(census.site == kSite.index() ? server.census.size() : 0);
      const auto length = static_cast<std::uint16_t>(held.size() * wire_size<protocol::Held>());
      stage.play({to, server.life}, kUpper, [&](auto& outbox) {
        WireWriter out = outbox.add(
            protocol::Holding{.site = census.site, .round = census.round, .next = places, .length = length},
            length);
        for (const protocol::Held& one : held) out.put(one);
      });
    }
  }

  Slot slot_ = 0;
  std::uint32_t roll_ = 0;
  protocol::Warrant::Number warrant_ = 0;
  std::size_t answered_ = 0;
  std::size_t told_ = 0;
};

}  // namespace ranpool::upper
