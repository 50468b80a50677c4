#include "ru/freed_samples.h"

#include "protocol/inquiry_messages.h"
#include "protocol/outbox.h"
#include "protocol/site_room.h"
#include "protocol/subject.h"

namespace ranpool::ru {
namespace {

using protocol::AskFreed;
using protocol::BlockId;
using protocol::FreedSamples;

// Only a Safe frees a block below the mark, so the kept memory shows this after a crash too.
Seq end_of_freed(const Mac& mac, KeptSamples& kept, UserId user) {
  const Seq mark = mac.mark(user);
  const KeptSamples::Block* oldest = kept.first_from({user, first_seq(generation_of(mark))});
  return oldest == nullptr ? mark : std::min(mark, oldest->id.seq);
}

}  // namespace

bool tell_freed_samples(protocol::Context& context, const Mac& mac, KeptSamples& kept, const Run& run,
                        const node::Datagram& datagram) {
  if (datagram.envelope.from.kind() != NodeKind::kUpper ||
      protocol::first_type_of(datagram) != AskFreed::kType || !context.is_of_this_pool(datagram.envelope))
    return false;
  const auto places = static_cast<std::uint32_t>(context.settings.users_per_site());
  protocol::Outbox outbox(context, datagram.envelope.from);
  const auto answer = [&](const AskFreed& asked) {
    if (asked.site != context.self.index() || asked.first >= places) return false;
    const bool has_users = run.phase() != Run::Phase::kFresh && !run.is_replaced();
    FreedSamples freed{asked,
                       run.id(),
                       run.warrant(),
                       has_users,
                       context.host.memory_age() != nullptr,
                       has_users ? asked.first : places,
                       run.unserved()};
    std::vector<BlockId> ends;
    for (; freed.next < places && ends.size() < protocol::kItemsAfter<FreedSamples, BlockId>; ++freed.next) {
      const UserId user = asked.site * places + freed.next;
      if (const Seq end = end_of_freed(mac, kept, user); end != 0) ends.push_back({user, end});
    }
    freed.length = static_cast<std::uint16_t>(ends.size() * wire_size<BlockId>());
    WireWriter out = outbox.add(freed, freed.length);
    for (const BlockId& end : ends) out.put(end);
    return true;
  };
  if (!fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
        return type == AskFreed::kType && protocol::for_each_entry<AskFreed>(payload, answer);
      }))
    context.count(node::Counter::bad_messages);
  outbox.flush();
  return true;
}

}  // namespace ranpool::ru
