#include "history/ring.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <thread>

#include "history/format.h"

namespace ranpool::history {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kMaxCapacity = std::size_t{1} << 30;
constexpr std::chrono::milliseconds kBetweenLooks(1);
/// Counted and not timed, so that a host that stands still uses up none.
constexpr int kMostLooks = 60'000;
constexpr auto kRelaxed = std::memory_order_relaxed;

/// The first number at or above `base` that ends in these 32 bits.
std::uint64_t widen(std::uint64_t base, std::uint64_t low_bits) {
  return base + static_cast<std::uint32_t>(low_bits - base);
}

}  // namespace

struct Ring::Shared {
  /// The low halves of the event count and of the bytes written. They share a word so that one store commits
  /// an event, and no SIGKILL can come between its being whole and its being counted.
  alignas(64) std::atomic<std::uint64_t> commit;
  std::atomic<std::uint64_t> count;  ///< in full, but one behind after a crash
  std::atomic<std::uint64_t> lost;   ///< events that did not fit, and that no file tells of yet
  std::atomic<Nanos> last_act;
  std::atomic<Life> life;
  std::atomic<Life> first_life;
  std::atomic<Life> previous_life;
  std::atomic<std::uint64_t> life_began;        ///< bytes written before the newest life
  alignas(64) std::atomic<std::uint64_t> tail;  ///< bytes that are in the file
  std::atomic<bool> lossless;
};

std::size_t Ring::bytes_for(std::size_t capacity) {
  static_assert(sizeof(Shared) <= kPageBytes);
  return kPageBytes + std::bit_ceil(std::clamp(capacity, kPageBytes, kMaxCapacity));
}

Ring::Ring(MutableBytes memory)
    : shared_(reinterpret_cast<Shared*>(memory.data())),
      data_(memory.subspan(kPageBytes, std::bit_floor(memory.size() - kPageBytes))) {}

Life Ring::life() const { return shared_->life.load(); }
bool Ring::is_behind(const Piece& piece) const {
  return std::pair(life(), widen(shared_->tail, shared_->commit)) <
         std::pair(piece.header().life, piece.seal().ring_end);
}
bool Ring::is_drained() const {
  const std::uint64_t tail = shared_->tail;
  return widen(tail, shared_->commit) == tail;
}
Nanos Ring::last_act() const { return life() == 0 ? kLongAgo : shared_->last_act.load(kRelaxed); }

void Ring::set_lossless(bool lossless) { shared_->lossless = lossless; }

RingRecorder::RingRecorder(Ring ring, Life life) : ring_(ring) {
  // Reading a page of shared memory maps it for writing too.
  const volatile std::uint8_t* data = ring_.data_.data();
  for (std::size_t at = 0; at < ring_.data_.size(); at += kPageBytes) std::ignore = +data[at];

  Ring::Shared& shared = *ring_.shared_;
  const std::uint64_t commit = shared.commit.load();
  head_ = widen(shared.tail.load(), commit);
  count_ = widen(shared.count.load(), commit >> 32);

  if (shared.first_life == 0) shared.first_life = life;
  shared.previous_life = ring_.life();
  shared.life_began = head_;
  std::array<std::uint8_t, kMaxRecordBytes> buffer;
  put(encode(Start{life, ring_.life(), ring_.last_act()}, buffer), 0);
  shared.last_act.store(kLongAgo);
  shared.life.store(life);
}

void RingRecorder::set_last_act(Nanos time) { ring_.shared_->last_act.store(time, kRelaxed); }

void RingRecorder::append(Bytes record) { put(record, 1); }

void RingRecorder::find_room(std::size_t bytes) {
  Ring::Shared& shared = *ring_.shared_;
  for (int looks = 0;; ++looks) {
    limit_ = shared.tail.load(std::memory_order_acquire) + ring_.data_.size();
    if (head_ + bytes <= limit_ || !shared.lossless) return;
    // The drain has gone, and an outside program outlives it.
    if (looks == kMostLooks) shared.lossless = false;
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

void RingRecorder::put(Bytes record, std::uint64_t events) {
  Ring::Shared& shared = *ring_.shared_;
  const MutableBytes data = ring_.data_;
  if (head_ + record.size() > limit_) find_room(record.size());
  if (head_ + record.size() > limit_) {
    shared.lost.fetch_add(1, kRelaxed);
  } else {
    const std::size_t at = head_ & (data.size() - 1);
    const std::size_t before_wrap = std::min(record.size(), data.size() - at);
    copy_bytes(record.first(before_wrap), &data[at]);
    copy_bytes(record.subspan(before_wrap), data.data());
    head_ += record.size();
  }
  count_ += events;
  shared.commit.store(count_ << 32 | static_cast<std::uint32_t>(head_), std::memory_order_release);
  shared.count.store(count_, std::memory_order_release);
}

RingDrain::RingDrain(Ring ring, const std::filesystem::path& run_dir, NodeId node, Archive::Options options)
    : ring_(ring), archive_(run_dir, node, options) {
  Ring::Shared& shared = *ring_.shared_;
  const std::optional<Piece>& found = archive_.found();
  if (!found) {
    if (shared.tail > 0) archive_.note_hole();
    return;
  }
  // The last drain may have died between its write and its note of it, or the ring may be an old copy.
  const Life life = found->header().life;
  const std::uint64_t end = found->seal().ring == shared.first_life ? found->seal().ring_end : 0;
  // The last drain discarded records, and its disk may have taken no word of that.
  if (end > 0 && shared.tail > end) archive_.note_hole();
  std::uint64_t written = std::min(end, life == ring_.life() ? head() : shared.life_began.load());
  if (life > shared.previous_life && life < ring_.life()) written = shared.life_began;
  shared.tail = std::max(shared.tail.load(), written);
}

std::uint64_t RingDrain::head() const {
  return widen(ring_.shared_->tail.load(kRelaxed), ring_.shared_->commit.load(std::memory_order_acquire));
}

Archive::Batch RingDrain::waiting() const {
  const Ring::Shared& shared = *ring_.shared_;
  // Read first, so that the file has every event from before it.
  const Nanos last_act = ring_.last_act();
  const std::uint64_t tail = shared.tail.load(kRelaxed);
  const std::uint64_t end = head();
  const std::uint64_t lost = shared.lost.load(kRelaxed);
  const Bytes data = ring_.data_;
  const Bytes rest = data.subspan(tail & (data.size() - 1));
  const Bytes records = rest.first(std::min<std::size_t>(rest.size(), end - tail));
  return {records, data.first(end - tail - records.size()), ring_.life(), last_act, lost, shared.first_life,
          end};
}

void RingDrain::free(const Archive::Batch& batch) {
  ring_.shared_->lost.fetch_sub(batch.lost, kRelaxed);
  ring_.shared_->tail.store(batch.ring_end, std::memory_order_release);
}

void RingDrain::drain() {
  const Archive::Batch batch = waiting();
  archive_.append(batch);
  free(batch);
}

RingDrain::Taken RingDrain::take() {
  Taken taken{{}, waiting()};
  taken.records.reserve(taken.batch.records.size() + taken.batch.more.size());
  for (Bytes* part : {&taken.batch.records, &taken.batch.more}) {
    taken.records.insert(taken.records.end(), part->begin(), part->end());
    *part = {};
  }
  free(taken.batch);
  return taken;
}

void RingDrain::write(const Taken& taken) {
  Archive::Batch batch = taken.batch;
  batch.records = taken.records;
  archive_.append(batch);
}

std::size_t RingDrain::discard() {
  const std::uint64_t end = head();
  const std::size_t bytes = end - ring_.shared_->tail.exchange(end, std::memory_order_acq_rel);
  if (bytes > 0) archive_.note_hole();
  return bytes;
}

}  // namespace ranpool::history
