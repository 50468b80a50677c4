#include "server/storage/redecode_job.h"

#include "phy/either_phy.h"
#include "protocol/pusch_wire.h"

namespace ranpool::server {

bool RedecodeJob::load(protocol::Context& context, const protocol::CopyId& of_block, Buffer of_record) {
  const protocol::Settings& settings = context.settings;
  id = of_block;
  record = std::move(of_record);
  WireReader reader(record.bytes());
  for (protocol::KeptAttempt kept; !reader.rest().empty();) {
    Bytes tail;
    if (!reader.get(kept) || !reader.get_bytes(kept.pusch.tail_bytes(), tail) ||
        !protocol::is_plausible(kept.slot))
      return false;
    const auto [pusch, fault] = protocol::unpack(settings, id.user, kept, tail);
    if (fault || attempts.size() == attempts.capacity()) return false;
    check = kept.block_check();
    if (kept.is_decoded()) {
      attempts = {{pusch}};
      progress = context.arena.copy_of(reader.rest());
      passed = progress && progress.size() == block().size() &&
               protocol::block_check_passes(id.user, id.seq, block());
      return passed;
    }
    Bytes samples;
    if (kept.width < 2 || kept.width > 16 || !reader.get_bytes(phy::sample_bytes(pusch, kept.width), samples))
      return false;
    attempts.push_back({pusch, kept.width, samples.data()});
    if (nr::find_retransmission_fault(attempts[0].pusch.pdu, pusch.pdu)) return false;
  }
  if (attempts.empty()) return false;
  const phy::Pusch& first = attempts[0].pusch;
  progress = context.arena.buffer(phy::progress_bytes(first) + protocol::kBlockCheckBytes);
  std::size_t most_scratch = 0;
  for (const phy::Reception& attempt : attempts)
    most_scratch = std::max(most_scratch, phy::patient_scratch_bytes(settings.phy, attempt.pusch));
  scratch = context.arena.buffer(phy::kMaxTransmissions * most_scratch);
  if (!progress || !scratch) return false;
  // A modelled decoder writes no CRC.
  std::ranges::fill(progress.bytes(), 0);
  decoding.tries_all = true;
  decoding.progress = progress.data();
  decoding.scratch = scratch.data();
  decoding.needs_parity = protocol::needs_parity(check, first.code_blocks());
  decoding.has_longer_check = check == protocol::BlockCheck::kPool;
  task_count = first.code_blocks();
  by_table = phy::cost(settings.phy, first);
  return true;
}

// A server combines at most one attempt of each transmission, in order.
bool RedecodeJob::next_combination() {
  if (combination.empty() || ends_sweep()) {
    if (sweeps_left-- == 0) return false;
    decoding.is_patient = sweeps_left == 0;
    combination = {attempts.size()};
  }
  const auto transmission = [&](std::size_t index) { return attempts[index].pusch.transmission; };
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
  const phy::Progress own(decoding);
  const auto passes = [&] {
    return phy.finish(decoding) && protocol::accept_decoded(check, id.user, id.seq, block());
  };
  const bool is_new = readings.add(own, nr::make_format(attempts[0].pusch.pdu));
  passed = passes() || (is_new && readings.try_latest(own, passes)) ||
           (ends_sweep() && readings.try_all(own, passes));
  return 0;
}

}  // namespace ranpool::server
