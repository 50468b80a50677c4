#include "fronthaul/sample_runs.h"

#include "base/prefetch.h"

namespace ranpool::fronthaul {
namespace {

// Over half of a full datagram is samples, and a site that is asked to resend cuts the section a second way.
std::size_t most_runs(const Section& section, std::size_t mtu) { return 2 * (2 * section.bytes() / mtu + 2); }

}  // namespace

SampleRuns::SampleRuns(Arena& arena, const Section& section, std::size_t mtu, bool in_two)
    : runs_(arena, most_runs(section, mtu) + (in_two ? 2 * section.antennas : 0)), section_(section) {}

SampleRuns::SampleRuns(Arena& arena, const SampleRuns& whole)
    : runs_(arena, whole.joined_),
      first_(whole.runs_[0].messages.bytes),
      section_(whole.section_),
      covered_(whole.covered_) {
  count_ = joined_ = static_cast<std::uint16_t>(runs_.size());
  std::copy_n(whole.runs_.begin(), count_, runs_.begin());
}

bool SampleRuns::add(const SampleRun& run, Slice messages) {
  const int end = run.first + run.count;
  if (run.section != section_.id || run.width != section_.width || run.count == 0 || end > section_.places())
    return false;
  if (end <= covered_ || count_ == runs_.size()) return true;

  const std::span<Run> apart = runs_.span().subspan(joined_, count_ - joined_);
  const auto next = std::ranges::upper_bound(apart, int{run.first}, {}, &Run::first);
  if (next != apart.begin() && std::prev(next)->end >= end) return true;
  const auto place = runs_.begin() + joined_ + (next - apart.begin());
  std::move_backward(place, runs_.begin() + count_, runs_.begin() + count_ + 1);
  *place = {std::move(messages), run.first, end};
  for (++count_; joined_ < count_ && runs_[joined_].first <= covered_; ++joined_)
    covered_ = std::max(covered_, runs_[joined_].end);
  return true;
}

bool SampleRuns::copy_run(const Run& run, Slot slot, std::uint8_t* symbols) const {
  int next = run.first;
  const auto copy = [&](const Piece& piece) {
    if (piece.place_in(section_) != next) return false;
    copy_bytes(piece.data, symbols + next * section_.prb_bytes());
    next += piece.part.prbs;
    return true;
  };
  const bool good = for_each_message(run.messages.bytes, [&](std::uint8_t type, Bytes payload) {
    return type == kIqData && for_each_piece(payload, section_.first_tick(slot), copy);
  });
  return good && next == run.end;
}

void SampleRuns::fetch() const {
  __builtin_prefetch(runs_.span().data());
  prefetch(first_);
}

bool SampleRuns::copy_to(Slot slot, std::uint8_t* symbols) const {
  if (first_.empty()) prefetch(runs_[0].messages.bytes);
  for (std::size_t index = 0; index < joined_; ++index) {
    if (index + 1 < joined_) prefetch(runs_[index + 1].messages.bytes);
    if (copy_run(runs_[index], slot, symbols)) continue;
    std::fill_n(symbols, section_.bytes(), 0);
    return false;
  }
  return true;
}

}  // namespace ranpool::fronthaul
