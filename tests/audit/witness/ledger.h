#pragma once

#include <ranpool/api/pool.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace witness {

using Bytes = std::span<const std::uint8_t>;

/// One call of the pool's. Each carries the pool's own entry, so that is saved with its data or not at all.
struct Entry {
  enum class Kind : std::uint16_t { kBlock, kRecovered, kGap, kGivenUp, kEnd, kUnsettledEnd, kNote };
  std::uint64_t checksum = 0;  ///< of the rest, and of the bytes that follow
  std::uint64_t seq = 0;
  std::uint64_t next = 0;
  std::int64_t now = 0;
  std::uint32_t place = 0;
  std::uint32_t bytes = 0;
  Kind kind = Kind::kBlock;
  std::uint16_t differs = 0;  ///< from what the device sent
  std::uint16_t in_doubt = 0;
  std::uint16_t may_repeat = 0;
  ranpool::upper::Entry pools;
};

/// Visits the entries up to the first that a crash tore, and returns their length.
std::size_t read_ledger(const std::string& path, const std::function<void(const Entry&, Bytes)>& visit);

/// An append-only file, which a thread of its own writes and syncs in batches.
class Ledger {
 public:
  /// Runs on that thread.
  using Compare = std::function<bool(const Entry&, Bytes)>;

  /// Keeps the file's first `length` bytes.
  Ledger(const std::string& path, std::size_t length, std::chrono::milliseconds interval, Compare differs);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;
  ~Ledger();

  void append(Entry entry, Bytes block = {});
  std::size_t unsynced() const { return appended_ - synced_; }

 private:
  void write_batches(const std::stop_token& stop);
  std::size_t seal(std::span<std::uint8_t> batch) const;
  bool save(Bytes batch);

  int file_;
  std::size_t length_;
  std::chrono::milliseconds interval_;
  Compare differs_;
  std::mutex mutex_;
  std::vector<std::uint8_t> waiting_;
  std::size_t appended_ = 0;
  std::atomic<std::size_t> synced_ = 0;
  std::jthread writer_;
};

}  // namespace witness
