#include "ru/former_lives.h"

namespace ranpool::ru {
namespace {

// Its successor may be a spare holder, which never speaks to the site.
constexpr Nanos kHeardFor = millis(20);

}  // namespace

bool FormerLives::on_rolled(Boot upper, const protocol::RolledLives& rolled, Bytes lives) {
  const std::size_t count = lives.size() / sizeof(Life);
  if (lives.size() % sizeof(Life) != 0 || std::cmp_greater(count, context_.settings.most_servers()))
    return false;
  if (std::exchange(upper_, upper) == upper && rolled.number <= number_) return true;
  number_ = rolled.number;
  rolled_.resize(std::max(rolled_.size(), count));
  WireReader reader(lives);
  for (Life& known : std::span(rolled_).first(count)) {
    Life life = 0;
    reader.get(life);
    if (life != 0) known = life;
  }
  return true;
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
