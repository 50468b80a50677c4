#include "ru/signal/ofdm.h"

#include <fftw3.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <mutex>
#include <vector>

namespace ranpool::ru {
namespace {

/// FFTW's planner is not thread-safe. Only the rig has waveforms, so no user's program shares it with us.
std::mutex& planner_mutex() {
  static std::mutex mutex;
  return mutex;
}

/// Leaves a guard band of at least 15%, and a whole number of samples in each prefix.
std::size_t transform_size(std::size_t subcarriers) {
  return std::max<std::size_t>(128, std::bit_ceil(subcarriers * 100 / 85));
}

std::int16_t to_sample(float value) {
  return static_cast<std::int16_t>(static_cast<int>(std::clamp(value + 32768.5F, 0.0F, 65535.0F)) - 32768);
}

}  // namespace

struct Ofdm::Transforms {
  Transforms(std::size_t size, std::size_t elements)
      : grid(elements), scale(1 / std::sqrt(static_cast<float>(size))) {
    const std::lock_guard lock(planner_mutex());
    fftwf_complex* bins_memory = fftwf_alloc_complex(size);
    fftwf_complex* time_memory = fftwf_alloc_complex(size);
    bins = {reinterpret_cast<nr::Complex*>(bins_memory), size};
    time = {reinterpret_cast<nr::Complex*>(time_memory), size};
    // Planning by estimate, and not by timing, gives the same rounding in every run.
    forward = fftwf_plan_dft_1d(size, time_memory, bins_memory, FFTW_FORWARD, FFTW_ESTIMATE);
    inverse = fftwf_plan_dft_1d(size, bins_memory, time_memory, FFTW_BACKWARD, FFTW_ESTIMATE);
  }
  ~Transforms() {
    const std::lock_guard lock(planner_mutex());
    fftwf_destroy_plan(forward);
    fftwf_destroy_plan(inverse);
    fftwf_free(bins.data());
    fftwf_free(time.data());
  }
  Transforms(const Transforms&) = delete;
  Transforms& operator=(const Transforms&) = delete;

  void copy_scaled(const nr::Complex* from, std::size_t count, nr::Complex* to) const {
    std::transform(from, from + count, to, [factor = scale](nr::Complex value) { return value * factor; });
  }

  std::vector<nr::Complex> grid;
  float scale;
  std::span<nr::Complex> bins;
  std::span<nr::Complex> time;
  fftwf_plan forward;
  fftwf_plan inverse;
};

Ofdm::Ofdm(int prbs)
    : subcarriers_(prbs * nr::kSubcarriersPerPrb),
      size_(transform_size(subcarriers_)),
      transforms_(std::make_unique<Transforms>(size_, subcarriers_ * nr::kGridSymbols)) {}

Ofdm::~Ofdm() = default;

nr::Complex* Ofdm::grid(int prb) { return &transforms_->grid[prb * nr::kSubcarriersPerPrb]; }

void Ofdm::clear_grid() { std::ranges::fill(transforms_->grid, 0); }

void Ofdm::write_samples(int first_prb, std::span<const nr::Iq> samples) {
  const std::size_t count = samples.size() / nr::kGridSymbols;
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    std::ranges::transform(samples.subspan(symbol * count, count), grid(first_prb) + symbol * stride(),
                           [](nr::Iq sample) { return nr::Complex(sample.i, sample.q); });
  }
}

void Ofdm::read_samples(int first_prb, std::span<nr::Iq> samples) {
  const std::size_t count = samples.size() / nr::kGridSymbols;
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    std::ranges::transform(std::span(grid(first_prb) + symbol * stride(), count), &samples[symbol * count],
                           [](nr::Complex value) {
                             return nr::Iq{to_sample(value.real()), to_sample(value.imag())};
                           });
  }
}

// The first symbol of each half millisecond is 0.52 us longer.
std::size_t Ofdm::prefix(int symbol, int numerology) const {
  const bool is_long = symbol % (nr::kGridSymbols / 2 << numerology) == 0;
  return size_ * (9 + (is_long ? 1 << numerology : 0)) / 128;
}

void Ofdm::modulate(std::span<nr::Complex> waveform, int numerology) {
  Transforms& fft = *transforms_;
  const std::size_t half = subcarriers_ / 2;
  std::ranges::fill(fft.bins, 0);
  auto out = waveform.begin();
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    // The lower half of the carrier has the negative frequencies.
    fft.copy_scaled(grid(0) + symbol * stride(), half, &fft.bins[size_ - half]);
    fft.copy_scaled(grid(0) + symbol * stride() + half, half, fft.bins.data());
    fftwf_execute(fft.inverse);
    out = std::ranges::copy(fft.time.last(prefix(symbol, numerology)), out).out;
    out = std::ranges::copy(fft.time, out).out;
  }
}

void Ofdm::demodulate(std::span<const nr::Complex> waveform, int numerology) {
  Transforms& fft = *transforms_;
  const std::size_t half = subcarriers_ / 2;
  for (int symbol = 0; symbol < nr::kGridSymbols; ++symbol) {
    std::ranges::copy(waveform.subspan(prefix(symbol, numerology), size_), fft.time.begin());
    waveform = waveform.subspan(prefix(symbol, numerology) + size_);
    fftwf_execute(fft.forward);
    fft.copy_scaled(&fft.bins[size_ - half], half, grid(0) + symbol * stride());
    fft.copy_scaled(fft.bins.data(), half, grid(0) + symbol * stride() + half);
  }
}

}  // namespace ranpool::ru
