#include "server/storage/releaser.h"

namespace ranpool::server {
namespace {

// A release is of no use before the site's mark, which is up to a slot and two fibre trips behind.
constexpr Nanos kBatchTime = kSlotTime;
// Long enough for a block that waits behind two retransmissions of an earlier one.
constexpr Nanos kFirstRepeat = millis(12);
constexpr Nanos kLaterRepeats = millis(40);
constexpr Nanos kUpperSilence = millis(5);
// So that an upper node knows since when an idle server has run. Oftener at first, since they may start
// together.
constexpr Nanos kGreetEvery = millis(50);
// 2 Gbit/s: a backlog must not flood the upper nodes, or crowd out the present slot.
constexpr std::int64_t kRepeatBytesPerSlot = 120'000;

}  // namespace

Releaser::Releaser(protocol::Context& context)
    : context_(context), allowance_(kRepeatBytesPerSlot / context.settings.shards) {
  for (int index = 0; index < context.settings.uppers; ++index) uppers_.emplace_back(context, index);
}

Releaser::Upper& Releaser::upper_of(const HeldBlock& block) {
  return uppers_[context_.settings.upper_of_site(block.attempt.site)];
}

void Releaser::track(HeldBlock& block) {
  block.release_due = context_.now + kFirstRepeat;
  upper_of(block).recent.push_back(block);
}

void Releaser::release(const HeldBlock& block) {
  upper_of(block).outbox.add_with(
      protocol::Release{block.id, block.partner, block.attempt.slot, block.snr, block.was_acked},
      block.bytes.bytes());
  if (block.acked_with)
    upper_of(block).outbox.add(protocol::Paired{block.id, block.acked_with, block.acked_in});
}

void Releaser::hurry(HeldBlock& block) {
  block.release_hook.unlink();
  upper_of(block).wanted.push_back(block);
}

bool Releaser::on_datagram(const node::Datagram& datagram) {
  Upper& upper = uppers_[datagram.envelope.from.index()];
  if (datagram.envelope.life < upper.life) return false;
  if (std::exchange(upper.life, datagram.envelope.life) != upper.life) {
    upper.forgotten.splice(upper.forgotten.end(), upper.old);
    upper.forgotten.splice(upper.forgotten.end(), upper.recent);
  }
  upper.heard = context_.now;
  return true;
}

bool Releaser::is_silent(const Upper& upper) const { return context_.now > upper.heard + kUpperSilence; }

bool Releaser::hears_upper_of(UserId user) const {
  const protocol::Settings& settings = context_.settings;
  return !is_silent(uppers_[settings.upper_of_site(settings.site_of_user(user))]);
}

void Releaser::repeat(Upper& upper) {
  const Nanos now = context_.now;
  // A silent upper node gets one block now and then, which it answers when it is back.
  const bool silent = is_silent(upper);
  if (silent && now < upper.repeated + kUpperSilence) return;
  for (Queue* queue : {&upper.wanted, &upper.forgotten, &upper.recent, &upper.old}) {
    const bool at_once = queue == &upper.wanted || queue == &upper.forgotten;
    while (allowance_.has_room() && !queue->empty() && (at_once || queue->front().release_due <= now)) {
      HeldBlock& block = queue->front();
      queue->pop_front();
      release(block);
      allowance_.spend_on_block(block.bytes.size());
      block.release_due = now + kLaterRepeats;
      upper.old.push_back(block);
      upper.repeated = now;
      if (silent) return;
    }
  }
}

void Releaser::release_wanted() {
  for (Upper& upper : uppers_) {
    for (HeldBlock& block : upper.wanted) release(block);
    upper.old.splice(upper.old.end(), upper.wanted);
    upper.outbox.flush();
  }
}

Nanos Releaser::on_time(bool has_spare_time) {
  if (context_.now < due_) return due_;
  allowance_.refill(context_.now, has_spare_time);
  ++first_upper_;
  for (std::size_t index = 0; index < uppers_.size(); ++index) {
    Upper& upper = uppers_[(first_upper_ + index) % uppers_.size()];
    repeat(upper);
    if (context_.now >= upper.greeted + upper.greet_gap) {
      upper.outbox.add(protocol::Hello{true});
      upper.greeted = context_.now;
      upper.greet_gap = std::min(2 * upper.greet_gap, kGreetEvery);
    }
    upper.outbox.flush();
  }
  due_ = context_.now + kBatchTime;
  return due_;
}

}  // namespace ranpool::server
