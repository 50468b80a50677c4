#pragma once

#include <functional>

#include "base/random.h"
#include "node/disk.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig::sim {

/// A server's disk through all of its lives. A sync takes time, and a power cut does its worst to whatever
/// was not synced.
class ModelledDisk final : public node::Disk {
 public:
  using Files = std::map<FileNumber, std::vector<std::uint8_t>>;

  /// `recycles` is as FileDisk's `recycles_files`.
  ModelledDisk(std::function<Nanos()> now, DiskFaults faults, std::uint64_t seed, bool recycles = false)
      : now_(std::move(now)), faults_(std::move(faults)), random_(seed), recycles_(recycles) {}

  void lose_power();
  const Files& snapshot() const { return files_; }
  /// After `lose_power`: the disk is swapped for an older one.
  void put_back(Files files) { files_ = std::move(files); }

  /// The next read of the file fails after this many bytes.
  void spoil(FileNumber file, std::size_t readable_bytes) { spoilt_[file] = readable_bytes; }

  std::int64_t epoch() const override { return 0; }
  std::map<FileNumber, std::size_t> files() override;
  std::optional<Contents> read(FileNumber file) override;
  void wait() override {}
  void start(const Order& order) override;
  State state() override { return now_() < ends_ ? State::kBusy : outcome_; }

 private:
  /// Of the latest order's write.
  void tear();

  std::function<Nanos()> now_;
  DiskFaults faults_;
  Random random_;
  bool recycles_;
  Files files_;
  Files removed_;  ///< since the last sync
  std::map<FileNumber, std::size_t> spoilt_;
  Order order_;
  std::vector<std::uint8_t> overwritten_;  ///< by that order
  Nanos ends_ = kLongAgo;
  State outcome_ = State::kDone;
};

}  // namespace ranpool::rig::sim
