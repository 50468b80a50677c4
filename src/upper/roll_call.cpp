#include "upper/roll_call.h"

namespace ranpool::upper {

void RollCall::draw() {
  constexpr std::size_t kMostUnsaved = 8;
  std::vector<BootTag> saved = ledger_.roll();
  std::vector<BootTag> drawn(saved.size());
  const auto before = std::exchange(members_, std::vector<std::uint8_t>((boots_.servers() + 7) / 8));
  for (int server = 0; server < boots_.servers(); ++server) {
    if (boots_.is_idle(server)) continue;
    drawn[server] = boots_.of(server) != 0 ? boots_.of(server) : saved[server];
    if (saved[server] == 0) saved[server] = drawn[server];
    if (drawn[server] != 0) members_[server / 8] |= 1 << server % 8;
  }
  ledger_.set_roll(saved);
  // Only a server that is new to the site has to be saved first.
  if (!std::ranges::equal(members_, before, [](auto now, auto then) { return (now & ~then) == 0; }))
    saved_by_ = calls_.last();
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
  if (!is_fenced) fenced_.clear();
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
      if (is_fenced && boot == boots_.as_drained(server)) fenced_.insert(server);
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
  return std::ranges::any_of(ledger_.roll(), [](BootTag boot) { return boot >= kDrained; });
}

void RollCall::on_run(bool is_clean) {
  unsaved_.clear();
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
  if (is_held_back_ || !calls_.is_synced(saved_by_)) return has_closed;
  if (!is_ours || echo.held != number_) {
    outbox.add_with(protocol::RolledLives{number_}, lives_);
    outbox.add_with(protocol::Roll{number_}, members_);
    outbox.flush();
  }
  if (changes_ != boots_.changes()) draw();
  return has_closed;
}

}  // namespace ranpool::upper
