#include "cli/commands.h"
#include "cli/files.h"
#include "cli/vector_option.h"
#include "phy/vectors/player.h"

namespace ranpool::cli {
namespace {

/// Twice what the largest vector takes.
constexpr std::size_t kMaxLineBytes = 32 << 20;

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
  command.footer("Example:\n  ranpool codec vectors vectors.jsonl > answers.jsonl");
  command.add_option("--width", arguments->options.width, "Bits of a PUSCH's compressed samples")
      ->check(CLI::Range(2, 16))
      ->capture_default_str();
  command.add_option("--max-iterations", arguments->options.decoding.max_iterations, "For each code block")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command.add_flag("--iq", arguments->with_samples, "Print a PDSCH's precoded samples too");
  add_vector_option(command);
  command.add_option("FILE", arguments->path, "One vector a line")->required();
  command.callback([arguments] { play(*arguments); });
}

}  // namespace ranpool::cli
