#pragma once

#include <boost/container/static_vector.hpp>

#include "protocol/block_check.h"
#include "protocol/context.h"
#include "protocol/recovery_messages.h"
#include "server/storage/readings.h"

namespace ranpool::server {

/// Decodes a block from its radio unit's record. Nobody knows any longer which of the attempts the first
/// decoding combined, so the job is run for one possible combination after another, the likeliest first. Each
/// starts afresh, and the block may take its code blocks from several, as it may have then.
/// The record alone says how each was sent and how many
/// antennas took it, since the configuration may have changed.
struct RedecodeJob final : node::Job {
  /// False if the record is malformed, or there is no memory. One that is the block itself has `passed`.
  bool load(protocol::Context& context, const protocol::CopyId& of_block, Buffer of_record);
  /// False if there is none left.
  bool next_combination();
  bool ends_sweep() const { return combination.size() == 1 && combination.front() == 0; }
  MutableBytes block() const {
    return {progress.data(), protocol::checked_bytes(check, attempts[0].pusch.bytes())};
  }

  Nanos prepare(phy::Phy& phy) override { return phy.prepare(decoding); }
  Nanos run_task(int task, phy::Phy& phy) override { return phy.decode(decoding, task); }
  Nanos finish(phy::Phy& phy) override;

  protocol::CopyId id;
  protocol::BlockCheck check = protocol::BlockCheck::kPool;
  boost::container::static_vector<phy::Reception, protocol::KeptAttempt::kMostPerBlock> attempts;
  phy::Decoding decoding;
  Buffer record;
  Buffer progress;
  Buffer scratch;
  /// Indices of attempts, latest first.
  boost::container::static_vector<std::size_t, phy::kMaxTransmissions> combination;
  /// The second has the most iterations, in case the first decoding was allowed more than today.
  int sweeps_left = 2;
  Readings readings;
  bool passed = false;
};

}  // namespace ranpool::server
