#include "phy/arithmetic_load.h"

#include <algorithm>
#include <array>
#include <chrono>

#include "base/random.h"

namespace ranpool::phy {
namespace {

/// Each step needs the one before, so no compiler or core can overlap them.
[[gnu::noinline]] std::uint64_t churn(std::uint64_t state, std::int64_t steps) {
  for (std::int64_t step = 0; step < steps; ++step) state = mix(state, 0);
  return state;
}

double calibrate() {
  constexpr std::int64_t kSteps = 20'000;
  std::array<double, 41> rates{};
  volatile std::uint64_t state = 0;
  for (double& rate : rates) {
    const auto start = std::chrono::steady_clock::now();
    state = churn(state, kSteps);
    const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
    rate = kSteps / taken.count();
  }
  // Trials are short, so most of them miss any interruption.
  std::ranges::sort(rates);
  return rates[rates.size() * 3 / 4];
}

double steps_per_nano() {
  static const double kRate = calibrate();
  return kRate;
}

}  // namespace

ArithmeticLoad::ArithmeticLoad() : steps_per_nano_(steps_per_nano()) {}

void ArithmeticLoad::run(double nanos) {
  state_ = churn(state_, static_cast<std::int64_t>(nanos * steps_per_nano_));
}

}  // namespace ranpool::phy
