#include <boost/endian/conversion.hpp>

#include "cli/commands.h"
#include "cli/files.h"
#include "cli/vector_option.h"
#include "phy/capture.h"

namespace ranpool::cli {
namespace {

struct Arguments {
  phy::Config config;
  phy::Capture capture;
  std::vector<int> rvs;
  int width = 0;
  std::string in;
  std::string out;
};

std::vector<nr::Iq> read_samples(const Arguments& arguments) {
  const phy::Capture& capture = arguments.capture;
  const std::size_t count =
      capture.slots.size() * arguments.config.antennas * nr::grid_elements(capture.prbs);
  const std::size_t expected = count * sizeof(nr::Iq);
  const auto bytes = read_file<std::uint8_t>(arguments.in, expected);
  if (bytes.size() != expected) {
    throw InputError(
        fmt::format("{} has {} bytes, but {} transmission(s) of {} antenna(s), 14 symbols and {} PRBs need "
                    "{}, 4 a sample",
                    arguments.in, bytes.size() > expected ? "too many" : std::to_string(bytes.size()),
                    capture.slots.size(), arguments.config.antennas, capture.prbs, expected));
  }
  std::vector<nr::Iq> samples(count + nr::kPadding);
  for (std::size_t at = 0; at < count; ++at) {
    samples[at] = {boost::endian::load_little_s16(&bytes[4 * at]),
                   boost::endian::load_little_s16(&bytes[4 * at + 2])};
  }
  return samples;
}

ExitStatus receive(const Arguments& arguments) {
  phy::Capture capture = arguments.capture;
  if (capture.first_prb + capture.prbs > nr::kMaxGridPrbs) {
    throw InputError(fmt::format("--first-prb {} and --prbs {} end beyond the widest carrier's {} PRBs",
                                 capture.first_prb, capture.prbs, nr::kMaxGridPrbs));
  }
  if (capture.slots.size() > phy::kMaxTransmissions) {
    throw InputError(fmt::format("--slots names {} transmissions; the most is {}", capture.slots.size(),
                                 phy::kMaxTransmissions));
  }
  if (!arguments.rvs.empty()) {
    if (arguments.rvs.size() != capture.slots.size()) {
      throw InputError(fmt::format("--rv names {} transmission(s), and --slots {}", arguments.rvs.size(),
                                   capture.slots.size()));
    }
    capture.rvs = arguments.rvs;
  }
  const std::vector<nr::Iq> samples = read_samples(arguments);
  capture.samples = samples;
  const int width = arguments.width != 0
                        ? arguments.width
                        : phy::adaptive_width(phy::make_pusch(arguments.config.carrier(), 0, 0,
                                                              {0, capture.prbs, capture.mcs}));
  const auto block = phy::receive_capture(arguments.config, capture, width);
  if (!block) {
    fmt::print(stderr, "ranpool: the block does not decode\n");
    return kBroken;
  }
  write_file(arguments.out, *block);
  return kOk;
}

}  // namespace

void add_receive_command(CLI::App& codec, ExitStatus& status) {
  const auto arguments = std::make_shared<Arguments>();
  phy::Capture& capture = arguments->capture;
  CLI::App& command = *codec.add_subcommand(
      "receive", "A captured uplink allocation to its block's bytes; exits with 1 if it does not decode");
  command.footer(
      "Example:\n  ranpool codec receive --prbs 25 --mcs 13 --first-prb 8 --rnti 17921 --n-id 500 --antennas "
      "2 "
      "--slots 4,14 grid.bin block.bin");
  const auto number = [&](const std::string& name, auto& field, int least, int most,
                          const std::string& help) {
    return command.add_option(name, field, help)->check(CLI::Range(least, most));
  };
  number("--prbs", capture.prbs, 1, phy::kMaxPrbs, "Width of the allocation")->required();
  number("--mcs", capture.mcs, 0, phy::kMaxMcs, "Index in TS 38.214 table 5.1.3.1-2")->required();
  number("--first-prb", capture.first_prb, 0, nr::kMaxGridPrbs - 1, "Counted from point A")
      ->capture_default_str();
  number("--rnti", capture.rnti, 0, 65535, "The user's, for scrambling")->required();
  number("--n-id", capture.n_id, 0, 1023, "Identity for scrambling and DM-RS")->required();
  command.add_option("--antennas", arguments->config.antennas, "Receive streams in IN")
      ->check(CLI::IsMember({1, 2, 4}))
      ->capture_default_str();
  number("--slots", capture.slots, 0, INT32_MAX, "Slot of each transmission")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  number("--rv", arguments->rvs, 0, 3, "Redundancy version of each transmission; by default 0, 2, 3, 1")
      ->delimiter(',')
      ->allow_extra_args(false);
  number("--width", arguments->width, 2, 16, "Bits of compressed samples; by default it follows the MCS");
  number("--max-iterations", arguments->config.max_iterations, 1, 1000, "For each code block")
      ->capture_default_str();
  command.add_flag("--combine-at-radio", arguments->config.combine_at_radio,
                   "Equalise first, as a site does with radio.combining: radio");
  add_vector_option(command);
  command
      .add_option("IN", arguments->in,
                  "Little-endian int16 I and Q, by transmission, antenna, symbol and subcarrier")
      ->required();
  command.add_option("OUT", arguments->out, "The transport block")->required();
  command.callback([arguments, &status] { status = receive(*arguments); });
}

}  // namespace ranpool::cli
