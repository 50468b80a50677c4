// Stands in for a UE and a capture card: writes the IQ that an antenna would get, with noise, while the UE
// sends a file in the form that receive_file reads.
#include <algorithm>
#include <fstream>
#include <iostream>
#include <random>

#include "record_iq.h"

int main(int argc, char** argv) try {
  if (argc != 4) throw ranpool::InputError("usage: record_iq POOL_FOLDER FILE RECORDING");
  const ranpool::Pool pool(argv[1]);
  std::ifstream in(argv[2], std::ios::binary);
  if (!in) throw ranpool::InputError(std::string("cannot read ") + argv[2]);
  const std::vector<std::uint8_t> file{std::istreambuf_iterator<char>(in), {}};
  std::ofstream out(argv[3], std::ios::binary);

  constexpr std::size_t kHeaderBytes = 4;
  // The pool appends its check to a standard block. Any other must leave room for it.
  const bool is_standard = pool.network().carriers.at(0).block_check == ranpool::protocol::BlockCheck::kCrc;
  const std::size_t each = ranpool::block_bytes(recording::kPrbs, recording::kMcs) -
                           (is_standard ? 0 : ranpool::kCheckBytes) - kHeaderBytes;
  std::mt19937 random(std::random_device{}());
  std::normal_distribution<float> noise(0, 145);  // 20 dB below the data
  for (std::size_t block = 0; block == 0 || block * each < file.size(); ++block) {
    const auto left = std::span(file).subspan(block * each);
    std::vector<std::uint8_t> payload;
    for (const int shift : {24, 16, 8, 0}) payload.push_back(static_cast<std::uint8_t>(left.size() >> shift));
    std::ranges::copy(left.first(std::min(left.size(), each)), std::back_inserter(payload));
    // Not with zeros, since a standard block of nothing else never passes.
    payload.resize(kHeaderBytes + each, 0xFF);
    auto samples = ranpool::modulate_pusch(pool.network(), static_cast<ranpool::Slot>(block),
                                           recording::pdu_of(block), payload);
    for (auto& [i, q] : samples) {
      i = static_cast<std::int16_t>(i + std::lround(noise(random)));
      q = static_cast<std::int16_t>(q + std::lround(noise(random)));
    }
    out.write(reinterpret_cast<const char*>(samples.data()), std::ssize(std::as_bytes(std::span(samples))));
  }
  if (!out.flush()) throw std::runtime_error(std::string("cannot write ") + argv[3]);
} catch (const std::exception& error) {
  std::cerr << "record_iq: " << error.what() << '\n';
  return 2;
}
