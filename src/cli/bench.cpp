#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "base/error.h"
#include "base/random.h"
#include "cli/commands.h"
#include "cli/vector_option.h"
#include "nr/coding/block_codec.h"
#include "nr/coding/crc.h"
#include "nr/coding/graph.h"

namespace ranpool::cli {
namespace {

struct Arguments {
  int graph = 1;
  int z = 0;
  int coded_bits = 0;
  int iterations = 0;
  double seconds = 0.5;
};

/// A random message that fills the code's whole bytes, sent as soft bits of random strength.
struct Sample {
  Sample(const nr::Code& code, int coded_bits, Random& random)
      : message(code.message_bits / 8), soft_bits(coded_bits + 64) {
    std::ranges::generate(message, [&] { return static_cast<std::uint8_t>(random()); });
    const std::size_t data_bytes = message.size() - nr::crc_bits(code.crc) / 8;
    nr::write_crc(code.crc, nr::crc(code.crc, Bytes(message).first(data_bytes)), &message[data_bytes]);
    std::vector<std::uint64_t> words(nr::plane_words(coded_bits));
    nr::encode_code_block(code, 0, message, 1, 0, coded_bits, {words.data(), words.size()});
    for (int i = 0; i < coded_bits; ++i) {
      const int strength = 16 + static_cast<int>(random() % 32);
      soft_bits[i] = static_cast<std::int8_t>((words[i / 64] >> (i % 64) & 1) != 0 ? -strength : strength);
    }
  }

  std::vector<std::uint8_t> message;
  std::vector<std::int8_t> soft_bits;
};

void bench_decode(const Arguments& arguments) {
  using Clock = std::chrono::steady_clock;
  if (nr::lifting_set(arguments.z) < 0) {
    throw InputError(fmt::format(
        "--z {} is not a lifting size: those are 2, 3, 5, 7, 9, 11, 13 or 15 times a power of 2, up to 384",
        arguments.z));
  }
  const auto graph = static_cast<nr::BaseGraph>(arguments.graph);
  const nr::Code code{graph, nr::Crc::k16, arguments.z, nr::message_columns(graph) * arguments.z / 8 * 8};
  Random random(Clock::now().time_since_epoch().count());
  std::vector<Sample> samples;
  while (samples.size() < 8) samples.emplace_back(code, arguments.coded_bits, random);

  const nr::DecodeOptions options{
      .max_iterations = arguments.iterations, .stop_early = false, .give_up = false};
  nr::Decoder decoder;
  nr::DecodeResult result;
  std::vector<double> micros;
  std::size_t correct = 0;
  const auto end = Clock::now() + std::chrono::duration<double>(arguments.seconds);
  do {
    const Sample& sample = samples[micros.size() % samples.size()];
    const nr::SoftBits soft_bits{sample.soft_bits.data(), 0, 0};
    const auto start = Clock::now();
    result = decoder.decode_code_block(code, 1, arguments.coded_bits, {&soft_bits, 1}, options);
    micros.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start).count());
    if (result.passed && std::ranges::equal(decoder.message(), sample.message)) ++correct;
  } while (Clock::now() < end);

  std::ranges::sort(micros);
  const double median = micros[micros.size() / 2];
  fmt::print(
      R"({{"bg": {}, "z": {}, "coded_bits": {}, "iterations": {}, "layers": {}, "vectors": "{}", "blocks": {}, )"
      R"("blocks_correct": {}, "us_per_block": {:.3f}, "us_per_block_p99": {:.3f}, "info_mbps": {:.3f}}})"
      "\n",
      arguments.graph, code.z, arguments.coded_bits, result.iterations, result.layers, nr::vector_target(),
      micros.size(), correct, median, micros[micros.size() * 99 / 100], code.message_bits / median);
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* bench = app.add_subcommand("bench", "Time the decoder, or a whole server");
  bench->require_subcommand(1);
  bench->footer("Example:\n  ranpool bench decode --bg 1 --z 384 --coded-bits 12672 --iterations 6");

  CLI::App* decode =
      bench->add_subcommand("decode", "Time the LDPC decoder on one core, without early stop; prints JSON");
  decode->add_option("--bg", arguments->graph, "Base graph")->required()->check(CLI::Range(1, 2));
  decode->add_option("--z", arguments->z, "Lifting size")->required();
  decode->add_option("--coded-bits", arguments->coded_bits, "Bits received")
      ->required()
      ->check(CLI::Range(1, 1 << 20));
  decode->add_option("--iterations", arguments->iterations, "Iterations a block")
      ->required()
      ->check(CLI::Range(1, 1000));
  decode->add_option("--seconds", arguments->seconds, "How long to measure")
      ->check(CLI::Range(0.001, 60.0))
      ->capture_default_str();
  add_vector_option(*decode);
  decode->callback([arguments] { bench_decode(*arguments); });
  add_bench_server_command(*bench);
}

}  // namespace ranpool::cli
