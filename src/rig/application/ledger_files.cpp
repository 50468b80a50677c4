#include "rig/application/ledger_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/random.h"
#include "history/digest.h"

namespace ranpool::rig {
namespace {

using node::Disk;

/// Twice its claim, and which of the two it is, follow this in a file's number.
Disk::FileNumber first_file(const Disk& disk) { return mix(disk.epoch(), 0x1ED6E5) >> 32 << 32; }

/// In rising order.
std::vector<Disk::FileNumber> files_on(Disk& disk) {
  std::vector<Disk::FileNumber> files;
  for (const auto& [file, size] : disk.files()) {
    if (file >> 32 == first_file(disk) >> 32) files.push_back(file);
  }
  return files;
}

std::uint64_t claim_of(Disk::FileNumber file) { return (file & 0xFFFF'FFFF) / 2; }

struct Head {
  std::uint64_t check;  ///< of all that follows
  LedgerFiles::Version version;
  std::uint64_t entries;
  std::int32_t uppers;
  std::int32_t users_per_site;
};

std::uint64_t check_of(Bytes file, const Head& head) {
  return history::digest(
      file.first(sizeof head + head.entries * sizeof(upper::Entry)).subspan(sizeof head.check));
}

void refuse_another_shape(const protocol::Settings& settings, const Head& head, Disk::FileNumber file) {
  // Sites would go to upper nodes that lack their ledgers.
  if (head.uppers != settings.uppers) {
    throw InputError(fmt::format(
        "the ledgers in {}.spool were saved with pool.uppers: {}, which cannot change within an epoch_ns",
        file, head.uppers));
  }
  if (head.users_per_site != settings.users_per_site()) {
    throw InputError(
        fmt::format("the ledgers in {}.spool were saved for {} users a site, so carrier.users and "
                    "carriers_per_site cannot "
                    "change within an epoch_ns. If nothing was ever delivered, remove that folder's files",
                    file, head.users_per_site));
  }
}

}  // namespace

std::optional<LedgerFiles::Saved> LedgerFiles::read(const protocol::Settings& settings, Disk& disk) {
  const std::vector<Disk::FileNumber> files = files_on(disk);
  if (disk.may_have_more()) throw InputError("the application's ledgers may be on a disk that is away");
  std::optional<Saved> latest;
  std::optional<Disk::FileNumber> torn;
  for (const Disk::FileNumber file : files) {
    const Disk::Contents contents = disk.read(file).value_or(Disk::Contents{});
    if (!contents.is_whole || !contents.is_synced)
      throw std::runtime_error(fmt::format("cannot read and sync the ledgers in {}.spool", file));
    const Bytes bytes = contents.bytes;
    Head head{};
    if (bytes.size() >= sizeof head) std::memcpy(&head, bytes.data(), sizeof head);
    if (head.check == 0) continue;
    if (head.entries > (bytes.size() - sizeof head) / sizeof(upper::Entry) ||
        head.check != check_of(bytes, head)) {
      // One write is under way at a time.
      if (torn && claim_of(*torn) == claim_of(file))
        throw InputError(fmt::format("the ledgers in {}.spool and {}.spool are both damaged", *torn, file));
      torn = file;
      continue;
    }
    refuse_another_shape(settings, head, file);
    if (latest && head.version < latest->version) continue;
    latest = {head.version, file, std::vector<upper::Entry>(head.entries)};
    std::ranges::copy(bytes.subspan(sizeof head, head.entries * sizeof(upper::Entry)),
                      reinterpret_cast<std::uint8_t*>(latest->entries.data()));
  }
  return latest;
}

LedgerFiles::LedgerFiles(const protocol::Settings& settings, Disk& disk, node::Counters& counters,
                         std::uint64_t known)
    : settings_(settings), disk_(disk), counters_(counters) {
  const std::vector<Disk::FileNumber> files = files_on(disk);
  version_.claim = std::max(known, files.empty() ? 0 : claim_of(files.back())) + 1;
}

bool LedgerFiles::claim() {
  const auto make_file = [&](std::optional<Disk::FileNumber> remove) {
    pages_.assign(1, {});
    start(remove);
    disk_.wait();
    writing_ = false;
    if (disk_.state() == Disk::State::kFailed) counters_.add(node::Counter::spool_errors);
    // Its name is all that counts.
    return disk_.files().contains(first_file(disk_) + 2 * version_.claim);
  };
  // A disk that has no room even for a name has that of an older file.
  return make_file({}) || (load() && earlier_.size() > 1 && make_file(earlier_.back()));
}

std::optional<LedgerFiles::Saved> LedgerFiles::load() {
  std::optional<Saved> saved = read(settings_, disk_);
  earlier_ = files_on(disk_);
  std::erase_if(earlier_, [&](Disk::FileNumber file) { return claim_of(file) >= version_.claim; });
  std::partition(earlier_.begin(), earlier_.end(),
                 [&](Disk::FileNumber file) { return saved && file == saved->file; });
  return saved;
}

LedgerFiles::Version LedgerFiles::write(std::span<const upper::Entry> entries) {
  Head head{0, version_, entries.size(), settings_.uppers, settings_.users_per_site()};
  const std::size_t needed = (sizeof head + entries.size_bytes()) / sizeof(Page) + 1;
  // A file grows well ahead of the ledgers, since they go on growing on a full disk. If that fails, the next
  // write is no longer than it must be.
  pages_.resize(room_[version_.serial % 2] < 2 * needed && !has_failed_ ? 4 * needed : needed);
  const MutableBytes file(reinterpret_cast<std::uint8_t*>(pages_.data()), pages_.size() * sizeof(Page));
  std::memcpy(file.data(), &head, sizeof head);
  std::copy_n(reinterpret_cast<const std::uint8_t*>(entries.data()), entries.size_bytes(),
              &file[sizeof head]);
  head.check = check_of(file, head);
  std::memcpy(file.data(), &head, sizeof head);
  std::optional<Disk::FileNumber> remove;
  if (earlier_.size() > (version_.serial > 0 ? 0U : 1U)) {
    remove = earlier_.back();
    earlier_.pop_back();
  }
  start(remove);
  return version_;
}

void LedgerFiles::start(std::optional<Disk::FileNumber> remove) {
  disk_.start(
      {.remove = remove,
       .file = first_file(disk_) + 2 * version_.claim + version_.serial % 2,
       .bytes = {reinterpret_cast<const std::uint8_t*>(pages_.data()), pages_.size() * sizeof(Page)}});
  writing_ = true;
}

bool LedgerFiles::is_lost() {
  if (const std::uint64_t losses = disk_.losses(); std::exchange(losses_, losses) != losses) distrust();
  return writes_owed_ > 0 || !earlier_.empty();
}

Disk::State LedgerFiles::state() {
  if (!writing_) return Disk::State::kDone;
  const Disk::State state = disk_.state();
  if (state == Disk::State::kBusy) return state;
  writing_ = false;
  has_failed_ = state == Disk::State::kFailed;
  if (has_failed_) {
    counters_.add(node::Counter::spool_errors);
    return state;
  }
  const std::vector<Disk::FileNumber> files = files_on(disk_);
  // It has just written one, so the folder could not be listed.
  if (files.empty()) return Disk::State::kFailed;
  if (claim_of(files.back()) > version_.claim) {
    throw ReplacedError(
        fmt::format("another process has claimed this node's ledgers, in {}.spool. To take them back, start "
                    "this one again",
                    files.back()));
  }
  std::size_t& room = room_[version_.serial++ % 2];
  room = std::max(room, pages_.size());
  writes_owed_ = std::max(0, writes_owed_ - 1);
  return state;
}

}  // namespace ranpool::rig
