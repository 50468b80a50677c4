#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/bytes.h"

namespace ranpool {

class Arena;

/// Counted ownership of 64-byte aligned bytes in an Arena, followed by at least 64 readable ones. Only the
/// arena's own thread of control may copy or destroy one.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer& other) : header_(other.header_) {
    if (header_ != nullptr) ++header_->owners;
  }
  Buffer(Buffer&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(header_, other.header_);
    return *this;
  }
  ~Buffer();

  /// One in memory that is not an arena's, such as a NIC's. It takes the first kHeaderBytes of `memory`,
  /// which is 64-byte aligned, and leaves the last 64 unused. `release(memory, context)` is called when the
  /// last copy goes.
  using Release = void (*)(void* memory, void* context);
  static constexpr std::size_t kHeaderBytes = 64;
  static Buffer over(void* memory, std::size_t bytes, Release release, void* context) {
    return Buffer(new (memory) Header{nullptr, bytes - footprint(0), 1, release, context});
  }

  explicit operator bool() const { return header_ != nullptr; }
  std::uint8_t* data() const { return reinterpret_cast<std::uint8_t*>(header_ + 1); }
  std::size_t size() const { return header_->size; }
  MutableBytes bytes() const { return {data(), size()}; }
  bool is_shared() const { return header_->owners > 1; }

 private:
  friend class Arena;
  struct alignas(64) Header {
    Arena* arena;
    std::size_t size;
    int owners;
    Release release = nullptr;
    void* context = nullptr;
  };
  static_assert(sizeof(Header) == kHeaderBytes);
  static constexpr std::size_t footprint(std::size_t size) { return sizeof(Header) + size + 64; }
  explicit Buffer(Header* header) : header_(header) {}

  Header* header_ = nullptr;
};

/// Some bytes of a Buffer, which they keep alive.
struct Slice {
  explicit operator bool() const { return static_cast<bool>(memory); }

  Bytes bytes;
  Buffer memory;
};

/// A fixed region that stands in for the heap on the slot path: constant time, no lock, no system call, and
/// a null result when it is full. Freed memory is reused newest first, while it is still in cache. Each size
/// keeps only a little of it: the rest is joined to its free neighbours, as in TLSF, and serves any size.
class Arena {
 public:
  template <typename T>
  struct Deleter {
    Arena* arena = nullptr;
    void operator()(T* object) const { arena->destroy(object); }
  };
  template <typename T>
  using Ptr = std::unique_ptr<T, Deleter<T>>;

  /// Reserves address space for `capacity` bytes, and touches the first `prefault` of them.
  Arena(std::size_t capacity, std::size_t prefault);
  ~Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  struct Usage {
    std::size_t allocated = 0;
    std::size_t touched = 0;  ///< the most that was ever in use, which stays resident
  };
  /// Of all arenas in the process, in bytes. Any thread may ask.
  static Usage usage();

  /// What one such buffer takes of the capacity.
  static std::size_t footprint_of_buffer(std::size_t size);
  Buffer buffer(std::size_t size);
  Buffer copy_of(Bytes bytes);

  template <typename T, typename... Args>
  T* create(Args&&... args) {
    static_assert(alignof(T) <= kGrain);
    void* memory = allocate(sizeof(T));
    return memory == nullptr ? nullptr : new (memory) T(std::forward<Args>(args)...);
  }
  template <typename T>
  void destroy(T* object) {
    object->~T();
    release(object, sizeof(T));
  }
  template <typename T, typename... Args>
  Ptr<T> make(Args&&... args) {
    return Ptr<T>(create<T>(std::forward<Args>(args)...), Deleter<T>{this});
  }

  void* allocate(std::size_t size);
  void release(void* memory, std::size_t size);

 private:
  static constexpr std::size_t kGrain = 64;
  static constexpr std::size_t kClasses = 64;
  struct Free {
    Free* next;
  };
  struct Recent {
    Free* newest = nullptr;
    std::size_t grains = 0;
  };
  /// The first grain of a run of free ones. The last repeats `grains`.
  struct Run {
    std::size_t grains;
    Run* next;
    Run* previous;
  };

  void* carve(std::size_t size_class, std::size_t grains);
  void give_back(const void* memory, std::size_t grains);
  bool give_back_recent();
  void link(std::size_t first, std::size_t grains);
  void unlink(std::size_t first, std::size_t grains);
  Run* run_at(std::size_t grain) const { return reinterpret_cast<Run*>(region_ + grain * kGrain); }
  std::size_t grain_of(const void* memory) const {
    return static_cast<std::size_t>(static_cast<const std::uint8_t*>(memory) - region_) / kGrain;
  }
  bool is_edge(std::size_t grain) const { return (edges_[grain / 8] >> grain % 8 & 1) != 0; }
  void flip_edges(std::size_t first, std::size_t grains);

  std::size_t capacity_;  ///< in grains, as are the next four
  std::size_t most_recent_;
  std::size_t used_ = 0;  ///< no run ends here
  std::atomic<std::size_t> touched_ = 0;
  std::atomic<std::size_t> allocated_ = 0;
  std::uint8_t* region_;
  std::uint8_t* edges_;  ///< a bit for each grain: whether it is the first or last of a run
  std::array<Recent, kClasses> recent_{};
  std::array<Run*, kClasses> runs_{};  ///< by the largest class that fits in them
  std::uint64_t classes_with_runs_ = 0;
};

inline Buffer::~Buffer() {
  if (header_ == nullptr || --header_->owners > 0) return;
  if (header_->arena == nullptr) {
    header_->release(header_, header_->context);
  } else {
    header_->arena->release(header_, footprint(header_->size));
  }
}

/// A run of default-constructed objects in an Arena. Empty if there was no room.
template <typename T>
class ArenaArray {
 public:
  ArenaArray() = default;
  ArenaArray(Arena& arena, std::size_t count) : arena_(&arena) {
    void* memory = count == 0 ? nullptr : arena.allocate(count * sizeof(T));
    if (memory == nullptr) return;
    items_ = {static_cast<T*>(memory), count};
    std::uninitialized_default_construct(items_.begin(), items_.end());
  }
  ArenaArray(ArenaArray&& other) noexcept : arena_(other.arena_), items_(std::exchange(other.items_, {})) {}
  ArenaArray& operator=(ArenaArray&& other) noexcept {
    std::swap(arena_, other.arena_);
    std::swap(items_, other.items_);
    return *this;
  }
  ~ArenaArray() {
    if (items_.empty()) return;
    std::destroy(items_.begin(), items_.end());
    arena_->release(items_.data(), items_.size_bytes());
  }

  std::size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }
  T& operator[](std::size_t index) const { return items_[index]; }
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  std::span<T> span() const { return items_; }

 private:
  Arena* arena_ = nullptr;
  std::span<T> items_;
};

}  // namespace ranpool
