#pragma once

#include <mutex>
#include <vector>

#include "base/spin_lock.h"
#include "history/stream_recorder.h"

namespace ranpool::history {

/// Lets several threads write one node's history. Each gathers a turn's events, and adds them in one go.
class PartRecorder final : public StreamRecorder {
 public:
  struct Whole {
    StreamRecorder* recorder = nullptr;
    SpinLock lock{};
    Nanos last_act = kLongAgo;
  };

  explicit PartRecorder(Whole& whole) : whole_(whole) {
    bytes_.reserve(kMostBytes + kMostBytes / 2);
    sizes_.reserve(kMostBytes / 8);
  }

  std::uint64_t count() const override { return whole_.recorder->count(); }
  void set_last_act(Nanos time) override { act_ = time; }
  void commit() override {
    if (sizes_.empty() && act_ == kLongAgo) return;
    const std::scoped_lock lock(whole_.lock);
    // Parts commit a little out of order, but a larger step back is the clock's.
    if (act_ != kLongAgo && (act_ > whole_.last_act || act_ < whole_.last_act - millis(1000)))
      whole_.recorder->set_last_act(whole_.last_act = act_);
    for (std::size_t at = 0; const std::size_t size : sizes_) {
      whole_.recorder->append(Bytes(bytes_).subspan(at, size));
      at += size;
    }
    act_ = kLongAgo;
    bytes_.clear();
    sizes_.clear();
  }

 private:
  static constexpr std::size_t kMostBytes = 4096;

  void append(Bytes record) override {
    bytes_.insert(bytes_.end(), record.begin(), record.end());
    sizes_.push_back(record.size());
    if (bytes_.size() >= kMostBytes) commit();
  }

  Whole& whole_;
  Nanos act_ = kLongAgo;
  std::vector<std::uint8_t> bytes_;
  std::vector<std::size_t> sizes_;
};

}  // namespace ranpool::history
