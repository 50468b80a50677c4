#include "ru/site_roll.h"

namespace ranpool::ru {

SiteRoll::SiteRoll(protocol::Context& context, const Mac& mac, KeptMemory& memory, const KeptSamples& kept,
                   const Run& run)
    : context_(context),
      memory_(memory),
      kept_(kept),
      run_(run),
      first_user_(context.self.index() * context.settings.users_per_site()),
      members_(memory.roll().begin(), memory.roll().end()),
      unsafe_(context.settings.users_per_site()),
      owed_(unsafe_) {
  for (UserId user = first_user_; user - first_user_ < unsafe_.size(); ++user) {
    Seq& end = unsafe_[user - first_user_];
    end = count_of(mac.mark(user)) > 0 ? mac.mark(user) : 0;
    for (Seq seq = mac.mark(user); seq < mac.next_seq(user); ++seq)
      end = mac.is_acked(user, seq) ? seq + 1 : end;
  }
}

bool SiteRoll::on_roll(Boot upper, const protocol::Roll& roll, Bytes members) {
  // The upper node may have another version of the configuration.
  const protocol::Settings& settings = context_.settings;
  if (std::ssize(members) < (settings.as_founded().servers + 7) / 8 ||
      std::ssize(members) > (settings.most_servers() + 7) / 8)
    return false;
  if (echo_.upper == upper && roll.number <= echo_.held) return true;
  if (!former_lives_.has_lives_of(upper, roll)) return true;
  if (echo_.upper != upper) {
    echo_ = {upper};
    closing_ = 0;
  }
  echo_.held = roll.number;
  members_.assign(members.begin(), members.end());
  if (run_.is_serving()) save();
  return true;
}

void SiteRoll::on_ack(const protocol::BlockId& block, Slot slot) {
  const UserId place = block.user - first_user_;
  unsafe_[place] = std::max(unsafe_[place], block.seq + 1);
  if (slot <= closing_sent_) owed_[place] = std::max(owed_[place], block.seq + 1);
}

void SiteRoll::on_safe(const protocol::BlockId& safe) {
  for (Seq* end : {&unsafe_[safe.user - first_user_], &owed_[safe.user - first_user_]})
    *end = *end > safe.seq ? *end : 0;
}

const protocol::RollEcho& SiteRoll::echo() {
  if (!is_own()) return echo_;
  if (echo_.closed == closing_ && closing_ != echo_.held) {
    closing_ = echo_.held;
    closing_sent_ = last_sent_;
    owed_ = unsafe_;
  }
  if (echo_.closed != closing_ && context_.now > context_.settings.deadline_of(closing_sent_) &&
      !kept_.has_strays() && std::ranges::count(owed_, 0) == std::ssize(owed_))
    echo_.closed = closing_;
  return echo_;
}

}  // namespace ranpool::ru
