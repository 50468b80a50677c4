// What several small code blocks gain by sharing one vector (journal/decoder-shared-vectors.md).
//
// Interleave n blocks of lifting size Z bit by bit, and they are one block of size n Z whose shifts are n
// times theirs. So the product's decoder, run at size n Z, takes as long as a decoder of n blocks would,
// before any cost of interleaving them. This program decodes the default traffic's small blocks one at a
// time, groups those that could share, and times that larger code for the most iterations and layers of any
// in the group. It is a bound on the gain: the larger code's answers mean nothing.
//
// g++ -std=c++20 -O2 -Isrc -Itests -Ibench journal/paths/shared_vector.cpp build/src/phy/*.a
//     build/src/nr/*/*.a build/src/base/*.a -lhwy -lfmt

#include <fmt/core.h>

#include <chrono>
#include <map>

#include "nr/coding/graph.h"
#include "phy/traffic_mix.h"
#include "support/awgn_link.h"

namespace ranpool {
namespace {

constexpr int kLanes = 64;

struct Job {
  nr::Code code;
  int layers;
  int iterations;
};

/// The least of many runs, in microseconds.
double time_of(const Job& job, nr::Decoder& decoder) {
  static const std::vector<std::int8_t> kSoftBits(1 << 15, 20);
  const nr::SoftBits soft_bits{kSoftBits.data(), 0, 0};
  const int bits = job.code.message_bits + (job.layers - nr::kPuncturedColumns) * job.code.z;
  double best = 1e9;
  for (int run = 0; run < 10; ++run) {
    const auto start = std::chrono::steady_clock::now();
    decoder.decode_code_block(job.code, 1, bits, {&soft_bits, 1}, {job.iterations, false, false});
    best = std::min(
        best, std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
  }
  return best;
}

/// Blocks share if they have one graph and lifting size, and fit in `lanes`.
double time_of_pool(std::span<const Job> waiting, int lanes, nr::Decoder& decoder) {
  std::map<std::pair<nr::BaseGraph, int>, std::vector<Job>> alike;
  for (const Job& job : waiting) alike[{job.code.graph, job.code.z}].push_back(job);
  double total = 0;
  for (const auto& [key, jobs] : alike) {
    const std::size_t most = std::max(1, lanes / key.second);
    for (std::size_t first = 0; first < jobs.size(); first += most) {
      const auto group = std::span(jobs).subspan(first, std::min(most, jobs.size() - first));
      Job shared = group[0];
      shared.code.z *= static_cast<int>(group.size());
      shared.code.message_bits *= static_cast<int>(group.size());
      while (nr::lifting_set(shared.code.z) < 0) ++shared.code.z;
      for (const Job& job : group) {
        shared.layers = std::max(shared.layers, job.layers);
        shared.iterations = std::max(shared.iterations, job.iterations);
      }
      total += time_of(shared, decoder);
    }
  }
  return total;
}

}  // namespace
}  // namespace ranpool

int main() {
  using namespace ranpool;
  Random random(std::random_device{}());
  std::normal_distribution<double> fading;
  nr::Decoder decoder;
  std::vector<Job> jobs;
  std::vector<std::uint8_t> decoded(2000);
  for (const MixBlock& block : traffic_mix(Sizes::kSmall, 13'000)) {
    const nr::TransportFormat format = nr::make_format(nr::kMcsTable[block.mcs], block.prbs);
    const AwgnTransmission sent(format, 0, random_bytes(format.bytes, random),
                                block.mean_snr_db - 0.2 + fading(random), random);
    const nr::SoftBits soft_bits = sent.soft_bits(0);
    const nr::DecodeResult result = decoder.decode(format, 0, {&soft_bits, 1}, {}, decoded);
    jobs.push_back({format.code, result.layers, result.iterations});
  }
  jobs.resize(5120);
  const auto narrow = std::ranges::count_if(jobs, [](const Job& job) { return 2 * job.code.z <= kLanes; });
  fmt::print("{:.1f}% of small blocks fill half a vector or less\n", 100.0 * narrow / jobs.size());
  for (const std::size_t waiting : {16, 80, 640}) {
    for (const int lanes : {kLanes, nr::kMaxLiftingSize}) {
      double alone = 0;
      double together = 0;
      for (std::size_t first = 0; first < jobs.size(); first += waiting) {
        alone += time_of_pool(std::span(jobs).subspan(first, waiting), 0, decoder);
        together += time_of_pool(std::span(jobs).subspan(first, waiting), lanes, decoder);
      }
      fmt::print("{} waiting, up to {} lanes: {:.1f}% less time\n", waiting, lanes,
                 100 * (1 - together / alone));
    }
  }
}
