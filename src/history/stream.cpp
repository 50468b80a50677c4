#include "history/stream.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "history/file.h"

namespace ranpool::history {

namespace fs = std::filesystem;

Stream::Stream(std::vector<Piece> pieces) : header_(pieces.back().header()), pieces_(std::move(pieces)) {
  header_.lost = header_.length = 0;
  for (const Piece& piece : pieces_) {
    header_.lost += piece.header().lost;
    header_.length += piece.header().length;
  }
}

bool Stream::follows_a_hole(std::size_t piece) const {
  const Link& link = pieces_[piece].seal().previous;
  if (link.length == 0) return false;
  // Not always the one before: a machine may have gone back to an old copy of its disk.
  return std::none_of(pieces_.begin(), pieces_.begin() + static_cast<std::ptrdiff_t>(piece),
                      [&](const Piece& earlier) {
                        return earlier.seal().id == link.piece && earlier.header().length >= link.length;
                      });
}

void Stream::require_whole() const {
  for (std::size_t piece = 0; piece < pieces_.size(); ++piece) {
    if (!follows_a_hole(piece)) continue;
    throw InputError(fmt::format(
        "{}: the history before this piece was trimmed or never written, so the run cannot be checked. Raise "
        "history.mb and leave room on the disk, or copy the folders more often and gather all the copies",
        pieces_[piece].file().string()));
  }
}

void Stream::read_runs(const std::function<void(Bytes)>& take) const {
  if (pieces_.empty()) return take(records_);
  for (std::size_t piece = 0; piece < pieces_.size(); ++piece) {
    if (follows_a_hole(piece)) {
      // The record that named the life may have gone.
      std::array<std::uint8_t, kMaxRecordBytes> buffer{};
      take(encode(Start{pieces_[piece].seal().id.life}, buffer));
    }
    pieces_[piece].read_runs(take);
  }
}

void Stream::damaged() const {
  const std::string name = pieces_.empty() ? node().name() : pieces_.back().file().string();
  throw InputError(fmt::format("{}: a record is damaged{}", name,
                               pieces_.size() > 1 ? ", there or in an earlier piece" : ""));
}

std::vector<Stream> find_streams(std::span<const fs::path> folders) {
  std::map<NodeId, std::map<PieceId, Piece>> longest;
  const auto extent = [](const Piece& piece) {
    return std::pair(piece.header().length, piece.header().last_act);
  };
  for (const fs::path& folder : folders) {
    if (!fs::is_directory(folder_of(folder))) continue;
    for (const fs::path& file : fs::directory_iterator(folder_of(folder))) {
      if (!node_of_piece(file) || is_empty_piece(file)) continue;
      const Piece piece(file);
      Piece& best = longest[piece.header().node].try_emplace(piece.seal().id, piece).first->second;
      if (extent(piece) > extent(best)) best = piece;
    }
  }
  std::vector<Stream> streams;
  for (const auto& [node, by_id] : longest) {
    std::vector<Piece> pieces;
    for (const auto& [id, piece] : by_id) pieces.push_back(piece);
    streams.emplace_back(std::move(pieces));
  }
  return streams;
}

std::vector<Stream> open_streams(const fs::path& run_dir, Trimmed trimmed) {
  if (!fs::is_directory(folder_of(run_dir))) {
    throw InputError(
        fmt::format("{}: no such folder; give the --out folder of a run", folder_of(run_dir).string()));
  }
  std::vector<Stream> streams = find_streams({&run_dir, 1});
  if (trimmed == Trimmed::kRefused) {
    for (const Stream& stream : streams) stream.require_whole();
  }
  return streams;
}

}  // namespace ranpool::history
