#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>

#include "durable/frames.h"
#include "durable/reading.h"

namespace ranpool::durable {

/// One claimant's log in a folder, which may be shared between hosts. All calls block.
///
/// A claimant makes `N.claim`, with a higher number than any there, before it reads the latest log. It writes
/// only to `N.log`, and looks for a higher number after each sync. So whatever it calls synced, the next one
/// reads, and no lock is held that a paused process could keep. `N.claim` gets a byte once all earlier logs
/// are gone, so one that is there later has come from a backup.
///
/// Until its first `restart`, a claimant's log is a sequel: it names the earlier log that it has read, its
/// base, and how much of that counts. The base is kept meanwhile.
///
/// Shared storage may keep a file locked for minutes after its writer's host has died. So a log there has a
/// twin, `N.twin`, which is written only while the log is synced. Either has all that was called synced.
class Log {
 public:
  /// Makes it if need be. Throws InputError.
  static void prepare(const std::filesystem::path& folder);
  static bool exists(const std::filesystem::path& folder);

  /// Claims the folder.
  explicit Log(std::filesystem::path folder, bool has_twin = false);

  /// Visits the bodies that earlier claimants have left, and makes just those the start of its own log. The
  /// last one's last batch may come so late that only some readers find it. Returns false if there is no log.
  /// Throws InputError, with the file's name, if they are damaged, if `visit` throws Unreadable, or if a
  /// backup has been unpacked beside them.
  bool inherit(const std::function<void(Bytes body)>& visit);
  struct Unreadable : std::exception {};

  /// These return once it is synced, and throw ReplacedError if the claim is void. The first puts a new log,
  /// of these frames, in the place of all others.
  void restart(Batch& batch);
  void append(Batch& batch);
  /// Throws ReplacedError if the claim is void.
  void check_claim() const;
  /// The same, but it looks only once in a lease, and so is cheap enough for each record.
  void check_lease() const;
  /// Returns once each earlier claimant's `check_lease` would throw, unless its storage is much the slower.
  void outwait_leases() const;
  /// Since the last restart.
  std::uint64_t appended() const { return end_ - first_end_; }

 private:
  static constexpr std::chrono::milliseconds kLease{5};

  /// A sequel's first frame.
  struct Base {
    std::uint64_t claim = 0;  ///< 0 for none
    std::uint64_t bytes = 0;
    std::uint64_t digest = 0;  ///< of those
  };
  struct Found : Content {
    std::uint64_t claim = 0;
  };

  std::optional<Found> read_latest() const;
  std::vector<std::uint8_t> read_base(const Base& base) const;
  void refuse_backup_beside(std::uint64_t latest, std::uint64_t base) const;
  history::File replace(std::string_view kind, const FileHead& head, Bytes frames) const;
  void begin(Batch& batch, std::uint64_t base);
  std::filesystem::path path_of(std::uint64_t claim, std::string_view kind) const;
  std::chrono::nanoseconds lease() const;
  void seal();
  void remove_earlier();

  std::filesystem::path folder_;
  bool has_twin_;
  std::uint64_t claim_ = 0;
  std::chrono::nanoseconds claimed_at_{};
  mutable std::chrono::nanoseconds lease_end_{};
  mutable std::array<std::chrono::nanoseconds, 4> last_checks_{};  ///< how long they took
  std::uint64_t base_ = 0;
  bool is_alone_ = false;  ///< it has removed all earlier logs but that one
  std::optional<history::File> file_;
  std::optional<history::File> twin_;
  std::uint64_t salt_ = 0;
  std::uint64_t first_end_ = 0;
  std::uint64_t end_ = 0;
  std::uint64_t seal_at_ = 0;  ///< of the last
};

}  // namespace ranpool::durable
