#include "daemon/state/part_table.h"

#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace ranpool::daemon {
namespace {

/// A later one replaces an earlier. One of zeros is the table's end.
struct Entry {
  std::uint32_t node = 0;
  Part part{};
  PartTable::Extent extent;
  std::uint64_t unused = 0;  ///< so that none straddles a page
};

// Twice the parts of the largest pool. Only those in use take room.
constexpr std::uint64_t kMostEntries = 1 << 17;
constexpr std::uint64_t kSmallPartBytes = 256;

std::uint64_t round_up(std::uint64_t size, std::uint64_t unit) { return (size + unit - 1) / unit * unit; }

void write_at(const live::Descriptor& file, std::uint64_t offset, const void* data, std::size_t size) {
  const ssize_t written = pwrite(file.number(), data, size, static_cast<off_t>(offset));
  if (std::cmp_not_equal(written, size))
    throw std::system_error(written < 0 ? errno : ENOSPC, std::generic_category(), "cannot write the state");
}

template <typename T>
T read_at(const live::Descriptor& file, std::uint64_t offset) {
  T value{};
  const auto got = static_cast<int>(pread(file.number(), &value, sizeof value, static_cast<off_t>(offset)));
  return live::checked(got, "cannot read the state") == sizeof value ? value : T{};
}

}  // namespace

Stamp Stamp::of(const live::Descriptor& file) { return read_at<Stamp>(file, 0); }
void Stamp::write_to(const live::Descriptor& to) const { write_at(to, 0, this, sizeof *this); }

PartTable::PartTable(const live::Descriptor& file)
    : PartTable(file, std::max(Stamp::of(file).table, kPageBytes)) {}

PartTable::PartTable(const live::Descriptor& file, std::uint64_t offset)
    : file_(&file), offset_(offset), end_(offset + kMostEntries * sizeof(Entry)) {
  for (; entries_ < kMostEntries; ++entries_) {
    const auto entry = read_at<Entry>(file, offset + entries_ * sizeof(Entry));
    if (entry.part == Part{}) break;
    parts_[{NodeId::from_raw(static_cast<std::uint16_t>(entry.node)), entry.part}] = entry.extent;
    end_ = std::max(end_, entry.extent.offset + entry.extent.size);
  }
}

std::optional<PartTable::Extent> PartTable::find(NodeId node, Part part) const {
  const auto found = parts_.find({node, part});
  return found == parts_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<NodeId> PartTable::nodes_with(Part part) const {
  std::vector<NodeId> nodes;
  for (const auto& [key, extent] : parts_) {
    if (key.second == part) nodes.push_back(key.first);
  }
  return nodes;
}

std::vector<std::uint8_t> PartTable::read(NodeId node, Part part) const {
  const Extent extent = find(node, part).value_or(Extent{});
  std::vector<std::uint8_t> bytes(extent.size);
  live::checked(
      static_cast<int>(pread(file_->number(), bytes.data(), bytes.size(), static_cast<off_t>(extent.offset))),
      "cannot read the state");
  return bytes;
}

PartTable::Extent PartTable::add(NodeId node, Part part, std::size_t size, Bytes content) {
  // After all that the file has, since a writer that died may have left a part without its entry.
  struct stat status {};
  live::checked(fstat(file_->number(), &status), "fstat");
  const std::uint64_t unit = part == Part::kControl ? kSmallPartBytes : kPageBytes;
  const Extent extent{round_up(std::max<std::uint64_t>(end_, status.st_size), unit), size};
  live::checked(ftruncate(file_->number(), static_cast<off_t>(extent.offset + round_up(size, unit))),
                "cannot size the nodes' memory");
  if (!content.empty()) write_at(*file_, extent.offset, content.data(), content.size());
  adopt(node, part, extent);
  return extent;
}

void PartTable::adopt(NodeId node, Part part, Extent extent) {
  if (entries_ == kMostEntries)
    throw std::system_error(ENOSPC, std::generic_category(), "the state's table is full");
  const Entry entry{node.raw(), part, extent};
  write_at(*file_, offset_ + entries_++ * sizeof(Entry), &entry, sizeof entry);
  parts_[{node, part}] = extent;
  end_ = std::max(end_, extent.offset + extent.size);
}

}  // namespace ranpool::daemon
