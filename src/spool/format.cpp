#include "spool/format.h"

#include <xxhash.h>

#include <algorithm>

namespace ranpool::spool {
namespace {

constexpr std::array<std::uint8_t, 8> kMagic = {'R', 'P', 'S', 'P', 'O', 'O', 'L', '\n'};
constexpr std::array<std::uint8_t, 8> kEnd = {'R', 'P', 'S', 'P', 'E', 'N', 'D', '\n'};
constexpr std::uint8_t kRecordTag = 'B';
constexpr std::size_t kChecksumBytes = 8;
/// All versions begin alike, so that another version is never taken for damage.
constexpr std::size_t kPreambleBytes = kMagic.size() + sizeof kVersion + kChecksumBytes;

static_assert(Format::kHeaderBytes == kPreambleBytes + wire_size<Owner>() + kChecksumBytes);
static_assert(wire_size<Record>() == 46, "the spool's records have changed: raise spool::kVersion");

/// A record of version 1, which releases before 0.7.0 wrote. Its copy is of run 0, and so is its user.
struct FirstRecord {
  protocol::BlockId block;
  protocol::AttemptId attempt;
  bool at_mark = false;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(block, attempt, at_mark, length); }
  explicit operator protocol::Copy() const {
    return {.block = {0, block.user, block.seq}, .attempt = attempt, .at_mark = at_mark, .length = length};
  }
};

/// Adds the checksum of all that was written from `start`.
std::uint64_t seal(WireWriter& out, const std::uint8_t* start, std::uint64_t seed) {
  const std::uint64_t checksum = XXH3_64bits_withSeed(start, out.at() - start, seed);
  out.put(checksum);
  return checksum;
}

/// Whether the first `size` bytes are there, and end in their checksum.
bool is_sealed(Bytes bytes, std::size_t size, std::uint64_t seed) {
  std::uint64_t found = 0;
  return size <= bytes.size() && WireReader(bytes.subspan(size - kChecksumBytes)).get(found) &&
         found == XXH3_64bits_withSeed(bytes.data(), size - kChecksumBytes, seed);
}

bool starts_with(Bytes bytes, Bytes start) {
  return bytes.size() >= start.size() && std::ranges::equal(bytes.first(start.size()), start);
}

}  // namespace

Owner owner_of(const protocol::Settings& settings, NodeId server, std::int64_t epoch) {
  return {epoch, server, static_cast<std::uint32_t>(settings.users_per_site())};
}

Format::Format(const Owner& owner, std::uint32_t version) : owner_(owner) {
  WireWriter out(header_.data());
  out.put(kMagic, version);
  seal(out, header_.data(), 0);
  out.put(owner);
  seed_ = seal(out, header_.data(), 0);
}

std::size_t Format::append(std::uint8_t* write, std::size_t size, protocol::Copy copy, Bytes block) const {
  WireWriter out(write + (size == 0 ? begin(write) : size));
  const std::uint8_t* start = out.at();
  copy.length = static_cast<std::uint32_t>(block.size());
  out.put(kRecordTag, Record{copy});
  out.put_bytes(block);
  seal(out, start, seed_);
  return out.at() - write;
}

std::size_t Format::begin(std::uint8_t* write) const {
  std::ranges::copy(header_, write);
  return kHeaderBytes;
}

Bytes Format::pad(std::uint8_t* write, std::size_t size) {
  std::fill(write + size, write + padded(size), 0);
  return {write, padded(size)};
}

Bytes Format::pad_and_end(std::uint8_t* write, std::size_t size) {
  const std::size_t end = pad(write, size).size();
  std::ranges::copy(kEnd, write + end);
  return pad(write, end + kEnd.size());
}

Reading Format::read(Bytes file, const Visit& visit) const {
  const Format first(owner_, 1);
  return starts_with(file, Bytes(first.header_).first(kPreambleBytes))
             ? first.read_as<FirstRecord>(file, visit)
             : read_as<Record>(file, visit);
}

template <typename Stored>
Reading Format::read_as(Bytes file, const Visit& visit) const {
  if (!starts_with(file, header_)) {
    const bool our_version = starts_with(file, Bytes(header_).first(kPreambleBytes));
    if (!is_sealed(file, our_version ? kHeaderBytes : kPreambleBytes, 0)) return Reading::kTorn;
    const bool our_epoch = starts_with(file, Bytes(header_).first(kPreambleBytes + sizeof Owner::epoch));
    return our_version && !our_epoch ? Reading::kOtherPool : Reading::kForeign;
  }
  while (!file.empty() && !starts_with(file, kEnd)) {
    std::size_t size = 1;
    if (starts_with(file, header_)) {
      size = kHeaderBytes;
    } else if (file.front() != 0) {
      // There is no looking for the next record past damage: a device could have put one in its payload.
      Stored copy;
      if (!WireReader(file.subspan(1)).get(copy)) return Reading::kTorn;
      size = 1 + wire_size<Stored>() + copy.length + kChecksumBytes;
      if (!is_sealed(file, size, seed_)) return Reading::kTorn;
      visit(static_cast<protocol::Copy>(copy), file.subspan(1 + wire_size<Stored>(), copy.length));
    }
    file = file.subspan(size);
  }
  return Reading::kWhole;
}

}  // namespace ranpool::spool
