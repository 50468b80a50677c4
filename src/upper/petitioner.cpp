#include "upper/petitioner.h"

#include "protocol/petition_messages.h"

namespace ranpool::upper {
namespace {
// In wall time, as the store's work is.
constexpr Nanos kPatience = millis(100);
}  // namespace

void Petitioner::tick() {
  const node::Petitions& petitions = context_.host.known_map().petitions();
  if (const std::uint64_t changes = petitions.changes(); std::exchange(changes_, changes) != changes) {
    text_ = petitions.own();
    due_ = kLongAgo;
  }
  const Nanos now = context_.steady(context_.now);
  if (text_.empty() || now < due_) return;
  // The last one may be dead, or cut off from the store.
  if (due_ != kLongAgo) ++server_;
  due_ = now + static_cast<Nanos>(kPatience / context_.settings.time_scale);
  protocol::Outbox outbox(context_, next_server_in_the_pool());
  outbox.add_with(protocol::Petition{}, {reinterpret_cast<const std::uint8_t*>(text_.data()), text_.size()});
  outbox.flush();
}

NodeId Petitioner::next_server_in_the_pool() {
  const node::Members members = context_.host.known_map().members();
  const int servers = context_.settings.servers;
  for (int left = servers; left > 0 && members.of(NodeId::server(server_ % servers)).is_out; --left)
    ++server_;
  return NodeId::server(server_ %= servers);
}

}  // namespace ranpool::upper
