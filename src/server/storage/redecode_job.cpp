#include "server/storage/redecode_job.h"

#include <bit>

#include "protocol/block_check.h"
#include "server/uplink/soft_store.h"

namespace ranpool::server {

bool RedecodeJob::load(protocol::Context& context, const protocol::CopyId& of_block, Buffer of_record) {
  const protocol::Settings& settings = context.settings;
  id = of_block;
  record = std::move(of_record);
  WireReader reader(record.bytes());
  for (protocol::KeptAttempt kept; !reader.rest().empty();) {
    if (!reader.get(kept) || attempts.size() == attempts.capacity()) return false;
    const protocol::PlanEntry entry{id.block(), kept.first_prb, kept.prbs, kept.mcs, kept.transmission};
    Bytes samples;
    if (!is_valid(settings, entry, phy::kMaxPrbs) || !protocol::is_plausible(kept.slot)) return false;
    if (kept.is_decoded()) {
      shape = &phy::shape(kept.prbs, kept.mcs);
      attempts.push_back({allocation_of(settings, kept.slot, entry)});
      progress = context.arena.copy_of(reader.rest());
      passed = progress && progress.size() == shape->bytes &&
               protocol::block_check_passes(id.user, id.seq, block());
      return passed;
    }
    if (kept.width < 2 || kept.width > 16 || !std::has_single_bit(kept.streams) ||
        kept.streams > phy::kMaxStreams ||
        !reader.get_bytes(phy::sample_bytes(kept.streams, kept.prbs, kept.width), samples)) {
      return false;
    }
    attempts.push_back({allocation_of(settings, kept.slot, entry), kept.width, samples.data(), kept.streams});
    if (kept.prbs != attempts[0].allocation.prbs || kept.mcs != attempts[0].allocation.mcs) return false;
  }
  if (attempts.empty()) return false;
  const phy::Allocation& first = attempts[0].allocation;
  shape = &phy::shape(first.prbs, first.mcs);
  progress = context.arena.buffer(phy::progress_bytes(first.prbs, first.mcs));
  phy::Config widest = settings.phy;
  widest.antennas = std::ranges::max(attempts, {}, &phy::Reception::streams).streams;
  widest.combine_at_radio = false;
  scratch = context.arena.buffer(phy::scratch_bytes(widest, first.prbs, phy::kMaxTransmissions));
  if (!progress || !scratch) return false;
  decoding.progress = progress.data();
  decoding.scratch = scratch.data();
  task_count = shape->code_blocks;
  sweeps_left = 2 * task_count;
  by_table = phy::expected_decode_cost(settings.phy, first.prbs, first.mcs);
  return true;
}

// A server combines at most one attempt of each transmission, in order.
bool RedecodeJob::next_combination() {
  if (combination.size() <= 1 && (combination.empty() || combination.front() == 0)) {
    if (sweeps_left-- == 0) return false;
    decoding.is_patient = sweeps_left < task_count;
    combination = {attempts.size()};
  }
  const auto transmission = [&](std::size_t index) { return attempts[index].allocation.transmission; };
  std::size_t index = combination.back();
  combination.pop_back();
  while (index-- > 0) {
    if (combination.empty() || transmission(index) < transmission(combination.back()))
      combination.push_back(index);
  }
  decoding.reception_count = static_cast<int>(combination.size());
  std::transform(combination.rbegin(), combination.rend(), decoding.receptions.begin(),
                 [&](std::size_t chosen) { return attempts[chosen]; });
  return true;
}

Nanos RedecodeJob::finish(phy::Phy& phy) {
  const bool crc_passed = phy.finish(decoding);
  passed = crc_passed && protocol::block_check_passes(id.user, id.seq, block());
  // CRCs that passed a wrong block must not be believed next time.
  decoding.resume = !crc_passed;
  return 0;
}

}  // namespace ranpool::server
