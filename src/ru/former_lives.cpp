#include "ru/former_lives.h"

#include <bit>

#include "protocol/site_room.h"

namespace ranpool::ru {
namespace {

// Its successor may be a spare holder, which never speaks to the site.
constexpr Nanos kHeardFor = millis(20);

}  // namespace

bool FormerLives::on_rolled(Boot upper, const protocol::RolledLives& rolled, Bytes lives) {
  const std::size_t count = lives.size() / sizeof(Life);
  const std::size_t first = rolled.page * protocol::kLivesInAPage;
  if (lives.size() % sizeof(Life) != 0 || std::cmp_greater(first + count, context_.settings.most_servers()))
    return false;
  if (std::exchange(upper_, upper) != upper || rolled.number > number_) {
    number_ = rolled.number;
    pages_ = 0;
  }
  if (rolled.number != number_) return true;
  static_assert(protocol::Settings::kMaxServers / protocol::kLivesInAPage < 8 * sizeof pages_);
  pages_ |= 1U << rolled.page;
  rolled_.resize(std::max(rolled_.size(), first + count));
  WireReader reader(lives);
  for (Life& known : std::span(rolled_).subspan(first, count)) {
    Life life = 0;
    reader.get(life);
    if (life != 0) known = life;
  }
  return true;
}

bool FormerLives::has_lives_of(Boot upper, const protocol::Roll& roll) const {
  return roll.pages <= (upper == upper_ && roll.number == number_ ? std::countr_one(pages_) : 0);
}

void FormerLives::on_heard(const node::Envelope& server) {
  const int index = server.from.index();
  if (index >= std::ssize(heard_)) heard_.resize(context_.settings.servers);
  heard_[index] = {server.life, context_.steady(context_.now)};
}

bool FormerLives::is_heard(NodeId server) const {
  const std::size_t index = server.index();
  return index < std::min(rolled_.size(), heard_.size()) && heard_[index].life < rolled_[index] &&
         context_.steady(context_.now) < heard_[index].at + kHeardFor;
}

}  // namespace ranpool::ru
