#include "server/storage/freed_copies.h"

#include "protocol/inquiry_messages.h"
#include "protocol/outbox.h"
#include "protocol/subject.h"

namespace ranpool::server {
namespace {

using protocol::AskFreed;
using protocol::CopyId;
using protocol::FreedCopies;

bool answer(protocol::Context& context, const HeldBlocks& blocks, const AskFreed& asked,
            protocol::Outbox& outbox) {
  const auto places = static_cast<std::uint32_t>(context.settings.users_per_site());
  if (asked.site >= context.settings.sites) return context.may_be_behind();
  if (context.settings.shard_of_site(asked.site) != context.shard || asked.first >= places) return false;
  FreedCopies freed{asked, blocks.has_served(asked.site) ? asked.first : places};
  std::vector<CopyId> copies;
  for (; freed.next < places && copies.size() < FreedCopies::kEnough; ++freed.next) {
    blocks.for_each_freed(
        asked.site * places + freed.next, [&](const CopyId& copy) { copies.push_back(copy); }, asked.writer);
  }
  freed.length = static_cast<std::uint16_t>(copies.size() * wire_size<CopyId>());
  WireWriter out = outbox.add(freed, freed.length);
  for (const CopyId& copy : copies) out.put(copy);
  return true;
}

}  // namespace

bool tell_freed_copies(protocol::Context& context, const HeldBlocks& blocks, const node::Datagram& datagram) {
  if (datagram.envelope.from.kind() != NodeKind::kUpper ||
      protocol::first_type_of(datagram) != AskFreed::kType || !context.is_of_this_pool(datagram.envelope))
    return false;
  if (!context.key_scope.covers(context, datagram)) return true;
  protocol::Outbox outbox(context, datagram.envelope.from);
  const bool is_good = fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type != AskFreed::kType) return type == protocol::Hello::kType;
    return protocol::for_each_entry<AskFreed>(
        payload, [&](const AskFreed& asked) { return answer(context, blocks, asked, outbox); });
  });
  if (!is_good) context.count(node::Counter::bad_messages);
  outbox.flush();
  return true;
}

}  // namespace ranpool::server
