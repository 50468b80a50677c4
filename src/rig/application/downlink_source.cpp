#include "rig/application/downlink_source.h"

#include <utility>

#include "api/ends/submit_record.h"
#include "history/digest.h"
#include "protocol/pdsch_wire.h"
#include "rig/application/real_pdsch.h"
#include "rig/scenario/carrier_mix.h"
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
  blocks_.reserve(protocol::kMaxDownlinkBlocks);
  const auto has_special = [](const CarrierKind& kind) { return kind.carrier.special_slot.downlink > 0; };
  if (scenario.traffic.whole_pdsch_share > 0 || std::ranges::any_of(carrier_kinds(settings), has_special)) {
    pdschs_.reserve(protocol::kMaxDownlinkBlocks);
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
  room_ = {settings, carrier, Direction::kDownlink, slot, demand.sharing()};
  is_shared_ = demand.sharing().users > 1;
  next_byte_ = 0;
  demand.serve(*this);
  return blocks_;
}

int DownlinkSource::free_prbs(int layers) const {
  return blocks_.size() < protocol::kMaxDownlinkBlocks ? room_.free_prbs(layers) : 0;
}

const phy::Pdsch& DownlinkSource::add_whole_pdu(const upper::DownlinkBlock& block, Random random) {
  const CarrierId carrier = scenario_.settings.carrier_of(block.user);
  phy::Pdsch& pdsch = pdschs_.emplace_back();
  phy::expand(block.short_form(), carrier, scenario_.settings.carrier(carrier).numerology(), slot_, pdsch);
  room_.shape().is_partial() ? room_.shape().fit(pdsch.pdu)
                             : make_realistic(pdsch, block.mcs, random, is_shared_);
  return pdsch;
}

void DownlinkSource::place(const NewBlock& block) {
  const auto [first_prb, first_layer] = room_.take(block.prbs, block.layers);
  upper::DownlinkBlock sent{.user = block.user,
                            .first_prb = static_cast<std::uint16_t>(first_prb),
                            .prbs = static_cast<std::uint16_t>(block.prbs),
                            .mcs = static_cast<std::uint8_t>(block.mcs),
                            .layers = static_cast<std::uint8_t>(block.layers),
                            .first_layer = static_cast<std::uint8_t>(first_layer),
                            .double_symbol = block.double_symbol};
  const std::uint64_t seed = mix(mix(mix(scenario_.seed, kPayloadLabel), block.user), slot_);
  if (Random random(~seed);
      encoder_ && (room_.shape().is_partial() || random.uniform() < scenario_.traffic.whole_pdsch_share))
    sent.pdsch = &add_whole_pdu(sent, random);
  const MutableBytes bytes(
      &bytes_[next_byte_],
      sent.pdsch != nullptr ? sent.pdsch->pdu.tb_size
                            : phy::short_block_bytes(sent.prbs, sent.mcs, sent.layers, sent.double_symbol));
  history::fill_payload(seed, bytes);
  sent.bytes = bytes;
  if (encoder_ && sent.pdsch != nullptr) {
    const std::uint64_t digest = phy::digest(*sent.pdsch, encoder_->encode(sent.pdsch->pdu, bytes));
    history_.record(daemon::digested_submit(slot_, sent, *sent.pdsch, digest, !blocks_.empty()));
  } else {
    history::Submit submit{slot_, sent.user, sent.first_prb, sent.prbs, sent.mcs, seed, false, sent.layers};
    submit.is_15_khz = scenario_.settings.carrier(scenario_.settings.carrier_of(sent.user)).scs_khz == 15;
    submit.follows = is_shared_ && !blocks_.empty();
    submit.first_layer = sent.first_layer;
    submit.double_symbol = sent.double_symbol;
    history_.record(submit);
  }
  blocks_.push_back(sent);
  next_byte_ += bytes.size();
}

}  // namespace ranpool::rig
