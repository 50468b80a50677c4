#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "history/format.h"

/// A node's history is a chain of files: `history/NODE` is the piece being written, and `NODE.LIFE.PART` an
/// earlier one. A piece is a FileHeader, a Seal, and whole records. Version 2 had no seal.
namespace ranpool::history {

struct PieceId {
  Life life = 0;  ///< that began it
  std::uint32_t part = 0;
  auto operator<=>(const PieceId&) const = default;
};

/// What a piece follows.
struct Link {
  static constexpr std::uint64_t kDropped = ~std::uint64_t{0};
  PieceId piece;
  std::uint64_t length = 0;  ///< of that piece's records; kDropped if records after it were not kept
};

struct Seal {
  /// No record begins so, which shows up a version number that has been damaged into 2.
  std::uint32_t mark = ~std::uint32_t{0};
  Life ring = 0;  ///< the first life of the ring that the records came from
  std::uint64_t ring_end = 0;
  PieceId id;
  Link previous;
  std::uint64_t records_checksum = 0;
  std::uint64_t checksum = 0;  ///< of the header, and of the seal up to here
};

/// A piece as its header was when it was opened. Its writer may go on.
class Piece {
 public:
  /// Throws InputError if this is not a whole history file of a known version.
  explicit Piece(std::filesystem::path file);

  const std::filesystem::path& file() const { return file_; }
  const FileHeader& header() const { return header_; }
  const Seal& seal() const { return seal_; }
  /// Gives `take` runs of whole records, a megabyte or so at a time. Throws InputError at damage, and with a
  /// seal does so before the first.
  void read_runs(const std::function<void(Bytes)>& take) const;

 private:
  [[noreturn]] void fail(std::string_view why) const;
  Life first_life() const;
  void verify_records() const;

  std::filesystem::path file_;
  FileHeader header_;
  Seal seal_;
  std::uint64_t records_at_ = sizeof(FileHeader);
};

/// Writes one piece. It keeps no file open, so there can be thousands. Throws std::system_error.
class PieceWriter {
 public:
  static constexpr std::size_t kRecordsAt = sizeof(FileHeader) + sizeof(Seal);

  /// With `durable`, a power cut leaves the file as some recent `append` did.
  PieceWriter(const std::filesystem::path& run_dir, NodeId node, bool durable = false);
  PieceWriter(PieceWriter&&) noexcept;
  PieceWriter& operator=(PieceWriter&&) noexcept;
  ~PieceWriter();

  /// Adds the records, and then writes `header` and `seal`. The first call replaces the file. After a
  /// failure, the piece is as it was.
  void append(Bytes records, Bytes more = {});

  FileHeader header;  ///< `append` keeps its length,
  Seal seal;          ///< and its checksums

 private:
  struct Sum;

  std::filesystem::path run_dir_;
  bool durable_;
  std::unique_ptr<Sum> sum_;  ///< from the first `append`
};

/// The node whose piece a file is named as, if any.
std::optional<NodeId> node_of_piece(const std::filesystem::path& file);
/// A power cut just after a start can leave a file without even a header.
bool is_empty_piece(const std::filesystem::path& file);

}  // namespace ranpool::history
