// A server with a decoder of its own, which may be slow, or die as an accelerator might.

#include "faults/programs/program.h"
#include "nr/coding/decoder.h"

namespace ranpool::faults {
namespace {

class Accelerator final : public nr::CodeBlockDecoder {
 public:
  explicit Accelerator(const Program& program)
      : fault_(program.text("fault")), delay_(program.number("wall_us")) {}

  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    if (access((fault_ + ".fails").c_str(), F_OK) == 0) return {};
    if (access((fault_ + ".throws").c_str(), F_OK) == 0) throw std::runtime_error("the accelerator is gone");
    // It spins, since a server measures its costs in CPU time.
    const auto end = std::chrono::steady_clock::now() + delay_;
    while (std::chrono::steady_clock::now() < end) {
    }
    return decoder_.decode(format, code_block, transmissions, options, block);
  }

 private:
  std::string fault_;
  std::chrono::duration<double, std::micro> delay_;
  nr::Decoder decoder_;
};

void live(Program& program, const Pool& pool) {
  pool.run_server(
      program.whole("index"), [&] { return std::make_unique<Accelerator>(program); }, program.options());
}

}  // namespace
}  // namespace ranpool::faults

int main(int argc, char** argv) { return ranpool::faults::run(argc, argv, ranpool::faults::live); }
