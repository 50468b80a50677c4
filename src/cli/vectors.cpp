#include "cli/commands.h"
#include "cli/files.h"
#include "cli/number_option.h"
#include "cli/vector_option.h"
#include "phy/vectors/player.h"

namespace ranpool::cli {
namespace {

/// Twice what the largest vector takes.
constexpr std::size_t kMaxLineBytes = 32 << 20;

constexpr const char* kVectorsHelp = R"(A vector has a `channel` and its `transmissions`:
  pusch  Up to 16 of one block. The answer's `blocks` has the block in base64, or null, after each
  pdsch  One, and a `payload`. The answer's `levels` is base64 of int8 I and Q, by layer, symbol and subcarrier

A transmission has these keys. Those in brackets may be left out:
  scs_khz, slot, rnti, n_id                           The spacing, the slot in its frame, and the scrambling
  tb_bytes, base_graph, (lbrm_bytes), rv, qm, layers  The block's size and coding, as in TS 38.212
  start_symbol, symbols, dmrs_symbols                 Counted from the slot's start
  dmrs_id, (n_scid), cdm_groups_without_data          The pilots
A PUSCH also has:
  first_crb, prbs, antennas, (transform_precoding)    PRBs count from point A
  iq       Base64 of little-endian int16 I and Q, by antenna, symbol (14) and allocated subcarrier
  (uci)    An object with ack_bits, and the coded sizes g_ack, g_ack_reserved, g_csi1 and g_csi2
  (g_sch)  Its coded bits, as a check
A PDSCH also has:
  crbs, dmrs_ports, (dmrs_reference_crb)  Runs of [first, count], each layer's port, and the DM-RS's origin
  (reserved)                              A list of patterns, each with crbs, symbols and subcarriers
  (precoding, data_db, dmrs_db)           [re, im] by port and layer, and the powers. With --iq, 8192 is 1
  (g)                                     Its coded bits, as a check

Example:
  ranpool codec vectors vectors.jsonl > answers.jsonl)";

struct Arguments {
  // One answer is wanted here, not the least time over many blocks.
  phy::VectorPlayer::Options options{.decoding = {.max_iterations = 10, .give_up = false}};
  bool with_samples = false;
  std::string path;
};

/// False at the end of the file.
bool read_line(std::FILE* file, const std::string& path, int number, std::string& line) {
  line.clear();
  int next = 0;
  while ((next = getc_unlocked(file)) != EOF && next != '\n') {
    if (line.size() == kMaxLineBytes)
      throw InputError(
          fmt::format("{}, line {}: it is longer than {} MiB", path, number, kMaxLineBytes >> 20));
    line += static_cast<char>(next);
  }
  if (std::ferror(file) != 0) throw InputError(cannot("read", path));
  return next != EOF || !line.empty();
}

bool is_blank(std::string_view line) {
  if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
  return line.find_first_not_of(" \t\r") == std::string_view::npos;
}

void play(const Arguments& arguments) {
  const File file(std::fopen(arguments.path.c_str(), "rb"), std::fclose);
  if (!file) throw InputError(cannot("read", arguments.path));
  phy::VectorPlayer player(arguments.options);
  int vectors = 0;
  int refused = 0;
  std::string first_error;
  std::string line;
  for (int number = 1; read_line(file.get(), arguments.path, number, line); ++number) {
    if (is_blank(line)) continue;
    ++vectors;
    try {
      fmt::print("{}\n", player.answer(phy::read_vector(line), arguments.with_samples));
    } catch (const InputError& error) {
      // The text quotes nothing of the input, so it needs no escapes.
      fmt::print("{{\"error\":\"{}\"}}\n", error.what());
      if (refused++ == 0) first_error = fmt::format("{}, line {}: {}", arguments.path, number, error.what());
    }
  }
  if (std::fflush(stdout) != 0) throw std::runtime_error(cannot("write", "the answers"));
  if (vectors == 0) throw InputError(fmt::format("{} has no vectors", arguments.path));
  if (refused > 0)
    throw InputError(fmt::format("{} ({} of {} vectors refused)", first_error, refused, vectors));
}

}  // namespace

void add_vectors_command(CLI::App& codec) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *codec.add_subcommand(
      "vectors", "Receives PUSCHs and transmits PDSCHs of any shape, one JSON line each");
  command.footer(kVectorsHelp);
  add_defaulted(command, "--width", arguments->options.width, 2, 16, "Bits of a PUSCH's compressed samples");
  add_defaulted(command, "--max-iterations", arguments->options.decoding.max_iterations, 1, 1000,
                "For each code block");
  command.add_flag("--iq", arguments->with_samples, "Print a PDSCH's precoded samples too");
  add_vector_option(command);
  command.add_option("FILE", arguments->path, "One vector a line")->required();
  command.callback([arguments] { play(*arguments); });
}

}  // namespace ranpool::cli
