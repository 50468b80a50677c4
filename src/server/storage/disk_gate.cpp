#include "server/storage/disk_gate.h"

namespace ranpool::server {
namespace {

constexpr std::size_t kUsualWaiting = 4096;
// By then no ACK is of use, and whoever still lacks a receipt has sent its copy again.
constexpr Nanos kLongestWait = millis(100);
// The runtime gives turns less often than this. Nothing wakes a shard when the disk is done.
constexpr Nanos kPoll = micros(10);

}  // namespace

DiskGate::DiskGate(protocol::Context& context, spool::Spool& spool, HeldBlocks& blocks, Say say)
    : context_(context),
      spool_(spool),
      blocks_(blocks),
      say_(std::move(say)),
      is_on_(context.settings.acks_after_disk()) {
  if (is_on_) waiting_.reserve(kUsualWaiting);
}

void DiskGate::pass(HeldBlock& block, const Word& word) {
  if (is_open(block) ||
      (word.kind != Word::Kind::kHold && context_.planted(protocol::PlantedBug::kAckBeforeSync)))
    return say_(block, word);
  waiting_.push_back({block.id, word, context_.now});
}

void DiskGate::on_time() {
  const Nanos now = context_.now;
  const spool::HostSpool::Progress& progress = spool_.progress();
  if (std::exchange(writes_seen_, progress.synced_writes) != progress.synced_writes ||
      now > swept_ + kLongestWait) {
    swept_ = now;
    std::erase_if(waiting_, [&](const Waiting& one) {
      HeldBlock* block = blocks_.find(one.block);
      if (block == nullptr) return true;
      if (!is_open(*block)) return one.word.kind != Word::Kind::kHold && now > one.since + kLongestWait;
      say_(*block, one.word);
      return true;
    });
  }
}

Nanos DiskGate::next_look() const {
  const bool polls = spool_.progress().is_awaited && (context_.shard == 0 || !waiting_.empty());
  return polls ? context_.now + kPoll : kNever;
}

}  // namespace ranpool::server
