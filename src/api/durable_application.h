#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>

#include "api/pool.h"
#include "upper/import.h"  // IWYU pragma: export

namespace ranpool {
namespace durable {
class Logs;
}

/// One thing that the pool has said of a user's uplink. upper::Application explains each kind.
struct Record {
  enum class Kind : std::uint8_t { kDeliver, kDeliverInDoubt, kRecovered, kGap, kGivenUp, kEnd };

  Kind kind = Kind::kDeliver;
  /// Counts the log's records from 0. A record that is replayed has the number that it had. After an
  /// `adopt`, or a restore that the pool has found, the count jumps to the host's time in nanoseconds.
  std::uint64_t number = 0;
  /// `user` and `seq` are set for every kind: a gap begins at `seq`, and an end has its user's first. Only
  /// the first three kinds have bytes.
  upper::Block block = {};
  upper::Flags flags = {};  ///< of kRecovered
  Seq next = 0;             ///< of kGap and kGivenUp: the first number after them
  bool is_settled = false;  ///< of kEnd
};

/// A program's side of a DurableApplication. The calls take turns on a thread that is not the pool's, so they
/// may block, though their log is not synced meanwhile. What they throw comes out of `Pool::run_upper`. With
/// a shared folder, a node that has other sites, or took this one from another node, only gives the site up.
///
/// No call begins before the pool has found the log to be the latest, or adopted, so a start that is refused
/// makes none. Nor does one begin once another process has restored a receiver from the same folder, unless
/// this machine was paused with all its clocks: see Receivers.
class Receiver {
 public:
  virtual ~Receiver() = default;

  /// First at each start: go back to this checkpoint, which is empty for a new log. The records since then
  /// come again. Throw if the program's own files lack what the checkpoint says that they have.
  virtual void restore(Bytes checkpoint) = 0;
  /// The next record, which is on the disk already.
  virtual void take(const Record& record) = 0;
  /// Make all that has been taken last through a power cut, and return what `restore` needs, up to 1 GiB. The
  /// log then forgets those records.
  virtual std::vector<std::uint8_t> checkpoint() = 0;
};

struct DurableOptions {
  upper::Sender* sender = nullptr;  ///< of the downlink, if there is any. It is called on the pool's thread
  std::size_t checkpoint_bytes = std::size_t{64} << 20;  ///< of the log, between checkpoints
  /// For a program that passes blocks on and cannot wait for a disk. It gets each kDeliver block at once, on
  /// the pool's thread, and maybe again after a crash. Those records then have no bytes. Blocks that are in
  /// doubt or recovered come only to the Receiver, with their bytes, so pass them on from there.
  std::function<void(const upper::Block&)> take_at_once = {};
  /// The least time from the start of one sync to that of the next. A few milliseconds save CPU time and disk
  /// writes. The pool then holds each block, and the receiver waits for it, up to that much longer.
  std::chrono::nanoseconds sync_interval{};
};

/// Makes the receiver of one site, each time that this node takes the site. It and each receiver are called
/// on that site's own thread, and the receiver is destroyed there once the site has moved on.
///
/// The last node's receiver may still be in one call while the next one is restored. If its machine was
/// paused with all its clocks, it may also begin calls for 5 ms and some round trips to the storage after the
/// pause, however late that is. It takes only records that the next one gets too, under the same numbers. So
/// fence by number: write each record's effects under its site and number, where writing them again changes
/// nothing, and let `restore` undo none of them.
using Receivers = std::function<std::unique_ptr<Receiver>(int site)>;

struct SharedOptions {
  upper::Sender* sender = nullptr;
  /// Of one site's log. A node that takes the site reads and replays up to this much first. A slow receiver
  /// gets its checkpoints sooner, so that a replay takes about a second at most.
  std::size_t checkpoint_bytes = std::size_t{1} << 20;
};

/// An upper::Application that keeps a log in a folder, so that a Receiver gets each record exactly once
/// through crashes and power cuts. It serves one `Pool::run_upper`.
///
/// That run throws ReplacedError if another process starts on the folder, or the folder is restored from a
/// backup, and InputError if the log is damaged, or a backup has been unpacked beside it.
class DurableApplication final : public upper::Application {
 public:
  /// Makes the first log of a program that kept cursors for an earlier release: all of them, and what its
  /// `restore` is to get. Throws InputError if the folder has a log, or a cursor is of no place.
  static void import(const std::filesystem::path& folder, const Network& network,
                     std::span<const upper::StoredCursor> cursors, Bytes checkpoint);
  /// The same for a folder that the upper nodes share: it makes the log of each site that has a cursor here.
  /// If one of those has a log, it makes none. One that was cut off must be repeated.
  static void import_shared(const std::filesystem::path& folder, const Network& network,
                            std::span<const upper::StoredCursor> cursors,
                            const std::function<std::vector<std::uint8_t>(int site)>& checkpoint);

  /// Makes the folder if need be, but not its parent. The receiver and the sender outlive it.
  DurableApplication(const std::filesystem::path& folder, Receiver& receiver,
                     const DurableOptions& options = {});
  /// For a folder that all upper nodes share, so that they take over each other's sites. It has a log for
  /// each site, in `site-N`. A claim or a restore of one takes only that site from the run.
  /// Throws InputError if the folder has the log of a node that shares nothing.
  DurableApplication(const std::filesystem::path& folder, Receivers receivers,
                     const SharedOptions& options = {});
  DurableApplication(const DurableApplication&) = delete;
  DurableApplication& operator=(const DurableApplication&) = delete;
  /// Without `finish`, it is as a crash.
  ~DurableApplication() override;

  /// After the run: waits until the receiver has taken everything and made a checkpoint. Throws as the run
  /// does.
  void finish();

  void claim(int site) override;
  bool shares_storage() const override { return shares_storage_; }
  bool has_lost(int site) override;
  void release(int site) override;
  std::optional<std::vector<upper::Entry>> ledger(int site) override;
  bool resume(int site) override;
  std::size_t most_entries() const override { return kEntriesAsNeeded; }
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override;
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override;
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override;
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override;
  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) override;
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override;
  void note(const upper::Entry& entry, Nanos now) override;
  std::size_t unsynced(Nanos now) override;
  std::optional<std::size_t> unsynced_of(int site) override;

  void attached(const upper::User& user) override { sender_.attached(user); }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    return sender_.downlink(carrier, slot);
  }
  void downlink_rejected(CarrierId carrier, Slot slot, std::string_view reason) override {
    sender_.downlink_rejected(carrier, slot, reason);
  }
  bool uses_special_slots() const override { return sender_.uses_special_slots(); }
  bool wants_blank_slots() const override { return sender_.wants_blank_slots(); }
  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    sender_.downlink_blank(carrier, slot, is_certain);
  }

 private:
  upper::Sender& sender_;
  std::function<void(const upper::Block&)> take_at_once_;
  bool shares_storage_ = false;
  std::unique_ptr<durable::Logs> logs_;
};

}  // namespace ranpool
