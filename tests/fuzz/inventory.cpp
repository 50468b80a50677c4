#include "config/inventory.h"

#include <cstdlib>

#include "base/error.h"
#include "config/deployment.h"

/// A table is refused with a message, or else is saved as one that reads back the same.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ranpool;
  const auto read = [](const std::string& bytes) {
    return config::read_inventory(bytes, "cells.csv", {}, {0.03, 0.06}).csv();
  };
  std::string saved;
  try {
    saved = read({data, data + size});
  } catch (const InputError&) {
    return 0;
  }
  if (read(saved) != saved) std::abort();
  return 0;
}
