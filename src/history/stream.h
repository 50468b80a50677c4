#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "history/piece.h"

namespace ranpool::history {

/// One node's recorded history, in files or in memory.
class Stream {
 public:
  /// One node's, in order, and at least one.
  explicit Stream(std::vector<Piece> pieces);
  /// `records` outlives the stream.
  Stream(const FileHeader& header, Bytes records) : header_(header), records_(records) {}

  const FileHeader& header() const { return header_; }
  NodeId node() const { return header_.node; }
  const std::vector<Piece>& pieces() const { return pieces_; }
  /// Throws InputError if some of it was trimmed, or was never written. No verdict may rest on such a one.
  void require_whole() const;

  /// Gives `take` runs of whole records, in order, a megabyte or so at a time. Throws InputError at damage.
  void read_runs(const std::function<void(Bytes)>& take) const;

  /// Calls `visit(event, record)` for each of a run's events, whose types are those of Kinds.
  void visit_run(Bytes run, auto&& visit) const {
    while (!run.empty()) {
      const Bytes record = first_record(run);
      if (record.empty() || !decode(record, [&](const auto& event) { visit(event, record); })) damaged();
      run = run.subspan(record.size());
    }
  }

  void for_each(auto&& visit) const {
    read_runs([&](Bytes run) { visit_run(run, visit); });
  }

 private:
  [[noreturn]] void damaged() const;
  bool follows_a_hole(std::size_t piece) const;

  FileHeader header_;
  std::vector<Piece> pieces_;
  Bytes records_;
};

/// Every node's stream in the folders' `history`, in node order. Of several copies of one piece, the longest
/// counts. Throws InputError.
std::vector<Stream> find_streams(std::span<const std::filesystem::path> folders);

enum class Trimmed : std::uint8_t { kRefused, kAllowed };
/// Those of a run. Throws InputError.
std::vector<Stream> open_streams(const std::filesystem::path& run_dir, Trimmed trimmed = Trimmed::kRefused);

}  // namespace ranpool::history
