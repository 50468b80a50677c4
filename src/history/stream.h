#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "history/format.h"

namespace ranpool::history {

/// One node's recorded history, in a file or in memory.
class Stream {
 public:
  /// Throws InputError if this is not a history file of this version.
  explicit Stream(std::filesystem::path file);
  /// `records` outlives the stream.
  Stream(const FileHeader& header, Bytes records) : header_(header), records_(records) {}

  const FileHeader& header() const { return header_; }
  NodeId node() const { return header_.node; }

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

  FileHeader header_;
  std::filesystem::path file_;
  Bytes records_;
};

/// Every node's stream in RUN_DIR/history, in node order. Throws InputError.
std::vector<Stream> open_streams(const std::filesystem::path& run_dir);

}  // namespace ranpool::history
