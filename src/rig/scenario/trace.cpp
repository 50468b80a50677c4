#include "rig/scenario/trace.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <queue>
#include <span>

#include "base/error.h"
#include "rig/scenario/trace_users.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using File = std::shared_ptr<std::FILE>;
using RunCursor = RowCursor<WrittenRow>;

constexpr std::uint32_t kMagic = 0x73776F72;
constexpr std::uint32_t kVersion = 1;
constexpr std::uint64_t kRowsPerRead = 512;
/// Sorted in memory at once: 5 MB.
constexpr std::size_t kRowsPerRun = std::size_t{1} << 18;

File owned(std::FILE* file, std::string_view name) {
  if (file == nullptr)
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot open {}", name));
  return {file, [](std::FILE* open) { std::fclose(open); }};
}

File temporary_file() { return owned(std::tmpfile(), "a temporary file for the trace"); }

void check_written(bool written) {
  if (!written) throw std::system_error(errno, std::generic_category(), "cannot write the sorted trace");
}

template <typename T>
void write(const File& file, const T* items, std::size_t count) {
  check_written(count == 0 || fwrite_unlocked(items, sizeof(T), count, file.get()) == count);
}

template <typename T>
bool read_at(int file, std::uint64_t offset, T* items, std::size_t count) {
  const std::size_t bytes = count * sizeof(T);
  return pread(file, items, bytes, static_cast<off_t>(offset)) == static_cast<ssize_t>(bytes);
}

std::uint64_t order_of(const TraceRow& row) { return std::uint64_t{row.site} << 32 | row.slot; }

/// Writes the rows to `to` in sorted runs, and returns a cursor over each.
std::vector<RunCursor> sorted_runs(const fs::path& csv, const protocol::Settings& settings,
                                   const TraceGuide& guide, const File& to, std::string& reading) {
  std::vector<RunCursor> runs;
  std::vector<WrittenRow> run;
  const auto end_run = [&] {
    std::ranges::stable_sort(run, {}, [](const WrittenRow& row) { return order_of(row); });
    write(to, run.data(), run.size());
    runs.emplace_back(fileno(to.get()), runs.size() * kRowsPerRun * sizeof(WrittenRow), run.size());
    run.clear();
  };
  reading = read_trace_csv(csv, settings, guide, [&](const WrittenRow& row) {
    run.push_back(row);
    if (run.size() == kRowsPerRun) end_run();
  });
  end_run();
  check_written(std::fflush(to.get()) == 0);
  return runs;
}

template <typename Take>
void merge(std::vector<RunCursor>& runs, const Take& take) {
  using Head = std::pair<std::uint64_t, std::size_t>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  for (std::size_t run = 0; run < runs.size(); ++run) {
    if (const WrittenRow* row = runs[run].peek()) heads.emplace(order_of(*row), run);
  }
  while (!heads.empty()) {
    const std::size_t run = heads.top().second;
    heads.pop();
    const WrittenRow* row = runs[run].peek();
    for (; row != nullptr && (heads.empty() || Head(order_of(*row), run) < heads.top());
         row = runs[run].peek()) {
      take(*row);
      runs[run].pop();
    }
    if (row != nullptr) heads.emplace(order_of(*row), run);
  }
}

}  // namespace

template <typename Row>
RowCursor<Row>::RowCursor(int file, std::uint64_t offset, std::uint64_t rows)
    : file_(file),
      offset_(offset),
      unread_(rows),
      buffer_(std::min(rows, kRowsPerRead)),
      next_(buffer_.size()) {}

template <typename Row>
bool RowCursor<Row>::refill() {
  if (unread_ == 0) return false;
  buffer_.resize(std::min(unread_, kRowsPerRead));
  if (!read_at(file_, offset_, buffer_.data(), buffer_.size())) {
    throw std::runtime_error("cannot read the sorted trace");
  }
  offset_ += buffer_.size() * sizeof(Row);
  unread_ -= buffer_.size();
  next_ = 0;
  return true;
}

template class RowCursor<TraceRow>;

Trace::Trace(const fs::path& file, const protocol::Settings& settings, const TraceGuide& guide)
    : sites_(settings.sites), prbs_per_site_(settings.carriers_per_site * settings.prbs) {
  const auto word = [](int value) { return static_cast<std::uint32_t>(value); };
  header_.identity = {kMagic,
                      kVersion,
                      word(settings.sites),
                      word(settings.carriers_per_site),
                      word(settings.users_per_carrier),
                      word(settings.prbs)};
  if (file.extension() == kSavedExtension) {
    open_saved(file);
  } else {
    sort_csv(file, settings, guide);
  }
}

void Trace::open_saved(const fs::path& file) {
  file_ = owned(std::fopen(file.c_str(), "rbe"), file.string());
  Header found;
  const int descriptor = fileno(file_.get());
  if (!read_at(descriptor, 0, &found, 1) || found.identity != header_.identity ||
      !read_at(descriptor, sizeof(Header), sites_.data(), sites_.size()) || fs::file_size(file) != size()) {
    throw InputError(fmt::format(
        "{}: this is not a whole trace saved for a network of this size; name the CSV file instead",
        file.string()));
  }
  header_ = found;
}

void Trace::sort_csv(const fs::path& file, const protocol::Settings& settings, const TraceGuide& guide) {
  const File runs_file = temporary_file();
  std::vector<RunCursor> runs = sorted_runs(file, settings, guide, runs_file, reading_);

  file_ = temporary_file();
  check_written(std::fseek(file_.get(), static_cast<long>(offset_of(0)), SEEK_SET) == 0);
  header_.first_slot = UINT32_MAX;
  TraceUsers users(settings);
  merge(runs, [&](const WrittenRow& written) {
    const std::optional<int> place = users.place_of(written, written.written_user);
    if (!place) {
      throw InputError(fmt::format("{}:{}: more users send in this carrier's slot than carrier.users allows",
                                   file.string(), written.line));
    }
    TraceRow row = static_cast<const TraceRow&>(written);
    row.user = *place;
    write(file_, &row, 1);
    ++sites_[row.site].rows;
    sites_[row.site].prbs += row.prbs;
    header_.first_slot = std::min(header_.first_slot, row.slot);
    header_.last_slot = std::max(header_.last_slot, row.slot);
  });
  for (std::size_t site = 1; site < sites_.size(); ++site) {
    sites_[site].first_row = sites_[site - 1].first_row + sites_[site - 1].rows;
  }
  check_written(std::fseek(file_.get(), 0, SEEK_SET) == 0);
  write(file_, &header_, 1);
  write(file_, sites_.data(), sites_.size());
  check_written(std::fflush(file_.get()) == 0);
}

std::uint64_t Trace::offset_of(std::uint64_t row) const {
  return sizeof(Header) + sites_.size() * sizeof(Site) + row * sizeof(TraceRow);
}

TraceCursor Trace::rows(int site, std::uint64_t first) const {
  const Site& entry = sites_.at(site);
  first = std::min(first, entry.rows);
  return {fileno(file_.get()), offset_of(entry.first_row + first), entry.rows - first};
}

double Trace::load(int site) const {
  return static_cast<double>(sites_.at(site).prbs) / prbs_per_site_ / (header_.last_slot + 1.0);
}

void Trace::save(const fs::path& file) const {
  // Unlinked rather than truncated, since it may be the file that this trace has open.
  fs::remove(file);
  const File out = owned(std::fopen(file.c_str(), "wbe"), file.string());
  std::vector<char> buffer(std::size_t{1} << 20);
  for (std::uint64_t offset = 0; offset < size(); offset += buffer.size()) {
    const std::size_t bytes = std::min<std::uint64_t>(buffer.size(), size() - offset);
    check_written(read_at(fileno(file_.get()), offset, buffer.data(), bytes));
    write(out, buffer.data(), bytes);
  }
  check_written(std::fflush(out.get()) == 0);
}

}  // namespace ranpool::rig
