#include "history/archive.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/shortage.h"
#include "history/file.h"

namespace ranpool::history {
namespace {

namespace fs = std::filesystem;

// So the size stays within a sixteenth of the bound.
constexpr int kPieces = 16;

// A node that restarts again and again leaves many small files.
std::uint64_t on_disk(std::uint64_t bytes) {
  constexpr std::uint64_t kBlock = 4096;
  return (bytes + kBlock - 1) / kBlock * kBlock;
}

PieceId id_in_name(const fs::path& file) {
  const std::string name = file.filename();
  const char* end = name.data() + name.size();
  PieceId id;
  const char* rest = std::from_chars(name.data() + name.find('.') + 1, end, id.life).ptr;
  if (rest != end) std::from_chars(rest + 1, end, id.part);
  return id;
}

}  // namespace

Archive::Archive(fs::path run_dir, NodeId node, Options options)
    : run_dir_(std::move(run_dir)), node_(node), options_(options) {
  try {
    if (!fs::is_directory(folder_of(run_dir_))) return;
    for (const fs::path& file : fs::directory_iterator(folder_of(run_dir_))) {
      if (node_of_piece(file) == node && file.has_extension())
        closed_.push_back({id_in_name(file), file, on_disk(fs::file_size(file))});
    }
    std::ranges::sort(closed_, {}, &Closed::id);
    if (fs::exists(current_file()) && !is_empty_piece(current_file())) {
      // This name is for one that turns out to be torn.
      const PieceId next = closed_.empty() ? PieceId{} : PieceId{closed_.back().id.life, ~0U};
      current_ = {next, current_file(), on_disk(fs::file_size(current_file()))};
    }
    if (!current_ && closed_.empty()) return;
    found_.emplace(current_ ? current_->file : closed_.back().file);
    const std::uint64_t length = found_->header().length;
    last_ = length > 0 ? Link{found_->seal().id, length} : found_->seal().previous;
    if (current_) current_->id = found_->seal().id;
  } catch (const std::exception& error) {
    rethrow_if_shortage(error);
    last_.length = Link::kDropped;
  }
}

fs::path Archive::current_file() const { return folder_of(run_dir_) / node_.name(); }

bool Archive::is_older(const Closed& piece, int share_of_most_age) const {
  return options_.most_age.count() > 0 && Clock::now() - piece.begun > options_.most_age / share_of_most_age;
}

std::uint64_t Archive::bytes() const {
  std::uint64_t sum = current_ ? current_->bytes : 0;
  for (const Closed& piece : closed_) sum += piece.bytes;
  return sum;
}

void Archive::close_current() {
  writer_.reset();
  if (!current_) return;
  current_->file = fmt::format("{}.{}.{}", current_file().string(), current_->id.life, current_->id.part);
  std::error_code gone_or_stuck;  // in which case the next piece replaces it
  fs::rename(current_file(), current_->file, gone_or_stuck);
  closed_.push_back(*std::exchange(current_, std::nullopt));
}

void Archive::append(const Batch& batch) {
  // Somebody may have cleared the folder to make room.
  if (writer_ && !fs::exists(current_file())) {
    writer_.reset();
    current_.reset();
  }
  if (!writer_ || current_->bytes > options_.most_bytes / kPieces ||
      (writer_->header.length > 0 && is_older(*current_, kPieces))) {
    close_current();
    const PieceId id{batch.life,
                     batch.life == last_.piece.life && last_.length > 0 ? last_.piece.part + 1 : 0};
    current_ = {id, current_file(), 0};
    writer_.emplace(run_dir_, node_, options_.durable);
    writer_->seal.id = id;
    writer_->seal.previous = last_;
  }
  const std::uint64_t before = std::exchange(
      current_->bytes,
      on_disk(PieceWriter::kRecordsAt + writer_->header.length + batch.records.size() + batch.more.size()));
  if (current_->bytes != before) {
    while (!closed_.empty() && bytes() > options_.most_bytes) drop_oldest();
  }
  while (!closed_.empty() && is_older(closed_.front(), 1)) drop_oldest();
  writer_->header.life = batch.life;
  writer_->header.last_act = batch.last_act;
  writer_->header.lost += batch.lost;
  writer_->seal.ring = batch.ring;
  writer_->seal.ring_end = batch.ring_end;
  writer_->append(batch.records, batch.more);
  if (writer_->header.length > 0) last_ = {current_->id, writer_->header.length};
}

void Archive::note_hole() {
  last_.length = Link::kDropped;
  if (!writer_) return;
  if (writer_->header.length == 0) {
    // Or a disk that stays full would get an empty piece at each try.
    std::error_code ignored;
    fs::remove(current_file(), ignored);
    current_.reset();
  } else {
    // There may never be a next piece to tell of it. A header is overwritten, which takes no room.
    try {
      ++writer_->header.lost;
      writer_->append({});
    } catch (const std::system_error&) {
      // The caller already knows that the disk fails.
    }
  }
  writer_.reset();
}

bool Archive::drop_oldest() {
  if (closed_.empty()) close_current();
  if (closed_.empty()) return false;
  std::error_code ignored;
  fs::remove(closed_.front().file, ignored);
  closed_.pop_front();
  return true;
}

}  // namespace ranpool::history
