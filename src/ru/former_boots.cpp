#include "ru/former_boots.h"

#include "protocol/boot_tag.h"

namespace ranpool::ru {
namespace {

constexpr std::size_t kMostOfAServer = 8;
// Its successor may be a spare holder, which never speaks to the site.
constexpr Nanos kHeardFor = millis(20);

}  // namespace

bool FormerBoots::on_rolled(Boot upper, const protocol::RolledBoots& rolled, Bytes tags) {
  const std::size_t count = tags.size() / sizeof(std::uint32_t);
  if (tags.size() % sizeof(std::uint32_t) != 0 || std::cmp_greater(count, context_.settings.most_servers()))
    return false;
  if (std::exchange(upper_, upper) == upper && rolled.number <= number_) return true;
  number_ = rolled.number;
  servers_.resize(std::max(servers_.size(), count));
  WireReader reader(tags);
  for (Server& server : std::span(servers_).first(count)) {
    std::uint32_t tag = 0;
    reader.get(tag);
    if (tag == 0 || tag == server.rolled) continue;
    std::erase(server.former, tag);
    if (server.former.size() == kMostOfAServer) server.former.erase(server.former.begin());
    if (server.rolled != 0) server.former.push_back(server.rolled);
    server.rolled = tag;
  }
  return true;
}

void FormerBoots::on_heard(const node::Envelope& server) {
  if (server.from.index() >= std::ssize(servers_)) return;
  Server& its = servers_[server.from.index()];
  const bool is_former =
      !its.former.empty() && std::ranges::count(its.former, protocol::boot_tag(server.boot, server.life)) > 0;
  its.is_heard_until = is_former ? context_.steady(context_.now) + kHeardFor : kLongAgo;
}

}  // namespace ranpool::ru
