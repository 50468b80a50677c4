#include <gtest/gtest.h>

#include "rig/air/link_model.h"
#include "support/every_target.h"
#include "support/shared_link.h"

namespace ranpool {
namespace {

using Model = rig::Propagation::Model;
using Phone = SharedLink::Phone;

constexpr rig::Propagation kMoving{Model::kTdlB100, 100, 200, 400};

rig::AirConfig site_of(int antennas, rig::Propagation propagation = kMoving) {
  return {.phy = {.antennas = antennas, .combine_at_radio = true}, .propagation = propagation};
}

TEST(DmrsPorts, APhoneIsHeardOnAnyOfThemInBothSplits) {
  for (const bool equalises : {false, true}) {
    SharedLink link({.phy = {.antennas = 4, .combine_at_radio = equalises}, .propagation = kMoving});
    for (nr::PortMask ports = 1; ports < 1U << nr::kDmrsPorts; ++ports) {
      const int layers = std::popcount(ports);
      if (layers > nr::kMaxLayers) continue;
      const Phone phone{.form = {7, 9, layers > 2 ? 7 : 19, 0, layers, 0, ports > 15},
                        .snr_db = 32,
                        .reshape = [=](nr::PuschPdu& pdu) { pdu.dmrs_ports = ports; }};
      EXPECT_TRUE(link.delivers({&phone, 1})) << "ports " << ports << ", equalised " << equalises;
    }
  }
}

TEST(DmrsPorts, EachCarries256QamFromALatePhoneOnOneAntenna) {
  SharedLink link({.propagation = {.delay_ns = 900}});
  for (int layer = 0; layer < nr::kDmrsPorts; ++layer) {
    const Phone phone{{3, 40, 27, 0, 1, layer, true}, 45};
    ASSERT_TRUE(link.delivers({&phone, 1})) << layer;
    EXPECT_NEAR(link.decode(0).measured.delay_ns, 900, 60) << layer;
  }
}

RANPOOL_EVERY_TARGET_SUITE(Arrays);

TEST_P(Arrays, DeadAntennasAndAJammedOneCostNoBlock) {
  const rig::AirConfig config = site_of(16);
  SharedLink link(config);
  std::vector<rig::Uplink::Sender> senders;
  for (const phy::Pusch& pusch : link.plan(SharedLink::alike(3, 2, 10, 12, 18)))
    senders.push_back({pusch, link.transmission(pusch)});
  rig::Uplink::of_this_thread().arrive_together(config, senders);
  const auto heard = rig::Uplink::of_this_thread().heard_on(senders[0].pusch);
  std::vector<nr::Iq> samples(heard.size() + nr::kPadding);
  std::ranges::copy(heard, samples.begin());
  const auto separate = [&] {
    for (const site::UplinkSection& one : link.sections())
      phy::compress_uplink(one.pusch, std::span(samples).first(heard.size()), one.width, one.samples,
                           {one.sharing});
  };
  const int each = nr::grid_elements(10);
  std::fill_n(samples.begin(), 5 * each, nr::Iq{});
  Random random(1);
  for (nr::Iq& sample : std::span(samples).subspan(9 * each, each))
    sample = {static_cast<std::int16_t>(random()), static_cast<std::int16_t>(random())};
  separate();
  for (int phone = 0; phone < 3; ++phone) EXPECT_TRUE(link.decode(phone).is_delivered) << phone;
  for (const nr::Iq stuck : {nr::Iq{}, nr::Iq{-32768, -32768}}) {
    std::ranges::fill(samples, stuck);
    separate();
    EXPECT_FALSE(link.decode(0).is_delivered);
  }
}

TEST_P(Arrays, SeparateAsManyLayersAsTheyMay) {
  for (const auto [antennas, phones, layers] : std::initializer_list<std::array<int, 3>>{
           {4, 2, 1}, {8, 1, 2}, {8, 3, 1}, {16, 2, 3}, {16, 8, 1}, {32, 4, 2}, {64, 1, 1}, {64, 2, 4}}) {
    SharedLink link(site_of(antennas));
    for (const int prbs : {1, 37})
      EXPECT_TRUE(link.delivers(SharedLink::alike(phones, layers, prbs, 15, 22)))
          << antennas << " " << phones << " " << prbs;
  }
}

TEST(SharedPrbs, AllocationsMayOverlapInPartWithARefusedPhoneAndASilentOne) {
  for (const bool time_samples : {false, true}) {
    rig::AirConfig config = site_of(16);
    config.prbs = 51;
    config.time_samples = time_samples;
    SharedLink link(config);
    const std::vector<Phone> phones = {{{0, 20, 19, 0, 2, 0, true}, 20},
                                       {.form = {3, 40, 10, 0, 1, 2, true}, .snr_db = 20, .is_refused = true},
                                       {{3, 5, 19, 0, 1, 3, true}, 20},
                                       {.form = {6, 30, 10, 0, 2, 4, true}, .snr_db = 20, .is_silent = true},
                                       {{10, 41, 19, 0, 2, 6, true}, 20},
                                       {{20, 11, 19, 0, 1, 0, true}, 14}};
    phy::UplinkSlot rules;
    for (const phy::Pusch& pusch : link.plan(phones)) {
      ASSERT_FALSE(rules.find_fault(pusch, 8));
      rules.add(pusch);
    }
    EXPECT_TRUE(link.delivers(phones)) << time_samples;
    EXPECT_TRUE(link.decode(3).measured.is_silent);
    EXPECT_FALSE(link.decode(5).measured.is_silent);
  }
}

TEST(SharedPrbs, OtherShapesAreSeparatedToo) {
  const std::vector<std::function<void(nr::PuschPdu&)>> shapes = {
      [](nr::PuschPdu& pdu) { pdu.transform_precoding = true; },
      [](nr::PuschPdu& pdu) { pdu.num_dmrs_cdm_grps_no_data = 1; },
      [](nr::PuschPdu& pdu) { pdu.dmrs_symb_pos = 1U << 2; },
      [](nr::PuschPdu& pdu) { pdu.dmrs_symb_pos = 1U << 2 | 1U << 7 | 1U << 11; },
      [](nr::PuschPdu& pdu) {
        pdu.uci = {2, 40, 80, 120, 0};
      },
      [](nr::PuschPdu& pdu) {
        pdu.dmrs_symb_pos = 3U << 2;
        pdu.dmrs_ports = pdu.ports() == 1 ? 1 : 16;
      }};
  SharedLink link(site_of(8, {Model::kTdlA30, 10, 0, 300}));
  for (std::size_t at = 0; at < shapes.size(); ++at) {
    std::vector<Phone> phones = SharedLink::alike(2, 1, 36, 8, 12);
    for (Phone& phone : phones) phone.reshape = shapes[at];
    EXPECT_TRUE(link.delivers(phones)) << at;
    EXPECT_NEAR(link.decode(1).measured.delay_ns, 330, 80) << at;
  }
}

TEST(SharedPrbs, TheLinkModelSaysWhatSnrTheRealSiteNeeds) {
  for (const Model model : {Model::kFlat, Model::kTdlC300}) {
    const rig::AirConfig config = site_of(32, {model, 50, 200, 200});
    SharedLink link(config);
    const rig::LinkModel expected(config.phy, config.propagation, {2, 1, 8, true});
    const auto delivered = [&](double more_db) {
      int count = 0;
      for (int slot = 0; slot < 3; ++slot) {
        link.plan(SharedLink::alike(4, 2, 8, 10, expected.snr_needed_db(10, 8, 0.5, 0) + more_db));
        link.receive();
        for (int phone = 0; phone < 4; ++phone) count += link.decode(phone).is_delivered ? 1 : 0;
      }
      return count;
    };
    EXPECT_LE(delivered(-1.5), 1);
    EXPECT_GE(delivered(1.5), 11);
  }
}

TEST(SharedPrbs, WhatASiteCannotSeparateIsNamed) {
  const auto field = [](phy::SampleForm form, phy::ShortPusch second, int most_layers = 4, int scid = 0) {
    const phy::UplinkCarrier carrier{0, 1, 4, form};
    phy::UplinkSlot slot;
    slot.add(phy::make_pusch(carrier, 0, 0, {10, 10, 5, 0, 2}));
    phy::Pusch pusch = phy::make_pusch(carrier, 0, 1, second);
    pusch.pdu.scid = scid;
    const auto fault = slot.find_fault(pusch, most_layers);
    return fault ? std::string(fault->field) + " " + std::string(fault->rule) : "";
  };
  const auto has = [](const std::string& text, std::string_view part) {
    return text.find(part) != std::string::npos;
  };
  constexpr auto kLayers = phy::SampleForm::kLayers;
  EXPECT_EQ(field(kLayers, {19, 4, 5, 0, 2, 2}), "");
  EXPECT_EQ(field(phy::SampleForm::kAntennas, {20, 4, 5}), "");
  EXPECT_TRUE(has(field(phy::SampleForm::kAntennas, {19, 4, 5, 0, 2, 2}), "radio.combining"));
  EXPECT_TRUE(has(field(kLayers, {19, 4, 5, 0, 2, 1}), "dmrs_ports"));
  EXPECT_TRUE(has(field(kLayers, {19, 4, 5, 0, 2, 2, true}), "dmrs_symb_pos"));
  EXPECT_TRUE(has(field(kLayers, {19, 4, 5, 0, 2, 2}, 4, 1), "scid"));
  EXPECT_TRUE(has(field(kLayers, {19, 4, 5, 0, 1, 2}, 2), "ul_layers"));
  EXPECT_TRUE(has(field(kLayers, {2, 4, 5}), "order"));
}

}  // namespace
}  // namespace ranpool
