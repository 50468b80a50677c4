#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "api/durable_application.h"
#include "durable/frames.h"

namespace ranpool::durable {

class Log;

/// Each frame of a log but the first: this, and the block's bytes.
struct Call {
  static constexpr std::uint8_t kNote = 0xFF;

  upper::Entry entry;
  Seq seq = 0;
  Seq next = 0;  ///< of a note: the least number of the next record
  Slot slot = 0;
  RunId run = 0;
  RunId origin = 0;
  UserId user = 0;
  float snr_db = 0;
  std::uint8_t kind = kNote;
  std::uint8_t in_doubt = 0;
  std::uint8_t may_repeat = 0;
  std::uint8_t is_settled = 0;
  std::uint32_t unused = 0;
};
static_assert(sizeof(Call) == 120, "the format has no padding");

/// One claim of one log, and what passes between its thread and the pool's.
class LogWriter {
 public:
  /// While a folder has this file, its log may be begun again, and no run starts on it.
  static constexpr const char* kImportingFile = "importing";

  /// Throws InputError if the folder has a log.
  static void begin_log(const std::filesystem::path& folder, std::span<const upper::Entry> entries,
                        Bytes checkpoint);

  /// It `is_shared` if another host may take over from this one.
  LogWriter(std::filesystem::path folder, bool is_shared, std::size_t checkpoint_bytes,
            std::chrono::nanoseconds sync_interval = {})
      : folder_(std::move(folder)),
        is_shared_(is_shared),
        checkpoint_bytes_(checkpoint_bytes),
        sync_interval_(sync_interval) {}

  /// The log's thread. It waits for `claim`, and returns after `finish`, `abandon` or a failure. It asks
  /// for the receiver only after `resume`.
  void run(const std::function<Receiver&()>& receiver);

  // For the pool's thread.
  void claim();
  void add(const Call& call, Bytes block);
  /// These three throw what the log's thread has. The first also throws InputError if the log has served only
  /// other sites than those that it is `claimed_for`.
  std::optional<std::vector<upper::Entry>> ledger(int site, const std::set<int>& claimed_for);
  bool resume();
  std::size_t unsynced();
  /// The thread is to sync what `unsynced` has passed it, and make a checkpoint.
  void finish();
  /// It is to stop as in a crash.
  void abandon();

 private:
  class Open;

  void serve(Log& log, const std::function<Receiver&()>& receiver);

  const std::filesystem::path folder_;
  const bool is_shared_;
  const std::size_t checkpoint_bytes_;
  const std::chrono::nanoseconds sync_interval_;
  // The pool's thread has these three to itself.
  Batch of_slot_;
  std::uint64_t calls_ = 0;
  bool has_records_ = false;

  std::mutex mutex_;  ///< for the rest. It is never held across a system call that could wait for a disk
  std::condition_variable wake_;
  bool is_claimed_ = false;
  bool is_finishing_ = false;
  std::atomic<bool> is_abandoned_ = false;  ///< it is also read without the lock
  bool may_resume_ = false;
  bool has_resumed_ = false;
  std::optional<std::map<int, std::vector<upper::Entry>>> found_;
  std::set<int> served_sites_;  ///< of `found_`
  Batch waiting_;
  std::uint64_t synced_calls_ = 0;
  std::exception_ptr failure_;
};

}  // namespace ranpool::durable
