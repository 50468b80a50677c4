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

// A run has no gaps, so each message's headers are known but for its length, and need only be compared.
bool SampleRuns::copy_run(const Run& run, Slot slot, std::uint8_t* symbols) const {
  // A local, since a store of bytes could change a member and it would be loaded again.
  const Section section = section_;
  const std::uint32_t timing = PlaneHeader::timing_of(section.first_tick(slot), 0);
  const std::size_t prb_bytes = section.prb_bytes();
  int place = run.first;
  int prb = place % section.prbs;
  int symbol = section.first_symbol + place / section.prbs % section.symbols;
  int antenna = place / section.prbs / section.symbols;
  const bool good = for_each_message(run.messages.bytes, [&](std::uint8_t type, Bytes payload) {
    WireReader reader(payload);
    PlaneHeader plane;
    SectionHeader header;
    CompressionHeader compression;
    if (type != kIqData || !reader.get(plane, header, compression)) return false;
    const auto [first_prb, prbs] = header.range(section.prbs);
    if (plane.eaxc != PlaneHeader::eaxc_of(section.eaxc, antenna) || plane.timing != (timing | symbol) ||
        header.id() != section.id_at(prb) || header.skips() || first_prb != section.first_prb + prb ||
        compression.byte != CompressionHeader::of(section.width).byte || prb + prbs > section.prbs ||
        place + prbs > run.end || reader.rest().size() != prbs * prb_bytes) {
      return false;
    }
    copy_bytes(reader.rest(), symbols + place * prb_bytes);
    place += prbs;
    prb += prbs;
    if (prb < section.prbs) return true;
    prb = 0;
    if (++symbol == section.end_symbol()) {
      symbol = section.first_symbol;
      ++antenna;
    }
    return true;
  });
  return good && place == run.end;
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
