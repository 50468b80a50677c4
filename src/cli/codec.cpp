#include <fmt/core.h>

#include <cmath>

#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/files.h"
#include "cli/vector_option.h"
#include "nr/coding/block_codec.h"
#include "nr/coding/llr_scale.h"

namespace ranpool::cli {
namespace {

constexpr std::size_t kMaxTransmissions = 16;

struct Arguments {
  nr::Mcs mcs;
  int coded_bits = 0;
  std::vector<int> rvs = {0};
  int block_bits = 0;
  std::optional<double> llr_scale;
  // One answer is wanted here, not the least time over many blocks.
  nr::DecodeOptions options{.give_up = false};
  std::string in;
  std::string out;
};

void encode(const Arguments& arguments) {
  constexpr std::size_t kLimit = nr::kMaxTransportBlockBits / 8;
  const auto block = read_file<std::uint8_t>(arguments.in, kLimit);
  if (block.empty() || block.size() > kLimit) {
    throw InputError(fmt::format("{} is {}: a transport block has 1 to {} bytes", arguments.in,
                                 block.empty() ? "empty" : "too long", kLimit));
  }
  const auto format =
      nr::make_format(static_cast<int>(8 * block.size()), arguments.mcs, arguments.coded_bits);
  write_file(arguments.out, nr::encode_block(format, arguments.rvs[0], block));
}

/// Without a negative value the input says that every bit is 0, and that word passes every CRC. A block of
/// zeros looks so too, but it has one value or, with noise, many.
void check_signs(const std::string& path, std::span<const std::int8_t> soft_bits) {
  const auto [least, most] = std::ranges::minmax(soft_bits);
  if (least < 0 || most == 0) return;
  const auto is_either = [low = least, high = most](std::int8_t value) {
    return value == low || value == high;
  };
  if (least != most && std::ranges::all_of(soft_bits, is_either)) {
    throw InputError(fmt::format(
        "no value in {} is negative, and all are {} or {}: these are hard bits, not LLRs. Give a positive "
        "byte for each 0 and a negative one for each 1",
        path, least, most));
  }
  fmt::print(stderr, "ranpool: no value in {} is negative, so it can only be a block of zeros\n", path);
}

ExitStatus decode(const Arguments& arguments) {
  const auto format = nr::make_format(arguments.block_bits, arguments.mcs, arguments.coded_bits);
  if (arguments.rvs.size() > kMaxTransmissions) {
    throw InputError(
        fmt::format("--rv names {} transmissions; the most is {}", arguments.rvs.size(), kMaxTransmissions));
  }
  const std::size_t expected = arguments.rvs.size() * arguments.coded_bits;
  const auto soft_bits = read_file<std::int8_t>(arguments.in, expected);
  if (soft_bits.size() != expected) {
    throw InputError(
        fmt::format("{} has {} bytes, but {} transmission(s) of {} coded bits need {}, one for each bit",
                    arguments.in, soft_bits.size() > expected ? "too many" : std::to_string(soft_bits.size()),
                    arguments.rvs.size(), arguments.coded_bits, expected));
  }
  if (std::isnan(arguments.llr_scale.value_or(0))) throw InputError("--llr-scale is not a number");
  check_signs(arguments.in, soft_bits);
  const auto block =
      nr::decode_at_scale(format, arguments.rvs, soft_bits, arguments.llr_scale, arguments.options);
  if (!block) {
    fmt::print(stderr, "ranpool: the block does not decode within {} iterations\n",
               arguments.options.max_iterations);
    return kBroken;
  }
  write_file(arguments.out, *block);
  return kOk;
}

void add_code_options(CLI::App& command, Arguments& arguments) {
  command.add_option("--rate", arguments.mcs.rate, "Target code rate times 1024")->required();
  command.add_option("--qm", arguments.mcs.qm, "Bits a symbol: 1, 2, 4, 6, 8 or 10")->required();
  command.add_option("--coded-bits", arguments.coded_bits, "G, the coded bits of one transmission")
      ->required();
  add_vector_option(command);
}

}  // namespace

void add_codec_commands(CLI::App& app, ExitStatus& status) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* codec =
      app.add_subcommand("codec", "Encode, decode or receive one transport block (TS 38.211 and 38.212)");
  codec->require_subcommand(1);
  const std::string encode_example =
      "\n  ranpool codec encode --rate 658 --qm 4 --coded-bits 5760 --rv 0 block.bin coded.bin";
  const std::string decode_example =
      "\n  ranpool codec decode --rate 658 --qm 4 --coded-bits 5760 --rv 0,2 --tbs 3752 llr.bin block.bin";
  codec->footer("Examples:" + encode_example + decode_example);

  CLI::App* encoder = codec->add_subcommand("encode", "A block's bytes to its rate-matched bits");
  encoder->footer("Example:" + encode_example);
  add_code_options(*encoder, *arguments);
  encoder->add_option("--rv", arguments->rvs[0], "Redundancy version")
      ->check(CLI::Range(0, 3))
      ->capture_default_str();
  encoder->add_option("IN", arguments->in, "The transport block")->required();
  encoder->add_option("OUT", arguments->out, "The coded bits, packed first bit highest")->required();
  encoder->callback([arguments] { encode(*arguments); });

  CLI::App* decoder =
      codec->add_subcommand("decode", "Soft bits to a block's bytes; exits with 1 if it does not decode");
  decoder->footer("Example:" + decode_example);
  add_code_options(*decoder, *arguments);
  decoder->add_option("--rv", arguments->rvs, "Redundancy version of each transmission in IN, such as 0,2")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(0, 3))
      ->capture_default_str();
  decoder->add_option("--tbs", arguments->block_bits, "Transport block size in bits")->required();
  decoder->add_option("--max-iterations", arguments->options.max_iterations, "For each code block")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  decoder
      ->add_option("--llr-scale", arguments->llr_scale, "What an LLR of 1 nat is in IN; estimated by default")
      ->check(CLI::Range(0.01, 1000.0));
  decoder->add_option("IN", arguments->in, "One int8 LLR for each coded bit; positive means 0")->required();
  decoder->add_option("OUT", arguments->out, "The transport block")->required();
  decoder->callback([arguments, &status] { status = decode(*arguments); });

  add_receive_command(*codec, status);
  add_vectors_command(*codec);
}

}  // namespace ranpool::cli
