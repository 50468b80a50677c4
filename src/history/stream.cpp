#include "history/stream.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "history/file.h"

namespace ranpool::history {
namespace {

constexpr std::size_t kRunBytes = std::size_t{1} << 20;

Bytes whole_records(Bytes bytes) {
  std::size_t end = 0;
  while (const std::size_t size = first_record(bytes.subspan(end)).size()) end += size;
  return bytes.first(end);
}

}  // namespace

Stream::Stream(std::filesystem::path file) : file_(std::move(file)) {
  std::array<std::uint8_t, sizeof(FileHeader)> bytes{};
  const std::size_t got = File(file_, File::Mode::kRead).read(0, bytes);
  header_ = std::bit_cast<FileHeader>(bytes);
  if (got != bytes.size() || header_.magic != FileHeader::kMagic) {
    throw InputError(fmt::format("{}: not a history file", file_.string()));
  }
  if (header_.version != FileHeader::kVersion) {
    throw InputError(fmt::format("{}: history format {}, but this program reads format {}", file_.string(),
                                 header_.version, FileHeader::kVersion));
  }
  const std::uint64_t length = std::filesystem::file_size(file_) - sizeof(FileHeader);
  if (length < header_.length) {
    throw InputError(fmt::format("{}: cut short, at {} of {} bytes", file_.string(), length, header_.length));
  }
}

void Stream::read_runs(const std::function<void(Bytes)>& take) const {
  if (file_.empty()) return take(records_);
  const File file(file_, File::Mode::kRead);
  std::vector<std::uint8_t> buffer(std::min<std::uint64_t>(kRunBytes, header_.length));
  for (std::uint64_t at = 0; at < header_.length;) {
    const MutableBytes room = MutableBytes(buffer).first(std::min(buffer.size(), header_.length - at));
    const Bytes run = whole_records(room.first(file.read(sizeof(FileHeader) + at, room)));
    if (run.empty()) damaged();
    take(run);
    at += run.size();
  }
}

void Stream::damaged() const {
  throw InputError(fmt::format("{}: a record is damaged", file_.empty() ? node().name() : file_.string()));
}

std::vector<Stream> open_streams(const std::filesystem::path& run_dir) {
  const std::filesystem::path folder = folder_of(run_dir);
  if (!std::filesystem::is_directory(folder)) {
    throw InputError(fmt::format("{}: no such folder; give the --out folder of a run", folder.string()));
  }
  std::vector<Stream> streams;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::optional<NodeId> node = NodeId::parse(entry.path().filename().string());
    if (!node) continue;
    const NodeId recorded = streams.emplace_back(entry.path()).node();
    if (recorded != *node) {
      throw InputError(fmt::format("{}: this is the history of {}", entry.path().string(), recorded.name()));
    }
  }
  std::ranges::sort(streams, {}, &Stream::node);
  return streams;
}

}  // namespace ranpool::history
