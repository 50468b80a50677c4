#include "server/jobs.h"

#include "history/digest.h"
#include "protocol/block_check.h"

namespace ranpool::server {

Nanos DecodeJob::run_task(int task, phy::Phy& phy) {
  Nanos cost = 0;
  for (int code_block = task; code_block < shape->code_blocks; code_block += task_count) {
    cost += phy.decode(decoding, code_block);
  }
  return cost;
}

Nanos DecodeJob::finish(phy::Phy& phy) {
  crc_passed = phy.finish(decoding);
  passed =
      crc_passed && (trusts_crc || protocol::block_check_passes(entry.block.user, entry.block.seq, block()));
  if (passed) digest = history::digest(block());
  if (passed || !soft_bits) return 0;
  return phy.soft_bits(decoding.receptions[decoding.reception_count - 1], soft_bits.bytes());
}

Nanos EncodeJob::run_task(int task, phy::Phy& phy) {
  Nanos cost = 0;
  for (const Block& block : blocks) {
    if (block.task % task_count == task) cost += phy.encode(block.allocation, block.bytes, block.symbols);
  }
  return cost;
}

}  // namespace ranpool::server
