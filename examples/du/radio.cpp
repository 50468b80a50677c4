#include "radio.h"

#include <cmath>

Radio::~Radio() {
  stop_ = true;
  thread_.join();
}

void Radio::send(const du::PuschPdu& pdu, const std::vector<std::uint8_t>& block, float snr_db) {
  const du::Cell& cell = client_.cells()[pdu.cell];
  const std::vector<du::Iq> sent = du::modulate_pusch(cell, pdu, block);
  std::normal_distribution<float> noise(0, 2048 / std::sqrt(2.0F) * std::pow(10.0F, -snr_db / 20));
  const auto heard = [&](float value) { return static_cast<std::int16_t>(value + noise(random_)); };
  Signal signal{pdu, {}};
  for (int antenna = 0; antenna < cell.antennas; ++antenna) {
    for (const du::Iq value : sent) signal.samples.push_back({heard(value.i), heard(value.q)});
  }
  await_next_symbol(std::move(signal));
}

void Radio::await_next_symbol(Signal signal) {
  const du::Cell& cell = client_.cells()[signal.pdu.cell];
  const du::Time end =
      cell.start_of(signal.pdu.slot) + cell.slot_time * (signal.next_symbol + 1) / du::kSymbolsPerSlot;
  const std::lock_guard lock(mutex_);
  on_air_.emplace(end, std::move(signal));
}

void Radio::run() {
  constexpr std::chrono::microseconds kLongestSleep(500);
  for (;;) {
    const du::Time now = client_.now();
    std::unique_lock lock(mutex_);
    if (on_air_.empty() && stop_) return;
    if (const du::Time next = on_air_.empty() ? du::Time::max() : on_air_.begin()->first; now < next) {
      lock.unlock();
      client_.sleep_until(std::min(next, now + kLongestSleep));
      continue;
    }
    Signal signal = std::move(on_air_.extract(on_air_.begin()).mapped());
    lock.unlock();
    const du::PuschPdu& pdu = signal.pdu;
    const std::size_t row = pdu.rb_size * du::kSubcarriersPerPrb;
    const du::Samples symbol{&signal.samples[signal.next_symbol * row], du::kSymbolsPerSlot * row, row,
                             signal.next_symbol, 1};
    if (client_.samples(pdu.cell, pdu.slot, pdu.rnti, symbol) && ++signal.next_symbol < du::kSymbolsPerSlot)
      await_next_symbol(std::move(signal));
  }
}
