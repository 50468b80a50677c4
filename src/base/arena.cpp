#include "base/arena.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <mutex>
#include <set>
#include <system_error>

#include "base/prefetch.h"

namespace ranpool {
namespace {

// Each figure has one writer, and is atomic only for `usage`.
constexpr auto kRelaxed = std::memory_order_relaxed;

struct AllArenas {
  std::mutex mutex;
  std::set<const Arena*> arenas;
};
AllArenas& all_arenas() {
  static AllArenas all;
  return all;
}

struct SizeClass {
  std::size_t index;
  std::size_t grains;
};

// 1, 2, 3, 4, 6, 8, 12, ... grains: at most a third of a block is waste.
SizeClass class_of(std::size_t grains) {
  if (grains <= 1) return {1, 1};
  if (grains <= 4) return {grains, grains};
  const std::size_t shift = std::bit_width(grains - 1) - 2;
  const std::size_t steps = ((grains - 1) >> shift) + 1;
  return {2 * shift + steps, steps << shift};
}

std::size_t largest_class_in(std::size_t grains) { return class_of(grains + 1).index - 1; }

// Ample for what a few slots allocate and free, so that they seldom join or split a run.
constexpr std::size_t kMostRecentBytes = std::size_t{4} << 20;
constexpr std::size_t kRecentShare = 64;
// What one size keeps serves no other, so the sizes' separate peaks add up. Large blocks are most of that,
// and are few enough to be joined and split.
constexpr std::size_t kLargeBytes = 1024;
constexpr std::size_t kMostRecentLargeBytes = std::size_t{64} << 10;

constexpr std::size_t edge_bytes(std::size_t grains) { return grains / 8 + 1; }

}  // namespace

// Free memory is poisoned, and holds the lists.
#define RANPOOL_READS_FREE_MEMORY __attribute__((no_sanitize("address")))

Arena::Arena(std::size_t capacity, std::size_t prefault)
    : capacity_(capacity / kGrain),
      most_recent_(std::min(capacity / kRecentShare, kMostRecentBytes) / kGrain) {
  void* region = mmap(nullptr, capacity_ * kGrain + edge_bytes(capacity_), PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (region == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "reserving memory");
  region_ = static_cast<std::uint8_t*>(region);
  edges_ = region_ + capacity_ * kGrain;
  {
    const std::scoped_lock lock(all_arenas().mutex);
    all_arenas().arenas.insert(this);
  }
  prefault = std::min(prefault, capacity_ * kGrain);
  if (prefault == 0) return;
  // Huge pages only where they are touched now: clearing one later would stall a slot for 100 us.
  madvise(region_, prefault, MADV_HUGEPAGE);
  std::memset(region_, 0, prefault);
  std::memset(edges_, 0, edge_bytes(prefault / kGrain));
}

Arena::Usage Arena::usage() {
  Usage usage;
  const std::scoped_lock lock(all_arenas().mutex);
  for (const Arena* arena : all_arenas().arenas) {
    usage.allocated += arena->allocated_.load(kRelaxed) * kGrain;
    usage.touched += arena->touched_.load(kRelaxed) * kGrain;
  }
  return usage;
}

Arena::~Arena() {
  {
    const std::scoped_lock lock(all_arenas().mutex);
    all_arenas().arenas.erase(this);
  }
  ASAN_UNPOISON_MEMORY_REGION(region_, touched_ * kGrain);
  munmap(region_, capacity_ * kGrain + edge_bytes(capacity_));
}

RANPOOL_READS_FREE_MEMORY void* Arena::allocate(std::size_t size) {
  if (size > capacity_ * kGrain) return nullptr;
  const auto [index, grains] = class_of((size + kGrain - 1) / kGrain);
  Recent& recent = recent_[index];
  void* memory = recent.newest;
  if (memory != nullptr) {
    recent = {recent.newest->next, recent.grains - grains};
    if (recent.newest != nullptr) prefetch_to_write(recent.newest, size <= kLargeBytes ? size : 1);
  } else {
    memory = carve(index, grains);
    // The one step that is not constant in time, and it is taken only in place of a failure.
    if (memory == nullptr && give_back_recent()) memory = carve(index, grains);
    if (memory == nullptr) return nullptr;
  }
  allocated_.store(allocated_.load(kRelaxed) + grains, kRelaxed);
  // What the size class adds is nobody's, so that the sanitizer sees an overrun into it.
  ASAN_POISON_MEMORY_REGION(memory, grains * kGrain);
  ASAN_UNPOISON_MEMORY_REGION(memory, size);
  return memory;
}

RANPOOL_READS_FREE_MEMORY void Arena::release(void* memory, std::size_t size) {
  const auto [index, grains] = class_of((size + kGrain - 1) / kGrain);
  ASAN_POISON_MEMORY_REGION(memory, grains * kGrain);
  allocated_.store(allocated_.load(kRelaxed) - grains, kRelaxed);
  Recent& recent = recent_[index];
  if (recent.grains > most_recent_ || (size > kLargeBytes && recent.grains * kGrain > kMostRecentLargeBytes))
    return give_back(memory, grains);
  static_cast<Free*>(memory)->next = recent.newest;
  recent = {static_cast<Free*>(memory), recent.grains + grains};
}

RANPOOL_READS_FREE_MEMORY void* Arena::carve(std::size_t size_class, std::size_t grains) {
  const std::uint64_t fitting = classes_with_runs_ >> size_class;
  if (fitting == 0) {
    if (grains > capacity_ - used_) return nullptr;
    touched_.store(std::max(touched_.load(kRelaxed), used_ + grains), kRelaxed);
    return run_at(std::exchange(used_, used_ + grains));
  }
  Run* run = runs_[size_class + std::countr_zero(fitting)];
  const std::size_t rest = run->grains - grains;
  unlink(grain_of(run), run->grains);
  if (rest > 0) link(grain_of(run) + grains, rest);
  return run;
}

RANPOOL_READS_FREE_MEMORY void Arena::give_back(const void* memory, std::size_t grains) {
  std::size_t first = grain_of(memory);
  std::size_t end = first + grains;
  if (first > 0 && is_edge(first - 1)) {
    const std::size_t before = run_at(first - 1)->grains;
    first -= before;
    unlink(first, before);
  }
  if (end == used_) {
    used_ = first;
    return;
  }
  if (is_edge(end)) {
    const std::size_t after = run_at(end)->grains;
    unlink(end, after);
    end += after;
  }
  link(first, end - first);
}

RANPOOL_READS_FREE_MEMORY bool Arena::give_back_recent() {
  bool any = false;
  for (std::size_t index = 1, grains = 1; index < kClasses; ++index, grains = class_of(grains + 1).grains) {
    for (const Free* next = std::exchange(recent_[index], {}).newest; next != nullptr; any = true) {
      const Free* memory = next;
      next = memory->next;
      give_back(memory, grains);
    }
  }
  return any;
}

RANPOOL_READS_FREE_MEMORY void Arena::link(std::size_t first, std::size_t grains) {
  const std::size_t index = largest_class_in(grains);
  Run* run = run_at(first);
  run->grains = run_at(first + grains - 1)->grains = grains;
  run->previous = nullptr;
  run->next = std::exchange(runs_[index], run);
  if (run->next != nullptr) run->next->previous = run;
  classes_with_runs_ |= std::uint64_t{1} << index;
  flip_edges(first, grains);
}

RANPOOL_READS_FREE_MEMORY void Arena::unlink(std::size_t first, std::size_t grains) {
  const std::size_t index = largest_class_in(grains);
  const Run* run = run_at(first);
  (run->previous != nullptr ? run->previous->next : runs_[index]) = run->next;
  if (run->next != nullptr) run->next->previous = run->previous;
  if (runs_[index] == nullptr) classes_with_runs_ &= ~(std::uint64_t{1} << index);
  flip_edges(first, grains);
}

void Arena::flip_edges(std::size_t first, std::size_t grains) {
  edges_[first / 8] ^= 1U << first % 8;
  if (const std::size_t last = first + grains - 1; last != first) edges_[last / 8] ^= 1U << last % 8;
}

std::size_t Arena::footprint_of_buffer(std::size_t size) {
  return class_of((Buffer::footprint(size) + kGrain - 1) / kGrain).grains * kGrain;
}

Buffer Arena::buffer(std::size_t size) {
  void* memory = allocate(Buffer::footprint(size));
  return memory == nullptr ? Buffer() : Buffer(new (memory) Buffer::Header{this, size, 1});
}

Buffer Arena::copy_of(Bytes bytes) {
  Buffer copy = buffer(bytes.size());
  if (copy) copy_bytes(bytes, copy.data());
  return copy;
}

}  // namespace ranpool
