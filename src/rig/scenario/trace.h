#pragma once

#include <cstdio>
#include <memory>
#include <vector>

#include "rig/scenario/trace_row.h"

namespace ranpool::rig {

/// Reads a run of rows from a file through a small buffer. Any number may read one file at once.
template <typename Row>
class RowCursor {
 public:
  RowCursor(int file, std::uint64_t offset, std::uint64_t rows);

  /// Null at the end.
  const Row* peek() {
    if (next_ == buffer_.size() && !refill()) return nullptr;
    return &buffer_[next_];
  }
  /// After a `peek` that gave a row.
  void pop() { ++next_; }

 private:
  bool refill();

  int file_;
  std::uint64_t offset_;
  std::uint64_t unread_;
  std::vector<Row> buffer_;
  std::size_t next_ = 0;
};

using TraceCursor = RowCursor<TraceRow>;

/// A trace, parsed once and sorted by site and slot into a file, so that a site reads only its own rows and
/// memory does not grow with their number. Rows of one site and slot keep the order that they were written
/// in.
class Trace {
 public:
  /// The ending of what `save` writes. Any other file is CSV.
  static constexpr std::string_view kSavedExtension = ".rows";

  /// Throws InputError.
  Trace(const std::filesystem::path& file, const protocol::Settings& settings, const TraceGuide& guide = {});

  /// What was read and left out of a CSV file, in words. Empty for a saved trace.
  const std::string& reading() const { return reading_; }
  /// The site's rows from its `first`, by slot. The trace outlives the cursor.
  TraceCursor rows(int site, std::uint64_t first = 0) const;
  /// The share of the site's PRBs that its rows take, up to the trace's last slot.
  double load(int site) const;
  Slot first_slot() const { return header_.first_slot; }
  Slot last_slot() const { return header_.last_slot; }

  /// For a network of that site alone, whose rows keep their `site`. It can be played, and not saved.
  Trace of_site(int site) const {
    Trace part = *this;
    part.sites_ = {sites_.at(site)};
    return part;
  }

  void save(const std::filesystem::path& file) const;

 private:
  /// The file is this, a Site for each site, and the rows.
  struct Header {
    /// The format, and the network that the rows were checked against.
    std::array<std::uint32_t, 6> identity{};
    std::uint32_t first_slot = 0;
    std::uint32_t last_slot = 0;
  };
  struct Site {
    std::uint64_t first_row = 0;
    std::uint64_t rows = 0;
    std::uint64_t prbs = 0;
  };

  void open_saved(const std::filesystem::path& file);
  void sort_csv(const std::filesystem::path& file, const protocol::Settings& settings,
                const TraceGuide& guide);
  std::uint64_t offset_of(std::uint64_t row) const;
  std::uint64_t size() const { return offset_of(sites_.back().first_row + sites_.back().rows); }

  std::string reading_;
  Header header_;
  std::vector<Site> sites_;
  int prbs_per_site_;
  std::shared_ptr<std::FILE> file_;
};

}  // namespace ranpool::rig
