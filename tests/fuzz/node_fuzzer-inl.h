// libFuzzer's entry points for the kind of node that the including file has named kFuzzed.
#pragma once

#include "fuzz/player.h"

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ranpool::fuzz::Player player(kFuzzed, ranpool::fuzz::Script::read({data, size}));
  return 0;
}

/// Fresh recordings come in here, so there is no corpus to keep in step with the protocol.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                               unsigned seed) {
  using namespace ranpool;
  Random random(seed);
  fuzz::Script script = fuzz::Script::read({data, size});
  if (script.steps.empty() || random() % 200 == 0) return fuzz::record(kFuzzed, seed).write({data, max_size});
  for (int left = 1 << random() % 4; left > 0; --left) {
    script.mutate(random, [](std::vector<std::uint8_t>& datagram) {
      const std::size_t used = datagram.size();
      datagram.resize(used + 64);
      datagram.resize(LLVMFuzzerMutate(datagram.data(), used, datagram.size()));
    });
  }
  return script.write({data, max_size});
}
