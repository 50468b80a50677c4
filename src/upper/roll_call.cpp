#include "upper/roll_call.h"

#include "protocol/site_room.h"

namespace ranpool::upper {
namespace {

constexpr Slot kAbsentSite = slot_at(millis(100));

bool has(const std::vector<bool>& servers, int server) {
  return server < std::ssize(servers) && servers[server];
}

/// As in protocol::Roll.
std::vector<std::uint8_t> as_bits(const std::vector<bool>& servers) {
  std::vector<std::uint8_t> bits((servers.size() + 7) / 8);
  for (std::size_t server = 0; server < servers.size(); ++server) {
    if (servers[server]) bits[server / 8] |= 1 << server % 8;
  }
  return bits;
}

void send_roll(std::uint32_t number, const std::vector<bool>& members, Bytes lives,
               protocol::RunOutbox& outbox) {
  constexpr std::size_t kPageBytes = protocol::kLivesInAPage * sizeof(Life);
  static_assert((protocol::Settings::kMaxServers + 7) / 8 <= protocol::kRoomAfter<protocol::Roll>);
  std::uint8_t pages = 0;
  for (std::size_t at = 0; at < lives.size(); at += kPageBytes)
    outbox.add_with(protocol::RolledLives{number, pages++},
                    lives.subspan(at, std::min(kPageBytes, lives.size() - at)));
  outbox.add_with(protocol::Roll{number, pages}, as_bits(members));
  outbox.flush();
}

}  // namespace

bool RollCall::has_left(int server) const {
  const auto asked = asked_.find(server);
  return asked != asked_.end() && asked->second.is_leaving && asked->second.boot == boots_.of(server);
}

bool RollCall::may_use(int server) const {
  return !held_ || !held_->is_of_all_runs || has(held_->in_any, server);
}

void RollCall::on_question(int server, const protocol::RollQuestion& question) {
  const bool had_left = has_left(server);
  protocol::RollQuestion& last = asked_[server];
  if (question.boot != last.boot || question.round > last.round) last = question;
  if (has_left(server) != had_left) changes_ = UINT64_MAX;
}

protocol::RollAnswer::Word RollCall::answer(int server, bool is_leaving, Slot silence) const {
  using enum protocol::RollAnswer::Word;
  if (held_ &&
      (is_leaving ? !has(held_->in_any, server) : has(held_->in_all, server) && !boots_.is_idle(server)))
    return kYes;
  // A node that has just taken the site over may not send it a roll yet, but the site knows its own.
  return silence >= kAbsentSite || (!held_ && !is_leaving) ? kUnheard : kNotYet;
}

void RollCall::lift_fences() {
  if (!was_fenced_) std::erase_if(fenced_, [&](int server) { return may_use(server); });
}

void RollCall::draw() {
  constexpr std::size_t kMostUnsaved = 8;
  std::vector<BootTag> saved = ledger_.roll();
  std::vector<BootTag> drawn(saved.size());
  const auto before = std::exchange(drawn_, std::vector<bool>(boots_.servers()));
  members_ = drawn_;
  bool has_gained = false;
  for (int server = 0; server < boots_.servers(); ++server) {
    if (boots_.is_idle(server)) continue;
    drawn[server] = boots_.of(server) != 0 ? boots_.of(server) : saved[server];
    if (saved[server] == 0) saved[server] = drawn[server];
    drawn_[server] = drawn[server] != 0;
    members_[server] = drawn_[server] && !has_left(server);
    has_gained |= drawn_[server] && !has(before, server);
  }
  ledger_.set_roll(saved);
  // Only a server that is new to the site has to be saved first.
  if (has_gained) saved_by_ = calls_.last();
  if (held_) {
    held_->in_any.resize(members_.size());
    held_->in_all.resize(members_.size());
    for (std::size_t server = 0; server < members_.size(); ++server) {
      held_->in_any[server] = held_->in_any[server] || members_[server];
      held_->in_all[server] = held_->in_all[server] && members_[server];
    }
  }
  lift_fences();
  changes_ = boots_.changes();
  lives_.resize(drawn.size() * sizeof(Life));
  WireWriter writer(lives_.data());
  for (int server = 0; server < std::ssize(drawn); ++server)
    writer.put(drawn[server] != 0 ? context_.incarnations.life_of(NodeId::server(server)) : Life{0});
  if (unsaved_.size() == kMostUnsaved) unsaved_.erase(unsaved_.begin());
  unsaved_[++number_] = std::move(drawn);
}

void RollCall::save_without_former_boots(std::vector<BootTag> roll) {
  std::vector<int> struck;
  for (int server = 0; server < boots_.servers(); ++server) {
    BootTag& rolled = roll[server];
    // One that has drained holds nothing more, and `follow_drains` has yet to find it here.
    if (rolled <= kUnknownBoot || rolled >= kDrained || rolled == boots_.drain_of(server).boot ||
        boots_.of(server) == 0 || boots_.of(server) == rolled || boots_.is_idle(server))
      continue;
    rolled = kUnknownBoot;
    struck.push_back(server);
  }
  ledger_.set_roll(roll);
  struck_by_.resize(boots_.servers());
  for (const int server : struck) struck_by_[server] = calls_.last();
}

void RollCall::strike_former_boots() {
  if (std::exchange(struck_, boots_.changes()) != boots_.changes()) save_without_former_boots(ledger_.roll());
}

// A drain hands blocks to any server in service, which the roll may lack, or have in a later boot.
void RollCall::enter_heirs(std::vector<BootTag>& roll, const Boots::Drain& drain) {
  for (const auto& [server, boot] : drain.heirs) {
    BootTag& rolled = roll[server];
    const Boots::Drain& its = boots_.drain_of(server);
    const bool has_handed_on = !boots_.may_hold(server, rolled) && rolled != 0;
    if (has_handed_on ? its.boot == boot : rolled == boot) continue;
    const bool held_nothing = rolled == 0 || (rolled >= kDrained && fenced_.erase(server) > 0);
    rolled = held_nothing ? boot : kUnknownBoot;
  }
}

void RollCall::follow_drains(bool is_fenced) {
  const bool is_as_fenced = std::exchange(was_fenced_, is_fenced) == is_fenced;
  if (std::exchange(followed_, boots_.changes()) == boots_.changes() && is_as_fenced) return;
  lift_fences();
  std::vector<BootTag> roll = ledger_.roll();
  for (int server = 0; server < boots_.servers(); ++server) {
    BootTag& boot = roll[server];
    const Boots::Drain& drain = boots_.drain_of(server);
    if (boots_.is_idle(server)) {
      const bool is_rolled =
          (boot != 0 && boot == drain.boot) || (boot >= kDrained && fenced_.contains(server));
      const bool knows_heirs = drain.heirs.empty() || drain.heirs.rbegin()->server < boots_.servers();
      if (is_rolled && boot != drain.as_drained && drain.as_drained == boots_.as_drained(server) &&
          knows_heirs) {
        boot = drain.as_drained;
        enter_heirs(roll, drain);
        // An heir may have drained too.
        followed_ = UINT64_MAX;
      }
      if ((is_fenced || !may_use(server)) && boot == boots_.as_drained(server)) fenced_.insert(server);
    } else if (boot >= kDrained && !fenced_.contains(server)) {
      // The site may have used a boot that was never heard.
      boot = drain.as_drained == boot && drain.boot == boots_.of(server) ? drain.boot : kUnknownBoot;
    } else if ((boot == 0 || boot >= kDrained) && boots_.is_serving(server)) {
      boot = boots_.of(server);
      fenced_.erase(server);
    }
  }
  ledger_.set_roll(roll);
}

bool RollCall::has_drained() const {
  for (int server = 0; server < std::ssize(ledger_.roll()); ++server) {
    if (ledger_.roll()[server] >= kDrained && !fenced_.contains(server)) return true;
  }
  return false;
}

void RollCall::on_run(bool is_clean) {
  unsaved_.clear();
  held_.reset();
  draw();
  if (is_clean) ledger_.set_roll(unsaved_.extract(number_).mapped());
}

bool RollCall::on_echo(const protocol::RollEcho& echo, bool speaks_for_all, protocol::RunOutbox& outbox) {
  const bool is_ours = echo.upper == ledger_.reader();
  const auto closed = unsaved_.find(echo.closed);
  const bool has_closed = is_ours && speaks_for_all && closed != unsaved_.end();
  if (has_closed) {
    std::vector<BootTag> roll = std::move(closed->second);
    roll.resize(ledger_.roll().size());
    // A later roll may have a server that this one had not.
    for (std::size_t server = 0; server < roll.size() && echo.closed != number_; ++server) {
      if (roll[server] == 0) roll[server] = ledger_.roll()[server];
    }
    save_without_former_boots(std::move(roll));
    unsaved_.erase(unsaved_.begin(), std::next(closed));
  }
  if (is_ours && echo.held == number_ &&
      (!held_ || held_->in_any != held_->in_all || held_->is_of_all_runs != speaks_for_all)) {
    held_ = {members_, members_, speaks_for_all};
    followed_ = UINT64_MAX;
  }
  if (is_held_back_ || !calls_.is_synced(saved_by_)) return has_closed;
  if (!is_ours || echo.held != number_) send_roll(number_, members_, lives_, outbox);
  if (changes_ != boots_.changes()) draw();
  return has_closed;
}

}  // namespace ranpool::upper
