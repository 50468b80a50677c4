// Plays one pool server with a decoder of its own. This one gives the built-in decoder another limit on
// iterations and counts what comes of it; yours would call your library or accelerator instead.
#include <ranpool/api/pool.h>

#include <atomic>
#include <iostream>

namespace {

namespace nr = ranpool::nr;

struct Totals {
  std::atomic<std::int64_t> code_blocks = 0;
  std::atomic<std::int64_t> passed = 0;
};

class CountingDecoder final : public nr::CodeBlockDecoder {
 public:
  CountingDecoder(int iterations, Totals& totals) : iterations_(iterations), totals_(totals) {}

  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          ranpool::MutableBytes block) override {
    nr::DecodeOptions own = options;
    own.max_iterations = iterations_;
    const nr::DecodeResult result = decoder_.decode(format, code_block, transmissions, own, block);
    ++totals_.code_blocks;
    if (result.passed) ++totals_.passed;
    return result;
  }

 private:
  int iterations_;
  Totals& totals_;
  nr::Decoder decoder_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw ranpool::InputError("usage: own_decoder POOL_FOLDER SERVER ITERATIONS");
  const int iterations = std::stoi(argv[3]);
  Totals totals;
  ranpool::Pool(argv[1]).run_server(std::stoi(argv[2]),
                                    [&] { return std::make_unique<CountingDecoder>(iterations, totals); });
  std::cout << totals.passed << " of " << totals.code_blocks << " code blocks passed\n";
  return totals.passed > 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "own_decoder: " << error.what() << '\n';
  return 2;
}
