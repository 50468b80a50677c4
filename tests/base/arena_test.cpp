#include "base/arena.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"
#include "base/slot_ring.h"

namespace ranpool {
namespace {

TEST(Arena, LiveBuffersAreAlignedAndNeverOverlap) {
  Arena arena(4 << 20, 0);
  Random random(1);
  std::vector<Buffer> buffers(200);
  for (int step = 0; step < 5000; ++step) {
    const auto index = static_cast<std::uint8_t>(random() % buffers.size());
    Buffer& buffer = buffers[index];
    if (buffer) {
      ASSERT_EQ(std::ranges::count(buffer.bytes(), index), std::ssize(buffer));
    }
    const std::size_t size = random() % (std::size_t{1} << random() % 17);
    buffer = arena.buffer(size);
    ASSERT_EQ(buffer.size(), size);
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % 64, 0);
    std::ranges::fill(buffer.bytes(), index);
  }
}

TEST(Arena, WastesAtMostAThirdAndReusesWhatWasFreed) {
  constexpr std::size_t kCapacity = 1 << 20;
  for (const std::size_t size : {200, 257, 1025, 3000, 4097, 6145, 33'000}) {
    Arena arena(kCapacity, 0);
    std::vector<void*> all;
    while (void* memory = arena.allocate(size)) all.push_back(memory);
    EXPECT_GE((all.size() + 1) * size, kCapacity * 2 / 3) << size;
    EXPECT_LE(all.size() * size, kCapacity) << size;
    arena.release(all[1], size);
    EXPECT_EQ(arena.allocate(size), all[1]);
    EXPECT_EQ(arena.allocate(size), nullptr);
  }
}

// As outages of the upper layers do, each with blocks of another size, and a few that are held through all.
TEST(Arena, MemoryThatOneSizeFreedServesAnyOther) {
  constexpr std::size_t kCapacity = 16 << 20;
  Arena arena(kCapacity, 0);
  Random random(2);
  std::vector<Buffer> survivors;
  for (const std::size_t size : {50, 33'000, 700, 9000, 100, 60'000, 2000}) {
    std::vector<Buffer> held;
    while (Buffer buffer = arena.buffer(size)) held.push_back(std::move(buffer));
    EXPECT_GE(held.size() * Arena::footprint_of_buffer(size), kCapacity * 9 / 10) << size;
    std::ranges::shuffle(held, random);
    survivors.insert(survivors.end(), held.begin(), held.begin() + 3);
  }
  survivors.clear();
  EXPECT_NE(arena.allocate(kCapacity), nullptr);
}

TEST(Arena, ThePeaksOfLargeSizesDoNotAddUp) {
  constexpr std::size_t kPeak = 2 << 20;
  const std::size_t before = Arena::usage().touched;
  Arena arena(std::size_t{384} << 20, 0);
  for (const std::size_t size : {1500, 2500, 5000, 9000, 20'000, 40'000}) {
    std::vector<Buffer> held(kPeak / Arena::footprint_of_buffer(size));
    for (Buffer& buffer : held) buffer = arena.buffer(size);
  }
  EXPECT_LE(Arena::usage().touched - before, kPeak * 3 / 2);
}

TEST(Arena, GivesNothingRatherThanFailWhenFull) {
  Arena arena(4096, 4096);
  EXPECT_FALSE(arena.buffer(4096));
  EXPECT_FALSE(arena.copy_of(std::vector<std::uint8_t>(5000)));
  EXPECT_TRUE(ArenaArray<int>(arena, 2000).empty());
  EXPECT_EQ(arena.allocate(std::size_t{1} << 60), nullptr);
  EXPECT_TRUE(arena.buffer(100));
}

TEST(Arena, AnEmptyAllocationIsStillItsOwn) {
  Arena arena(4096, 0);
  const void* empty = arena.allocate(0);
  EXPECT_NE(empty, arena.allocate(8));
}

TEST(Arena, ABufferLivesUntilItsLastOwnerLetsGo) {
  Arena arena(4096, 0);
  Buffer first = arena.buffer(2500);
  Buffer second = first;
  first = {};
  EXPECT_FALSE(arena.buffer(2500));
  first = std::move(second);
  EXPECT_FALSE(arena.buffer(2500));
  first = {};
  EXPECT_TRUE(arena.buffer(2500));
}

TEST(Arena, ArraysAndObjectsDestroyWhatTheyHold) {
  Arena arena(4096, 0);
  ArenaArray<Buffer> array(arena, 3);
  array[2] = arena.buffer(2500);
  EXPECT_FALSE(arena.buffer(2500));
  array = {};
  Arena::Ptr<Buffer> object = arena.make<Buffer>(arena.buffer(2500));
  EXPECT_TRUE(*object);
  object.reset();
  EXPECT_TRUE(arena.buffer(2500));
}

TEST(SlotRing, GivesEachSlotOfAWindowItsOwnPlaceAcrossZero) {
  SlotRing<Slot> ring(5);
  for (Slot slot = -2; slot < 3; ++slot) ring[slot] = slot;
  for (Slot slot = -2; slot < 3; ++slot) EXPECT_EQ(ring[slot], slot);
}

TEST(SlotTimer, VisitsEachSlotOnceAndSkipsToThePresentAfterAStall) {
  SlotTimer timer(micros(100), 2);
  std::vector<Slot> visited;
  const auto advance = [&](Nanos now) {
    return timer.advance(now, [&](Slot slot) { visited.push_back(slot); });
  };
  EXPECT_EQ(advance(micros(99)), micros(100));
  EXPECT_FALSE(timer.passed(0));
  EXPECT_EQ(advance(micros(100)), micros(600));
  advance(micros(599));
  advance(slot_end(100));
  EXPECT_EQ(visited, (std::vector<Slot>{-2, -1, 0, 99, 100}));
  EXPECT_TRUE(timer.passed(50));
}

}  // namespace
}  // namespace ranpool
