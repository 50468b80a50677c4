#include "ru/joiner.h"

namespace ranpool::ru {
namespace {
constexpr Slot kAskEveryTicks = 2;
}

Joiner::Joiner(protocol::Context& context, Mac& mac, KeptSamples& kept, MarkReporter& marks)
    : context_(context),
      mac_(mac),
      kept_(kept),
      marks_(marks),
      duty_(context.host.duty(context.self)),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      places_(context.settings.users_per_site()) {
  context_.counters.set(node::Counter::joining, 1);
}

void Joiner::tick() {
  if (is_joining() && ticks_++ % kAskEveryTicks == 0) ask();
}

void Joiner::ask() {
  if (duty_.is_removed() && duty_.has_left()) return;
  outbox_.add(protocol::Join{upper_, next_place_, !kept_.has_joined(), context_.is_original()});
  outbox_.flush();
}

void Joiner::on_upper(Boot boot) {
  if (std::exchange(upper_, boot) == boot || !is_joining()) return;
  // Its new life may move the places on again.
  next_place_ = 0;
  ask();
}

// The MAC's memory can only be older than the truth if it was restored from a copy.
bool Joiner::is_behind(const protocol::Place& place) {
  const UserId user = place.safe.user;
  const Seq mark = mac_.mark(user);
  // Every block that was sent and is not below the mark has its samples kept.
  const bool unknown_block = place.after > mark && count_of(place.after) > 0 &&
                             generation_of(place.after) >= generation_of(place.safe.seq) &&
                             kept_.find({user, place.after - 1}) == nullptr;
  return (place.mark > mark && count_of(place.mark) > 0) || unknown_block;
}

bool Joiner::on_welcome(const protocol::Welcome& welcome, Bytes places) {
  if (welcome.next > places_ || welcome.next <= welcome.first) return false;
  if (!is_joining() || welcome.site != context_.boot || welcome.first != next_place_ ||
      welcome.fresh == kept_.has_joined()) {
    return true;
  }
  bool behind = false;
  const bool good = protocol::for_each_entry<protocol::Place>(places, [&](const protocol::Place& place) {
    if (context_.settings.site_of_user(place.safe.user) != context_.self.index()) return false;
    behind |= !welcome.fresh && is_behind(place);
    return marks_.on_safe(place.safe);
  });
  if (!good) return false;
  next_place_ = behind ? 0 : welcome.next;
  if (behind) kept_.set_joined(false);
  if (is_joining()) {
    ask();
  } else {
    kept_.set_joined(true);
    context_.counters.set(node::Counter::joining, 0);
  }
  return true;
}

}  // namespace ranpool::ru
