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
  if (unsaved_.size() == kMostUnsaved) unsaved_.erase(unsaved_.begin());
  unsaved_[++number_] = std::move(drawn);
}

void RollCall::follow_drains() {
  if (std::exchange(followed_, boots_.changes()) == boots_.changes() && !awaits_return_) return;
  awaits_return_ = false;
  std::vector<BootTag> roll = ledger_.roll();
  for (int server = 0; server < boots_.servers(); ++server) {
    BootTag& boot = roll[server];
    if (boot != 0 && boot == boots_.forebear_of(server)) boot = boots_.of(server);
    if (boots_.is_idle(server)) {
      if (boot != 0 && boot == boots_.drained_in(server)) boot = boots_.as_drained(server);
    } else if (boot >= kDrained) {
      const BootTag returned = boots_.returned_in(server);
      if (returned != 0) boot = returned;
      awaits_return_ |= returned == 0;
    } else if (boot == 0) {
      // Another's drain may hand it blocks.
      boot = boots_.of(server);
    }
  }
  ledger_.set_roll(roll);
}

void RollCall::on_run(bool is_clean) {
  unsaved_.clear();
  draw();
  if (is_clean) ledger_.set_roll(unsaved_.extract(number_).mapped());
}

void RollCall::on_echo(const protocol::RollEcho& echo, bool are_earlier_settled,
                       protocol::RunOutbox& outbox) {
  const bool is_ours = echo.upper == ledger_.reader();
  if (const auto closed = unsaved_.find(echo.closed);
      is_ours && are_earlier_settled && closed != unsaved_.end()) {
    std::vector<BootTag> roll = std::move(closed->second);
    roll.resize(ledger_.roll().size());
    // A later roll may have a server that this one had not.
    for (std::size_t server = 0; server < roll.size() && echo.closed != number_; ++server) {
      if (roll[server] == 0) roll[server] = ledger_.roll()[server];
    }
    ledger_.set_roll(roll);
    unsaved_.erase(unsaved_.begin(), std::next(closed));
  }
  if (!calls_.is_synced(saved_by_)) return;
  if (!is_ours || echo.held != number_) {
    outbox.add_with(protocol::Roll{number_}, members_);
    outbox.flush();
  }
  if (changes_ != boots_.changes()) draw();
}

}  // namespace ranpool::upper
