#include "api/durable_application.h"

#include <fmt/core.h>

#include <condition_variable>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "durable/log.h"

namespace ranpool {
namespace {

using durable::bytes_of;
using durable::Log;
using Kind = Record::Kind;

constexpr std::size_t kMostCheckpointBytes = std::size_t{1} << 30;

/// A log's first frame: this, the entries, and the program's checkpoint.
struct Snapshot {
  std::uint64_t records = 0;
  std::uint64_t entries = 0;
};

/// Each later frame: this, and the block's bytes.
struct Call {
  static constexpr std::uint8_t kNote = 0xFF;

  upper::Entry entry;
  Seq seq = 0;
  Seq next = 0;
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

template <typename T>
T take_from(Bytes& bytes) {
  T value;
  if (bytes.size() < sizeof value) throw Log::Unreadable();
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

Call call_of(Kind kind, const upper::Entry& entry, const upper::Block& block, upper::Flags flags = {}) {
  return {.entry = entry,
          .seq = block.seq,
          .slot = block.slot,
          .run = block.run,
          .origin = block.origin,
          .user = block.user,
          .snr_db = block.snr_db,
          .kind = static_cast<std::uint8_t>(kind),
          .in_doubt = static_cast<std::uint8_t>(flags.in_doubt),
          .may_repeat = static_cast<std::uint8_t>(flags.may_repeat)};
}

Call call_of(Kind kind, const upper::Entry& entry, const upper::Range& range) {
  return {.entry = entry,
          .seq = range.seq,
          .next = range.next,
          .user = range.user,
          .kind = static_cast<std::uint8_t>(kind)};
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
    log.restart(bytes, checkpoint);
  }

  void play(Bytes body, Receiver& receiver) {
    const auto call = take_from<Call>(body);
    put(call.entry);
    if (call.kind == Call::kNote) return;
    if (call.kind > static_cast<std::uint8_t>(Kind::kEnd)) throw Log::Unreadable();
    receiver.take({.kind = static_cast<Kind>(call.kind),
                   .number = records_++,
                   .block = {call.user, call.seq, body, call.slot, call.snr_db, call.run, call.origin},
                   .flags = {call.in_doubt != 0, call.may_repeat != 0},
                   .next = call.next,
                   .is_settled = call.is_settled != 0});
  }

 private:
  std::map<std::pair<std::uint32_t, std::uint32_t>, upper::Entry> entries_;
  std::uint64_t records_ = 0;
};

class Silence final : public upper::Sender {
 public:
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }
};

upper::Sender& sender_in(const DurableOptions& options) {
  static Silence silence;
  return options.sender != nullptr ? *options.sender : silence;
}

}  // namespace

/// The thread that has the log, and what passes between it and the pool's.
class DurableApplication::Writer {
 public:
  // The thread starts now, since `run_upper` may confine its caller, and any thread that it starts, to one
  // core.
  Writer(std::filesystem::path folder, Receiver& receiver, std::size_t checkpoint_bytes)
      : folder_(std::move(folder)),
        receiver_(receiver),
        checkpoint_bytes_(checkpoint_bytes),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void claim() {
    const std::scoped_lock lock(mutex_);
    if (calls_ > 0 || is_finishing_)
      throw InputError("a DurableApplication serves one run: make another for the next");
    is_claimed_ = true;
    wake_.notify_one();
  }

  std::optional<std::vector<upper::Entry>> ledger(int site) {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    if (!found_) return std::nullopt;
    return (*found_)[site];
  }

  void add(const Call& call, Bytes block = {}) {
    of_slot_.add(bytes_of(call), block);
    ++calls_;
  }

  std::size_t unsynced() {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    if (of_slot_.empty()) return calls_ - synced_calls_;
    if (waiting_.empty()) {
      std::swap(waiting_, of_slot_);
    } else {
      waiting_.add(of_slot_);
    }
    of_slot_.clear();
    waiting_calls_ = calls_;
    wake_.notify_one();
    return calls_ - synced_calls_;
  }

  void finish() {
    unsynced();
    {
      const std::scoped_lock lock(mutex_);
      is_finishing_ = true;
      wake_.notify_one();
    }
    if (thread_.joinable()) thread_.join();
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  void run(const std::stop_token& stop) try {
    {
      std::unique_lock lock(mutex_);
      wake_.wait(lock, stop, [&] { return is_claimed_ || is_finishing_; });
      if (!is_claimed_) return;
    }
    Log log(folder_);
    Ledgers ledgers = replay(log);
    ledgers.save(log, receiver_.checkpoint());
    auto found = ledgers.by_site();
    {
      const std::scoped_lock lock(mutex_);
      found_ = std::move(found);
    }
    serve(log, ledgers, stop);
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
  }

  Ledgers replay(const Log& log) {
    Ledgers ledgers;
    bool is_restored = false;
    log.read([&](Bytes body) {
      if (std::exchange(is_restored, true)) return ledgers.play(body, receiver_);
      receiver_.restore(ledgers.load(body));
    });
    if (!is_restored) receiver_.restore({});
    return ledgers;
  }

  void serve(Log& log, Ledgers& ledgers, const std::stop_token& stop) {
    // So that an idle claimant learns of its successor too.
    constexpr std::chrono::seconds kBetweenChecks(1);
    durable::Batch batch;
    for (bool is_last = false; !is_last; batch.clear()) {
      std::unique_lock lock(mutex_);
      wake_.wait_for(lock, stop, kBetweenChecks, [&] { return !waiting_.empty() || is_finishing_; });
      if (stop.stop_requested()) return;
      std::swap(batch, waiting_);
      const std::uint64_t calls = waiting_calls_;
      is_last = is_finishing_;
      lock.unlock();
      batch.empty() ? log.check_claim() : log.append(batch);
      lock.lock();
      synced_calls_ = calls;
      lock.unlock();
      batch.for_each([&](Bytes body) { ledgers.play(body, receiver_); });
      if (is_last || log.appended() > checkpoint_bytes_) ledgers.save(log, receiver_.checkpoint());
    }
  }

  const std::filesystem::path folder_;
  Receiver& receiver_;
  const std::size_t checkpoint_bytes_;
  // The pool's thread has these two to itself.
  durable::Batch of_slot_;
  std::uint64_t calls_ = 0;

  std::mutex mutex_;  ///< for the rest. It is never held across a system call that could wait for a disk
  std::condition_variable_any wake_;
  bool is_claimed_ = false;
  bool is_finishing_ = false;
  std::optional<std::map<int, std::vector<upper::Entry>>> found_;
  durable::Batch waiting_;
  std::uint64_t waiting_calls_ = 0;
  std::uint64_t synced_calls_ = 0;
  std::exception_ptr failure_;
  std::jthread thread_;
};

void DurableApplication::import(const std::filesystem::path& folder, const Network& network,
                                std::span<const upper::StoredCursor> cursors, Bytes checkpoint) {
  if (network.epoch == 0) throw InputError("only a pool that is started by hand has cursors to import");
  std::map<int, std::vector<upper::StoredCursor>> by_site;
  for (const upper::StoredCursor& cursor : cursors) {
    if (cursor.user >= static_cast<UserId>(network.users()) || !can_end(cursor.seq)) {
      throw InputError(fmt::format("the cursor {} of place {} cannot be of this pool, which has {} places",
                                   cursor.seq, cursor.user, network.users()));
    }
    by_site[static_cast<int>(cursor.user) / (network.users() / network.sites)].push_back(cursor);
  }
  Ledgers ledgers;
  for (const auto& [site, own] : by_site) {
    for (const upper::Entry& entry : upper::imported_ledger(network.epoch, site, own)) ledgers.put(entry);
  }
  Log::prepare(folder);
  if (Log::exists(folder))
    throw InputError(folder.string() + " has a log already, and cursors are imported once");
  Log log(folder);
  ledgers.save(log, checkpoint);
}

DurableApplication::DurableApplication(const std::filesystem::path& folder, Receiver& receiver,
                                       const DurableOptions& options)
    : sender_(sender_in(options)) {
  Log::prepare(folder);
  writer_ = std::make_unique<Writer>(std::filesystem::absolute(folder), receiver, options.checkpoint_bytes);
}

DurableApplication::~DurableApplication() = default;

void DurableApplication::finish() { writer_->finish(); }

void DurableApplication::claim(int /*site*/) { writer_->claim(); }

std::optional<std::vector<upper::Entry>> DurableApplication::ledger(int site) {
  return writer_->ledger(site);
}

void DurableApplication::deliver(const upper::Block& block, const upper::Entry& entry, Nanos /*now*/) {
  writer_->add(call_of(Kind::kDeliver, entry, block), block.bytes);
}

void DurableApplication::deliver_in_doubt(const upper::Block& block, const upper::Entry& entry,
                                          Nanos /*now*/) {
  writer_->add(call_of(Kind::kDeliverInDoubt, entry, block), block.bytes);
}

void DurableApplication::recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                                   Nanos /*now*/) {
  writer_->add(call_of(Kind::kRecovered, entry, block, flags), block.bytes);
}

void DurableApplication::gap(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) {
  writer_->add(call_of(Kind::kGap, entry, range));
}

void DurableApplication::given_up(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) {
  writer_->add(call_of(Kind::kGivenUp, entry, range));
}

void DurableApplication::end(const upper::User& user, bool is_settled, const upper::Entry& entry,
                             Nanos /*now*/) {
  writer_->add({.entry = entry,
                .seq = first_seq(user.generation),
                .user = user.place,
                .kind = static_cast<std::uint8_t>(Kind::kEnd),
                .is_settled = static_cast<std::uint8_t>(is_settled)});
}

void DurableApplication::note(const upper::Entry& entry, Nanos /*now*/) { writer_->add({.entry = entry}); }

std::size_t DurableApplication::unsynced(Nanos /*now*/) { return writer_->unsynced(); }

}  // namespace ranpool
