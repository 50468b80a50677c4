#include "nr/modulation/layers.h"

#include <cmath>

#include "base/random.h"
#include "nr/modulation/stretches.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

RANPOOL_EVERY_TARGET_SUITE(Layers);

constexpr std::size_t kReadable = 64;

/// The three planes of a PUSCH's values.
struct Planes {
  explicit Planes(int count) : stride(round_up(count, kPadding) + kPadding), values(3 * stride) {}
  EqualisedSymbols all() { return {values.data(), stride}; }
  float step(int at) const { return values[2 * stride + at]; }
  /// In distances between levels.
  float place(int axis, int at) const { return static_cast<float>(values[axis * stride + at]) / step(at); }

  std::size_t stride;
  AlignedVector<std::int16_t> values;
};

std::vector<PuschPdu> shapes() {
  std::vector<PuschPdu> all;
  for (const int qm : {2, 4, 6, 8}) {
    for (int layers = 1; layers <= kMaxLayers; ++layers) {
      for (const int prbs : {1, 5, 273}) {
        PuschPdu pdu;
        pdu.qam_mod_order = qm;
        pdu.nr_of_layers = layers;
        pdu.rb_size = prbs;
        all.push_back(pdu);
        // Short, with data beside its pilots, so that its last group is cut.
        pdu.start_symbol_index = 3;
        pdu.nr_of_symbols = 5;
        pdu.dmrs_symb_pos = 1U << 4;
        pdu.num_dmrs_cdm_grps_no_data = layers > 2 ? 2 : 1;
        all.push_back(pdu);
      }
    }
  }
  return all;
}

int values_of(const PuschPdu& pdu) { return pdu.elements() * pdu.nr_of_layers; }
std::size_t bytes_of(const PuschPdu& pdu, int width) {
  return LayerSizes::of(pdu).prb_bytes(width) * pdu.rb_size * pdu.nr_of_layers;
}

/// Points of the constellation. Unless it is QPSK, their SINR differs by PRB, by layer and by symbol.
Planes draw_points(const PuschPdu& pdu, Random& random) {
  Planes planes(values_of(pdu));
  const int levels = 1 << pdu.qam_mod_order / 2;
  int at = 0;
  for (Stretches stretches(pdu, 0, pdu.elements()); !stretches.done();) {
    const Stretch stretch = stretches.next();
    for (int value = 0; value < stretch.elements * pdu.nr_of_layers; ++value, ++at) {
      const int prb =
          value / pdu.nr_of_layers * (stretch.subcarriers / stretch.elements) / kSubcarriersPerPrb;
      const int strength =
          (200 + 90 * (prb % 5) + 60 * (value % pdu.nr_of_layers)) * (30 - stretch.symbol) / 30;
      const int step = pdu.qam_mod_order == 2 ? 400 : strength;
      planes.values[2 * planes.stride + at] = static_cast<std::int16_t>(step);
      for (int axis = 0; axis < 2; ++axis) {
        const int level = 2 * static_cast<int>(random() % levels) + 1 - levels;
        planes.values[axis * planes.stride + at] = static_cast<std::int16_t>(level * step / 2);
      }
    }
  }
  return planes;
}

std::vector<std::uint8_t> write(const PuschPdu& pdu, Planes& sent, int width, const Hearing& heard = {},
                                std::uint8_t before = 0) {
  std::vector<std::uint8_t> bytes(bytes_of(pdu, width) + kReadable, before);
  LayerWriter().write(pdu, heard, sent.all(), width, std::span(bytes).first(bytes_of(pdu, width)));
  return bytes;
}

/// So many elements at a time, as the pool reads code blocks.
Planes read(const PuschPdu& pdu, const std::vector<std::uint8_t>& bytes, int width, int at_a_time) {
  AlignedVector<std::uint8_t> memory(Equaliser::bytes(pdu, pdu.nr_of_layers));
  const Equaliser& equaliser = read_layers(pdu, bytes.data(), width, memory.data());
  Planes planes(values_of(pdu));
  AlignedVector<Iq> scratch(values_of(pdu) + 4 * kPadding);
  for (int first = 0; first < pdu.elements(); first += at_a_time) {
    expand_layers(equaliser, {first, std::min(at_a_time, pdu.elements() - first), nullptr, scratch.data()},
                  planes.all() + first * pdu.nr_of_layers);
  }
  return planes;
}

std::string name_of(const PuschPdu& pdu) {
  return (testing::Message() << "Qm " << pdu.qam_mod_order << ", " << pdu.nr_of_layers << " layers, "
                             << pdu.rb_size << " PRBs, " << pdu.nr_of_symbols << " symbols")
      .GetString();
}

TEST_P(Layers, EachSymbolAndItsSinrComeBackInPlace) {
  Random random(1);
  for (const PuschPdu& pdu : shapes()) {
    Planes sent = draw_points(pdu, random);
    // Eight values from one level to the next, if the range were the constellation's alone.
    const int width = pdu.qam_mod_order / 2 + 3;
    const std::vector<std::uint8_t> bytes = write(pdu, sent, width);
    for (const int at_a_time : {pdu.elements(), 37}) {
      const Planes got = read(pdu, bytes, width, at_a_time);
      float worst_place = 0;
      float worst_step = 0;
      for (int at = 0; at < values_of(pdu); ++at) {
        for (int axis = 0; axis < 2; ++axis)
          worst_place = std::max(worst_place, std::abs(got.place(axis, at) - sent.place(axis, at)));
        worst_step = std::max(worst_step, std::abs(got.step(at) / sent.step(at) - 1));
      }
      EXPECT_LT(worst_place, 0.1) << name_of(pdu);
      EXPECT_LT(worst_step, 0.15) << name_of(pdu);
    }
  }
}

/// Scales each value by `gain(subcarrier)`, which leaves its place alone. No data may be beside pilots.
template <class Gain>
void weigh(const PuschPdu& pdu, Planes& planes, Gain gain) {
  for (int plane = 0; plane < 3; ++plane) {
    for (int at = 0; at < values_of(pdu); ++at) {
      std::int16_t& value = planes.values[plane * planes.stride + at];
      value = static_cast<std::int16_t>(gain(at / pdu.nr_of_layers % pdu.subcarriers()) * value);
    }
  }
}

TEST_P(Layers, ASpursSubcarrierSaysNothingAndCostsItsNeighboursNothing) {
  struct Spur {
    int first;
    int count;
    /// Some, if only one antenna showed it.
    float left;
  };
  Random random(5);
  for (const PuschPdu& pdu : shapes()) {
    if (pdu.qam_mod_order != 4 || pdu.rb_size != 5 || pdu.has_data_beside_pilots()) continue;
    for (const Spur& spur : {Spur{0, 1, 0}, {5, 1, 0}, {18, 1, 0.3F}, {27, 2, 0}, {59, 1, 0.3F}}) {
      const auto is_hit = [&](int subcarrier) {
        return subcarrier >= spur.first && subcarrier < spur.first + spur.count;
      };
      Planes sent = draw_points(pdu, random);
      weigh(pdu, sent, [&](int subcarrier) { return is_hit(subcarrier) ? spur.left : 1; });
      const Planes got = read(pdu, write(pdu, sent, 5), 5, 37);
      const int row = pdu.subcarriers() * pdu.nr_of_layers;
      for (int first = 0; first < row; ++first) {
        // Over the slot, since a spur's neighbours have one report for both halves.
        float sent_steps = 0;
        float got_steps = 0;
        int loudest = 0;
        for (int at = first; at < values_of(pdu); at += row) {
          sent_steps += sent.step(at);
          got_steps += got.step(at);
          loudest = std::max({loudest, std::abs(got.values[at]), std::abs(got.values[got.stride + at])});
        }
        if (is_hit(first / pdu.nr_of_layers)) {
          EXPECT_EQ(got_steps, 0) << name_of(pdu) << ", value " << first;
          EXPECT_EQ(loudest, 0) << name_of(pdu) << ", value " << first;
        } else {
          EXPECT_NEAR(got_steps / sent_steps, 1, 0.05) << name_of(pdu) << ", value " << first;
        }
      }
    }
  }
}

TEST_P(Layers, TheSlopeOfAFadeIsNotErased) {
  Random random(6);
  PuschPdu pdu;
  pdu.qam_mod_order = 8;
  pdu.rb_size = 1;
  Planes sent = draw_points(pdu, random);
  weigh(pdu, sent, [](int subcarrier) { return std::exp2(1 - 0.8F * std::abs(subcarrier - 5.5F)); });
  const Planes got = read(pdu, write(pdu, sent, 7), 7, 37);
  for (int at = 0; at < values_of(pdu); ++at) EXPECT_GT(got.step(at), 0) << at;
}

TEST_P(Layers, AJammedPrbsSymbolsAreNotCutOff) {
  Random random(7);
  PuschPdu pdu;
  pdu.qam_mod_order = 4;
  pdu.rb_size = 5;
  Planes sent = draw_points(pdu, random);
  // Noise throws them three times as far out as the outermost level.
  for (int at = 0; at < values_of(pdu); ++at) {
    if (at % pdu.subcarriers() >= kSubcarriersPerPrb) continue;
    sent.values[2 * sent.stride + at] = 10;
    sent.values[at] = 45;
  }
  const Planes got = read(pdu, write(pdu, sent, 5), 5, 37);
  for (int at = 0; at < values_of(pdu); at += pdu.subcarriers()) EXPECT_NEAR(got.values[at], 45, 4) << at;
}

TEST_P(Layers, EveryByteIsWrittenAndNoneBeyond) {
  Random random(2);
  for (const PuschPdu& pdu : shapes()) {
    Planes sent = draw_points(pdu, random);
    for (const int width : {2, 5, 16}) {
      const std::vector<std::uint8_t> over_zeros = write(pdu, sent, width, {}, 0);
      const std::vector<std::uint8_t> over_ones = write(pdu, sent, width, {}, 0xFF);
      const auto size = static_cast<std::ptrdiff_t>(bytes_of(pdu, width));
      EXPECT_TRUE(std::equal(over_zeros.begin(), over_zeros.begin() + size, over_ones.begin()))
          << name_of(pdu);
      EXPECT_EQ(std::count(over_ones.begin() + size, over_ones.end(), 0xFF), kReadable) << name_of(pdu);
    }
  }
}

TEST_P(Layers, WhatTheRadioHeardComesBack) {
  Random random(3);
  const PuschPdu pdu = shapes().front();
  Planes sent = draw_points(pdu, random);
  for (const Hearing& heard : {Hearing{}, Hearing{0.002F, 0, false, true}, Hearing{31.6F, -850, true, false},
                               Hearing{2e5F, 4000, true, false}}) {
    const Hearing got = read_hearing(write(pdu, sent, 4, heard).data());
    EXPECT_NEAR(got.sinr, heard.sinr, heard.sinr / 1000);
    EXPECT_EQ(got.delay_ns, heard.delay_ns);
    EXPECT_EQ(got.is_heard, heard.is_heard);
    EXPECT_EQ(got.is_silent, heard.is_silent);
  }
}

TEST_P(Layers, AnyBytesGiveStepsInRange) {
  Random random(4);
  for (const PuschPdu& pdu : shapes()) {
    const int width = 2 + static_cast<int>(random() % 15);
    std::vector<std::uint8_t> bytes(bytes_of(pdu, width) + kReadable);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
    const Planes got = read(pdu, bytes, width, 500);
    const auto [least, most] =
        std::ranges::minmax(std::span(got.values).subspan(2 * got.stride, values_of(pdu)));
    EXPECT_GE(least, 0) << name_of(pdu);
    EXPECT_LE(most, 2 * kMaxTrackedLevel) << name_of(pdu);
    EXPECT_TRUE(std::isfinite(read_hearing(bytes.data()).sinr));
  }
}

}  // namespace
}  // namespace ranpool::nr
