#include "api/log_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <thread>
#include <utility>

#include "durable/backlog.h"
#include "durable/log.h"
#include "upper/lines.h"

namespace ranpool::durable {
namespace {

using Kind = Record::Kind;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMostCheckpointBytes = std::size_t{1} << 30;
// Of the receiver's work between a shared log's checkpoints. It is longer if those are slow.
constexpr Clock::duration kUsualReplay = std::chrono::milliseconds(250);
constexpr Clock::duration kLongestReplay = std::chrono::seconds(1);

Clock::duration time_of(const auto& work) {
  const Clock::time_point began = Clock::now();
  work();
  return Clock::now() - began;
}

/// A log's first frame: this, the entries, and the program's checkpoint.
struct Snapshot {
  std::uint64_t records = 0;
  std::uint64_t entries = 0;
};

template <typename T>
T take_from(Bytes& bytes) {
  T value;
  if (bytes.size() < sizeof value) throw Log::Unreadable();
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

/// What a log amounts to, beside the program's own state.
class Ledgers {
 public:
  void put(const upper::Entry& entry) {
    if (entry.is_empty()) {
      entries_.erase({entry.site, entry.key});
    } else {
      entries_[{entry.site, entry.key}] = entry;
    }
  }

  std::map<int, std::vector<upper::Entry>> by_site() const {
    std::map<int, std::vector<upper::Entry>> sites;
    for (const auto& [key, entry] : entries_) sites[static_cast<int>(entry.site)].push_back(entry);
    return sites;
  }

  std::uint64_t bytes() const { return entries_.size() * sizeof(upper::Entry); }

  /// Returns the program's checkpoint.
  Bytes load(Bytes body) {
    const auto snapshot = take_from<Snapshot>(body);
    records_ = snapshot.records;
    for (std::uint64_t count = 0; count < snapshot.entries; ++count) put(take_from<upper::Entry>(body));
    return body;
  }

  void save(Log& log, Bytes checkpoint) const {
    if (checkpoint.size() > kMostCheckpointBytes)
      throw InputError(fmt::format("a checkpoint has {} bytes, and the most is 1 GiB", checkpoint.size()));
    std::vector<std::uint8_t> bytes;
    const auto add = [&](Bytes more) { bytes.insert(bytes.end(), more.begin(), more.end()); };
    add(bytes_of(Snapshot{records_, entries_.size()}));
    for (const auto& [key, entry] : entries_) add(bytes_of(entry));
    Batch batch;
    batch.add(bytes, checkpoint);
    log.restart(batch);
  }

  /// Nothing for a note.
  std::optional<Record> play(Bytes body) {
    const auto call = take_from<Call>(body);
    put(call.entry);
    if (call.kind == Call::kNote) {
      records_ = std::max(records_, call.next);
      return std::nullopt;
    }
    if (call.kind > static_cast<std::uint8_t>(Kind::kEnd)) throw Log::Unreadable();
    return Record{.kind = static_cast<Kind>(call.kind),
                  .number = records_++,
                  .block = {call.user, call.seq, body, call.slot, call.snr_db, call.run, call.origin},
                  .flags = {call.in_doubt != 0, call.may_repeat != 0},
                  .next = call.next,
                  .is_settled = call.is_settled != 0};
  }

 private:
  std::map<std::pair<std::uint32_t, std::uint32_t>, upper::Entry> entries_;
  std::uint64_t records_ = 0;
};

/// Those for which a node has gone on from this log. An import may have given it any other site's cursors
/// too, so cursors count only until a node has.
std::set<int> served_sites(const std::map<int, std::vector<upper::Entry>>& ledgers) {
  std::set<int> sites;
  for (const auto& [site, entries] : ledgers) {
    if (std::ranges::any_of(entries, upper::shows_turn)) sites.insert(site);
  }
  if (sites.empty()) {
    for (const auto& [site, entries] : ledgers) {
      if (!std::ranges::all_of(entries, upper::is_signature)) sites.insert(site);
    }
  }
  return sites;
}

}  // namespace

/// A log that has been claimed. It may be a backup, or empty for want of its volume. So it takes the pool's
/// notes, by which the pool finds out, and its receiver hears nothing until `resume`.
class LogWriter::Open {
 public:
  struct Abandoned : std::exception {};

  /// The arguments outlive it.
  Open(Log& log, const std::atomic<bool>& is_abandoned) : log_(log), is_abandoned_(is_abandoned) {}

  /// Returns the ledgers.
  std::map<int, std::vector<upper::Entry>> read() {
    Ledgers found;
    const bool has_log = log_.inherit([&](Bytes body) {
      unplayed_.empty() ? void(found.load(body)) : void(found.play(body));
      unplayed_.add(body);
    });
    if (!has_log) {
      unplayed_.add(bytes_of(Snapshot{}));
      log_.restart(unplayed_);
    }
    return found.by_site();
  }

  bool has_resumed() const { return receiver_ != nullptr; }
  void resume(const std::function<Receiver&()>& make_receiver) {
    log_.outwait_leases();
    require_claim();
    receiver_ = &make_receiver();
    bool is_restored = false;
    std::exchange(unplayed_, {}).for_each([&](Bytes body) {
      std::exchange(is_restored, true) ? play(body) : receiver().restore(ledgers_.load(body));
    });
    checkpoint();
  }

  /// Of a frame that is synced.
  void play(Bytes body) {
    if (!has_resumed()) return unplayed_.add(body);
    if (const std::optional<Record> record = ledgers_.play(body)) receiver().take(*record);
  }
  std::uint64_t ledger_bytes() const { return ledgers_.bytes(); }
  void checkpoint() {
    if (has_resumed()) ledgers_.save(log_, receiver().checkpoint());
  }

 private:
  void require_claim() {
    if (is_abandoned_) throw Abandoned();
    log_.check_lease();
  }
  /// For one call.
  Receiver& receiver() {
    require_claim();
    return *receiver_;
  }

  Log& log_;
  const std::atomic<bool>& is_abandoned_;
  Receiver* receiver_ = nullptr;
  Batch unplayed_;
  Ledgers ledgers_;
};

void LogWriter::begin_log(const std::filesystem::path& folder, std::span<const upper::Entry> entries,
                          Bytes checkpoint) {
  Ledgers ledgers;
  for (const upper::Entry& entry : entries) ledgers.put(entry);
  Log::prepare(folder);
  const auto require_none = [&] {
    if (Log::exists(folder) && !exists(folder / kImportingFile))
      throw InputError(folder.string() + " has a log already, and cursors are imported once");
  };
  require_none();
  Log log(folder);
  // A node may have begun one just before this claim.
  require_none();
  ledgers.save(log, checkpoint);
}

void LogWriter::claim() {
  const std::scoped_lock lock(mutex_);
  if (calls_ > 0 || is_finishing_)
    throw InputError("a DurableApplication serves one run: make another for the next");
  is_claimed_ = true;
  wake_.notify_one();
}

std::optional<std::vector<upper::Entry>> LogWriter::ledger(int site, const std::set<int>& claimed_for) {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (!found_) return std::nullopt;
  // The pool would find this site's ledger empty, as at a first start, and the receiver would take what is
  // another's.
  if (!served_sites_.empty() &&
      std::ranges::none_of(served_sites_, [&](int served) { return claimed_for.contains(served); })) {
    throw InputError(
        fmt::format("the log in {} is that of site-{}, and not of site-{}. Give each its own folder",
                    folder_.string(), *served_sites_.begin(), site));
  }
  return (*found_)[site];
}

bool LogWriter::resume() {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (!std::exchange(may_resume_, true)) wake_.notify_one();
  return has_resumed_;
}

void LogWriter::add(const Call& call, Bytes block) {
  has_records_ |= call.kind != Call::kNote;
  of_slot_.add(bytes_of(call), block);
  ++calls_;
}

std::size_t LogWriter::unsynced() {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (of_slot_.empty()) return calls_ - synced_calls_;
  if (waiting_.empty()) {
    std::swap(waiting_, of_slot_);
  } else {
    waiting_.add(of_slot_);
  }
  of_slot_.clear();
  // A record says as much, and a program's own Application around this one may not pass `resume` on.
  may_resume_ |= has_records_;
  wake_.notify_one();
  return calls_ - synced_calls_;
}

void LogWriter::finish() {
  const std::scoped_lock lock(mutex_);
  is_finishing_ = true;
  wake_.notify_one();
}

void LogWriter::abandon() {
  const std::scoped_lock lock(mutex_);
  is_abandoned_ = true;
  wake_.notify_one();
}

void LogWriter::run(const std::function<Receiver&()>& receiver) try {
  {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [&] { return is_claimed_ || is_finishing_ || is_abandoned_; });
    if (!is_claimed_ || is_abandoned_) return;
  }
  Log::prepare(folder_);
  if (exists(folder_ / kImportingFile))
    throw InputError("the import into " + folder_.string() + " has not ended. If it was cut off, repeat it");
  Log log(folder_, is_shared_);
  try {
    serve(log, receiver);
  } catch (const std::system_error&) {
    // On NFS, that is how a file fails once a successor has removed it.
    log.check_claim();
    throw;
  }
} catch (const Open::Abandoned&) {
  return;
} catch (...) {
  const std::scoped_lock lock(mutex_);
  failure_ = std::current_exception();
}

void LogWriter::serve(Log& log, const std::function<Receiver&()>& receiver) {
  // So that an idle claimant learns of its successor too.
  constexpr std::chrono::seconds kBetweenChecks(1);
  Open open(log, is_abandoned_);
  auto found = open.read();
  std::set<int> served = served_sites(found);
  std::unique_lock lock(mutex_);
  found_ = std::move(found);
  served_sites_ = std::move(served);
  const auto is_to_resume = [&] { return may_resume_ && !has_resumed_; };
  Backlog backlog;
  Batch batch;
  Clock::duration unsaved_play{};
  Clock::duration last_checkpoint{};
  for (bool is_last = false; !is_last; batch.clear(), lock.lock()) {
    wake_.wait_for(lock, kBetweenChecks, [&] {
      return !backlog.empty() || !waiting_.empty() || is_to_resume() || is_finishing_ || is_abandoned_;
    });
    // Before the notes, so that a node whose receiver fails takes no turn from the site's last node.
    if (is_to_resume()) {
      lock.unlock();
      open.resume(receiver);
      lock.lock();
      has_resumed_ = true;
    }
    if (is_abandoned_) return;
    if (backlog.empty()) backlog.refill(waiting_);
    const bool is_all = is_finishing_ && waiting_.empty();
    lock.unlock();
    const std::size_t calls = backlog.cut(batch);
    is_last = is_all && backlog.empty();
    const auto next_sync = Clock::now() + sync_interval_;
    batch.empty() ? log.check_claim() : log.append(batch);
    lock.lock();
    synced_calls_ += calls;
    lock.unlock();
    const Clock::duration play = time_of([&] { batch.for_each([&](Bytes body) { open.play(body); }); });
    // Until then it has taken nothing.
    if (open.has_resumed()) backlog.on_played(calls, play);
    unsaved_play += play;
    // An heir replays all since the checkpoint before it serves, and is given up if that takes seconds.
    const bool is_long =
        is_shared_ && unsaved_play > std::clamp(10 * last_checkpoint, kUsualReplay, kLongestReplay);
    // A checkpoint writes the ledgers whole, and they may outgrow the log.
    if (is_last || is_long ||
        log.appended() > std::max<std::uint64_t>(checkpoint_bytes_, open.ledger_bytes())) {
      last_checkpoint = time_of([&] { open.checkpoint(); });
      unsaved_play = {};
    }
    // Not on `wake_`, which each slot's calls would end.
    if (!is_last) std::this_thread::sleep_until(next_sync);
  }
}

}  // namespace ranpool::durable
