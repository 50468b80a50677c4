#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include "history/syncer.h"
#include "live/system.h"
#include "node/disk.h"

namespace ranpool::live {

/// A folder as a server's disk. A thread of its own carries out the orders, and looks for lost files.
class FileDisk final : public node::Disk {
 public:
  struct Options {
    std::filesystem::path folder;
    std::int64_t epoch = 0;
    std::vector<int> cpus = {};  ///< for the thread; empty means any
    /// Called on the thread between a write and its sync, to make a disk slow or, by throwing, to fail.
    std::function<void()> before_sync = {};
    bool is_written = true;  ///< if not, no folder is made, and files are only read and removed
    bool may_have_more = false;
    /// Asked before a file or the folder is made. While it says no, writes fail.
    std::function<bool()> is_mounted = {};
    /// Called on the thread after each look that finds all files, with the monotonic time at which it began.
    std::function<void(WallNanos)> on_whole = {};
    /// On a full disk, an order's file takes the room of the one that it removes. It then has that one's
    /// bytes until it is written, so its reader must not go by its number.
    bool reuses_files = false;
    /// The same on any disk, if the order begins its file. Its writer must mark where its own bytes end.
    bool recycles_files = false;
    /// Called on the thread when an order fails, unless the last one failed with the same error.
    std::function<void(const std::system_error&)> on_failure = {};
  };

  /// Freeing a whole file's pages takes milliseconds, of a CPU that this thread may share with one that
  /// polls.
  static constexpr std::size_t kFreedAtOnce = std::size_t{256} << 10;

  /// Makes the folder if need be. A full or failing disk only makes orders fail. Throws InputError.
  explicit FileDisk(Options options);
  ~FileDisk() override;

  /// Once the node has stopped. `wait` then soon returns if an order lacks only its sync, which is as a
  /// crash.
  void note_stop() { patience_.note_stop(); }
  /// Leaves a disk that still syncs to a thread of its own. It has done with the order's bytes by then.
  struct Closer {
    void operator()(FileDisk* disk) const;
  };

  /// With those above it, so that they outlast a power cut. Throws std::system_error.
  static void make_folder(const std::filesystem::path& folder);
  /// Whether any process has a disk in this folder now.
  static bool is_in_use(const std::filesystem::path& folder);
  /// The files in a folder that need not exist. Throws std::system_error.
  static std::map<FileNumber, std::size_t> files_in(const std::filesystem::path& folder);
  static std::filesystem::path path_of(const std::filesystem::path& folder, FileNumber file);

  std::int64_t epoch() const override { return options_.epoch; }
  std::map<FileNumber, std::size_t> files() override;
  std::optional<Contents> read(FileNumber file) override;
  bool may_have_more() const override { return options_.may_have_more; }
  void wait() override;
  void start(const Order& order) override;
  State state() override { return state_; }
  FileNumber intact_from() const override { return intact_from_; }
  std::uint64_t losses() const override { return losses_; }

 private:
  /// Its device and inode.
  using Identity = std::pair<std::uint64_t, std::uint64_t>;
  struct Known {
    std::optional<Identity> identity;
    std::size_t size = 0;  ///< at least
    bool is_lost = false;
  };
  struct Removed {
    Descriptor file;
    std::size_t size;
  };

  std::optional<Identity> identity_of(FileNumber file) const;
  void work();
  void note_lost(FileNumber file) { intact_from_ = std::max(intact_from(), file + 1); }
  /// Returns whether there is any to look for.
  bool look_for_files();
  bool is_left_syncing() const { return patience_.is_over() && is_syncing_; }
  bool is_mounted() const { return !options_.is_mounted || options_.is_mounted(); }
  void claim_folder();
  void carry_out(const Order& order);
  /// Returns whether it has renamed the one to the other.
  bool reuse(const Order& order);
  void remove(FileNumber file);
  void free_a_little();
  /// Returns whether it had to be made.
  bool prepare_file(const Order& order);

  Options options_;
  Descriptor claim_;
  /// Those that it has read or made. Any other may be a last copy, on a disk that has come since.
  std::map<FileNumber, Known> known_;
  std::mutex known_lock_;
  std::atomic<bool> has_unread_ = false;  ///< so no other disk can come to have all that this one has
  WallNanos next_look_ = 0;
  std::deque<Removed> removed_;  ///< which have no name, and still take room
  bool is_folder_synced_ = false;
  std::atomic<FileNumber> intact_from_ = 0;
  std::atomic<std::uint64_t> losses_ = 0;
  Order order_;
  std::error_code last_error_;
  std::atomic<State> state_ = State::kDone;
  std::atomic<bool> is_syncing_ = false;
  history::SyncPatience patience_;
  std::atomic<bool> stop_ = false;
  Bell bell_;
  std::thread thread_;
};

}  // namespace ranpool::live
