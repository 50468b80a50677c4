// A DU that hands in a PDSCH for each slot from its start, and leaves its working folder once it has a
// client. It prints its cell's width, each answer, and each time that the client's clock goes back.
#include <fmt/core.h>

#include <filesystem>
#include <thread>
#include <utility>

#include "api/du.h"

namespace du = ranpool::du;

namespace {

struct Printer : du::Listener {
  void on_pusch(du::PuschResult /*result*/) override {}
  void on_pdsch(du::PdschResult result) override {
    fmt::print(stderr, "answer {}\n", name_of(result.status));
  }
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: faults_du FOLDER KEYS STATE");
  // The rest are given as paths from the pool's folder.
  std::filesystem::current_path(argv[1]);
  Printer printer;
  du::Client client({.folder = ".",
                     .keys = std::filesystem::relative(argv[2]),
                     .state = std::filesystem::relative(argv[3])},
                    printer);
  std::filesystem::current_path("/proc");
  const du::Cell& cell = client.cells().front();
  fmt::print(stderr, "its cell has {} PRBs\n", cell.prbs);
  du::PdschPdu pdu{{.rnti = 1, .tb_size = 101, .ldpc_base_graph = 2}, 0xFF};
  const std::vector<std::uint8_t> block(pdu.tb_size);
  for (du::Time last = client.now();; std::this_thread::sleep_for(cell.slot_time * client.time_scale())) {
    const du::Time now = client.now();
    if (now < std::exchange(last, now) - std::chrono::seconds(1)) fmt::print(stderr, "its clock went back\n");
    const du::Slot slot = cell.slot_at(now + cell.pdsch_lead) + 3;
    if (std::exchange(pdu.slot, slot) != slot) client.pdsch(pdu, block.data());
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "threw: {}\n", error.what());
  return 1;
}
