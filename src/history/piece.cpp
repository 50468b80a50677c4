#include "history/piece.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "history/digest.h"
#include "history/file.h"

namespace ranpool::history {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t kUnsealedVersion = 2;
constexpr std::size_t kRunBytes = std::size_t{1} << 20;

struct Front {
  FileHeader header;
  Seal seal;
};
static_assert(std::has_unique_object_representations_v<Front> && sizeof(Front) == PieceWriter::kRecordsAt);
using FrontBytes = std::array<std::uint8_t, sizeof(Front)>;

std::uint64_t checksum_of(const Front& front) {
  return digest(Bytes(std::bit_cast<FrontBytes>(front)).first(sizeof front - sizeof front.seal.checksum));
}

Bytes whole_records(Bytes bytes) {
  std::size_t end = 0;
  while (const std::size_t size = first_record(bytes.subspan(end)).size()) end += size;
  return bytes.first(end);
}

}  // namespace

struct PieceWriter::Sum {
  Sum() { XXH3_64bits_reset(&state); }
  XXH3_state_t state{};
};

std::optional<NodeId> node_of_piece(const fs::path& file) {
  const std::string name = file.filename();
  return NodeId::parse(name.substr(0, name.find('.')));
}

bool is_empty_piece(const fs::path& file) { return fs::file_size(file) < sizeof(FileHeader); }

Piece::Piece(fs::path file) : file_(std::move(file)) {
  FrontBytes bytes{};
  const std::size_t got = File(file_, File::Mode::kRead).read(0, bytes);
  const auto front = std::bit_cast<Front>(bytes);
  header_ = front.header;
  if (got < sizeof header_ || header_.magic != FileHeader::kMagic) fail("not a history file");
  if (header_.version > kUnsealedVersion && header_.version <= FileHeader::kVersion) {
    if (front.seal.checksum != checksum_of(front)) fail("its header is damaged");
    seal_ = front.seal;
    records_at_ = sizeof front;
  } else if (header_.version != kUnsealedVersion) {
    fail(fmt::format("history format {}, but this program reads formats {} to {}", header_.version,
                     kUnsealedVersion, FileHeader::kVersion));
  }
  const std::uint64_t length = fs::file_size(file_) - records_at_;
  if (length < header_.length) fail(fmt::format("cut short, at {} of {} bytes", length, header_.length));
  if (node_of_piece(file_) != header_.node) fail("this is the history of " + header_.node.name());
  if (seal_.id == PieceId{}) seal_.id.life = first_life();
}

void Piece::fail(std::string_view why) const { throw InputError(fmt::format("{}: {}", file_.string(), why)); }

Life Piece::first_life() const {
  std::array<std::uint8_t, kMaxRecordBytes> bytes{};
  File(file_, File::Mode::kRead).read(records_at_, bytes);
  Life life = 0;
  if (const Bytes record = first_record(bytes); !record.empty()) {
    decode(record, [&]<typename Event>(const Event& event) {
      if constexpr (std::is_same_v<Event, Start>) life = event.life;
    });
  }
  return life;
}

void Piece::verify_records() const {
  const File file(file_, File::Mode::kRead);
  std::vector<std::uint8_t> buffer(std::min<std::uint64_t>(kRunBytes, header_.length));
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (std::uint64_t at = 0; at < header_.length; at += buffer.size()) {
    const MutableBytes room = MutableBytes(buffer).first(std::min(buffer.size(), header_.length - at));
    XXH3_64bits_update(&state, room.data(), file.read(records_at_ + at, room));
  }
  if (XXH3_64bits_digest(&state) != seal_.records_checksum) fail("a record is damaged: the checksum differs");
}

void Piece::read_runs(const std::function<void(Bytes)>& take) const {
  if (header_.version != kUnsealedVersion) verify_records();
  const File file(file_, File::Mode::kRead);
  std::vector<std::uint8_t> buffer(std::min<std::uint64_t>(kRunBytes, header_.length));
  for (std::uint64_t at = 0; at < header_.length;) {
    const MutableBytes room = MutableBytes(buffer).first(std::min(buffer.size(), header_.length - at));
    const Bytes run = whole_records(room.first(file.read(records_at_ + at, room)));
    if (run.empty()) fail("a record is damaged");
    take(run);
    at += run.size();
  }
}

PieceWriter::PieceWriter(const fs::path& run_dir, NodeId node, bool durable)
    : header{.node = node}, run_dir_(run_dir), durable_(durable) {}
PieceWriter::PieceWriter(PieceWriter&&) noexcept = default;
PieceWriter& PieceWriter::operator=(PieceWriter&&) noexcept = default;
PieceWriter::~PieceWriter() = default;

void PieceWriter::append(Bytes records, Bytes more) {
  const File file = sum_ ? File(folder_of(run_dir_) / header.node.name(), File::Mode::kWrite)
                         : File::of_node(run_dir_, header.node, File::Mode::kReplace);
  const auto write_front = [&](std::uint64_t length, const Sum& sum) {
    Front front{header, seal};
    front.header.length = length;
    front.seal.records_checksum = XXH3_64bits_digest(&sum.state);
    front.seal.checksum = checksum_of(front);
    file.write(0, std::bit_cast<FrontBytes>(front));
    if (durable_) file.sync();
  };
  Sum sum = sum_ ? *sum_ : Sum();
  if (!sum_) {
    // A file never has records without a header, and that header claims none of the ring's.
    const std::uint64_t ring_end = std::exchange(seal.ring_end, 0);
    write_front(0, sum);
    seal.ring_end = ring_end;
    sum_ = std::make_unique<Sum>();
  }
  std::uint64_t length = header.length;
  for (const Bytes bytes : {records, more}) {
    file.write(kRecordsAt + length, bytes);
    XXH3_64bits_update(&sum.state, bytes.data(), bytes.size());
    length += bytes.size();
  }
  if (durable_ && length != header.length) file.sync();
  write_front(length, sum);
  header.length = length;
  *sum_ = sum;
}

}  // namespace ranpool::history
