#include "rig/application/downlink_source.h"

#include <utility>

#include "daemon/ends/submit_record.h"
#include "history/digest.h"
#include "rig/application/real_pdsch.h"
#include "rig/scenario/site_loads.h"

namespace ranpool::rig {
namespace {
constexpr std::uint64_t kPayloadLabel = 0x646E6C64;
}

DownlinkSource::DownlinkSource(const Scenario& scenario, int upper, history::Recorder& history)
    : scenario_(scenario),
      history_(history),
      log_(log_state_, history),
      loads_(site_loads(scenario, Direction::kDownlink)),
      sites_(scenario.settings.sites),
      bytes_(scenario.settings.prbs * scenario.settings.dl_layers * nr::kDataElementsPerPrb) {
  const protocol::Settings& settings = scenario.settings;
  blocks_.reserve(settings.prbs);
  if (scenario.traffic.whole_pdsch_share > 0) {
    pdschs_.reserve(settings.prbs);
    encoder_.emplace(settings.phy);
  }
  for (int index = upper; index < settings.sites; index += settings.uppers) site_at(index);
  history_.record(history::Asked{asked_});
}

DownlinkSource::Site& DownlinkSource::site_at(int index) {
  if (sites_[index]) return *sites_[index];
  // NOLINTNEXTLINE(modernize-make-unique): an aggregate
  sites_[index].reset(new Site{{scenario_, index}, {scenario_, index, Direction::kDownlink, loads_}});
  Site& site = *sites_[index];
  const protocol::Settings& settings = scenario_.settings;
  const std::size_t users = settings.users_per_carrier;
  site.backlogs.resize(settings.users_per_site());
  site.demands.reserve(settings.carriers_per_site);
  for (int carrier = 0; carrier < settings.carriers_per_site; ++carrier) {
    site.demands.emplace_back(scenario_, site.model.of(carrier), site.channel,
                              index * settings.carriers_per_site + carrier, 0,
                              std::span(site.backlogs).subspan(carrier * users, users), log_);
  }
  return site;
}

std::span<const upper::DownlinkBlock> DownlinkSource::blocks(CarrierId carrier, Slot slot) {
  const protocol::Settings& settings = scenario_.settings;
  Site& site = site_at(settings.site_of_carrier(carrier));
  if (!std::exchange(site.has_begun, true)) {
    for (ModelDemand& demand : site.demands) demand.skip_to(slot);
  }
  if (std::exchange(asked_, slot) != slot) history_.record(history::Asked{slot});
  ModelDemand& demand = site.demands[carrier % settings.carriers_per_site];
  demand.advance(slot);
  if (!settings.carries(carrier, Direction::kDownlink, slot)) return {};
  blocks_.clear();
  pdschs_.clear();
  slot_ = slot;
  prbs_ = settings.prbs_of(carrier);
  next_prb_ = 0;
  next_byte_ = 0;
  demand.serve(*this);
  return blocks_;
}

int DownlinkSource::free_prbs() const { return prbs_ - next_prb_; }

const phy::Pdsch& DownlinkSource::add_whole_pdu(const upper::DownlinkBlock& block, Random random) {
  const CarrierId carrier = scenario_.settings.carrier_of(block.user);
  phy::Pdsch& pdsch = pdschs_.emplace_back();
  phy::expand(block.short_form(), carrier, scenario_.settings.carrier(carrier).numerology(), slot_, pdsch);
  make_realistic(pdsch, block.mcs, random);
  return pdsch;
}

void DownlinkSource::place(const NewBlock& block) {
  upper::DownlinkBlock sent{.user = block.user,
                            .first_prb = static_cast<std::uint16_t>(next_prb_),
                            .prbs = static_cast<std::uint16_t>(block.prbs),
                            .mcs = static_cast<std::uint8_t>(block.mcs),
                            .layers = static_cast<std::uint8_t>(block.layers)};
  const std::uint64_t seed = mix(mix(mix(scenario_.seed, kPayloadLabel), block.user), slot_);
  if (Random random(~seed); encoder_ && random.uniform() < scenario_.traffic.whole_pdsch_share)
    sent.pdsch = &add_whole_pdu(sent, random);
  const MutableBytes bytes(&bytes_[next_byte_],
                           sent.pdsch != nullptr ? sent.pdsch->pdu.tb_size
                                                 : phy::short_block_bytes(sent.prbs, sent.mcs, sent.layers));
  history::fill_payload(seed, bytes);
  sent.bytes = bytes;
  if (encoder_ && sent.pdsch != nullptr) {
    const std::uint64_t digest = phy::digest(*sent.pdsch, encoder_->encode(sent.pdsch->pdu, bytes));
    history_.record(daemon::digested_submit(slot_, sent, *sent.pdsch, digest, !blocks_.empty()));
  } else {
    history::Submit submit{slot_, sent.user, sent.first_prb, sent.prbs, sent.mcs, seed, false, sent.layers};
    submit.is_15_khz = scenario_.settings.carrier(scenario_.settings.carrier_of(sent.user)).scs_khz == 15;
    history_.record(submit);
  }
  blocks_.push_back(sent);
  next_prb_ += block.prbs;
  next_byte_ += bytes.size();
}

}  // namespace ranpool::rig
