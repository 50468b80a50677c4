#pragma once

#include <CLI/CLI.hpp>

namespace ranpool::cli {

/// An option that takes a number from `least` to `most`.
template <typename Limit>
CLI::Option* add_number(CLI::App& command, const char* name, auto& field, Limit least, Limit most,
                        const char* help) {
  return command.add_option(name, field, help)->check(CLI::Range(least, most));
}

/// The same, with what `field` holds now as the default that its help shows.
CLI::Option* add_defaulted(CLI::App& command, const char* name, auto& field, auto least, auto most,
                           const char* help) {
  return add_number(command, name, field, least, most, help)->capture_default_str();
}

}  // namespace ranpool::cli
