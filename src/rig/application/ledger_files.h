#pragma once

#include <compare>
#include <span>

#include "node/counters.h"
#include "node/disk.h"
#include "protocol/settings.h"
#include "upper/application.h"

namespace ranpool::rig {

/// The reference application's ledgers on a real disk. Each sync writes all entries over the older of two
/// files, so a torn write leaves the sync before it, and a full disk allows the next.
///
/// Each claimant has two files of its own, with higher numbers than any before. It makes one before it reads
/// the others', and looks for a later claimant's after each write. So whatever it calls synced, the next one
/// reads.
class LedgerFiles {
 public:
  struct Version {
    std::uint64_t claim = 0;
    std::uint64_t serial = 0;
    auto operator<=>(const Version&) const = default;
  };
  struct Saved {
    Version version;
    node::Disk::FileNumber file = 0;
    std::vector<upper::Entry> entries;
  };

  /// The latest that is whole, if any claimant has finished a write. Throws rather than start from less than
  /// was saved, and InputError if the pool has been changed in a way that its ledgers cannot follow.
  static std::optional<Saved> read(const protocol::Settings& settings, node::Disk& disk);

  /// The arguments outlive it. Its claim will be later than `known`.
  LedgerFiles(const protocol::Settings& settings, node::Disk& disk, node::Counters& counters,
              std::uint64_t known);
  LedgerFiles(const LedgerFiles&) = delete;
  LedgerFiles& operator=(const LedgerFiles&) = delete;
  ~LedgerFiles() { disk_.wait(); }

  /// These two block. False if the disk has failed to take it.
  bool claim();
  /// As `read`, once it has claimed.
  std::optional<Saved> load();
  /// Only when it is not busy. Returns the version that it will be.
  Version write(std::span<const upper::Entry> entries);
  /// Of the last write. A failure is counted, and told once. Throws ReplacedError if there is a later
  /// claimant.
  node::Disk::State state();
  /// Whether it must be written though nothing has changed. Not while a write is under way.
  bool is_lost();
  /// Takes both files for lost.
  void distrust() {
    writes_owed_ = 2;
    room_ = {};
  }

 private:
  struct alignas(node::Disk::kPageBytes) Page {
    std::array<std::uint8_t, node::Disk::kPageBytes> bytes;
  };

  void start(std::optional<node::Disk::FileNumber> remove);

  const protocol::Settings& settings_;
  node::Disk& disk_;
  node::Counters& counters_;
  Version version_;  ///< of the next write
  /// Claimants' files. The first was loaded, and stays until one of its own is whole. The others make room
  /// for that.
  std::vector<node::Disk::FileNumber> earlier_;
  std::vector<Page> pages_;
  std::array<std::size_t, 2> room_ = {};  ///< the pages that each file is known to have
  bool has_failed_ = false;
  bool writing_ = false;
  int writes_owed_ = 2;
  std::uint64_t losses_ = 0;  ///< the disk's
};

}  // namespace ranpool::rig
