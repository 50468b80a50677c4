#include "rig/traffic/upload.h"

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/wire.h"
#include "protocol/block_check.h"
#include "protocol/block_limit.h"
#include "rig/traffic/channel.h"
#include "rig/traffic/link_adaptation.h"

namespace ranpool::rig {
namespace {
using BytesLeft = std::uint32_t;
}

Upload::Upload(const Scenario& scenario, int site) {
  const Traffic& traffic = scenario.traffic;
  if (traffic.file.empty() || scenario.settings.site_of_user(traffic.file_user) != site) return;
  file_.resize(std::filesystem::file_size(traffic.file));
  if (!std::ifstream(traffic.file, std::ios::binary)
           .read(reinterpret_cast<char*>(file_.data()), std::ssize(file_))) {
    throw InputError("cannot read " + traffic.file.string());
  }

  const Channel channel(scenario, site);
  Random random(scenario.seed);
  block_.user = traffic.file_user;
  const CarrierId carrier = scenario.settings.carrier_of(block_.user);
  block_.prbs = std::min(
      {traffic.file_prbs, protocol::most_block_prbs(scenario.settings), scenario.settings.prbs_of(carrier)});
  block_.mean_snr_db = channel.mean_snr_db(block_.user);
  const LinkAdaptation link(scenario, carrier, Direction::kUplink);
  block_.layers = link.choose_layers(block_.mean_snr_db);
  block_.mcs = link.choose_mcs(block_.mean_snr_db, block_.prbs, block_.layers, random);
  // The smallest block, 4 PRBs at MCS 0, has 16 bytes.
  bytes_per_block_ = protocol::checked_bytes(scenario.settings.carrier(carrier).block_check,
                                             phy::short_block_bytes(block_.prbs, block_.mcs, block_.layers)) -
                     sizeof(BytesLeft) - protocol::kBlockCheckBytes;
  blocks_ = std::max<Seq>(1, (file_.size() + bytes_per_block_ - 1) / bytes_per_block_);
}

NewBlock Upload::block(Slot slot) const {
  NewBlock block = block_;
  block.arrived = slot;
  return block;
}

void Upload::fill(Seq seq, MutableBytes block) const {
  const Bytes left = Bytes(file_).subspan(seq * bytes_per_block_);
  std::ranges::fill(block, 0);
  WireWriter(block.data()).put(static_cast<BytesLeft>(left.size()));
  std::copy_n(left.begin(), std::min(left.size(), bytes_per_block_), block.begin() + sizeof(BytesLeft));
}

}  // namespace ranpool::rig
