#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <string>

#include "nr/simd/vector_target.h"

namespace ranpool::cli {

inline void add_vector_option(CLI::App& command) {
  command.add_option_function<std::string>(
      "--vectors", [](const std::string& name) { nr::use_vector_target(name); },
      fmt::format("Vector instructions to use: auto (the default), {}",
                  fmt::join(nr::vector_targets(), ", ")));
}

}  // namespace ranpool::cli
