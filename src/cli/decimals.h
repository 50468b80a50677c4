#pragma once

#include <CLI/CLI.hpp>

namespace ranpool::cli {

/// Takes leading zeros off the whole numbers of every command, since CLI11 would take `010` for eight.
inline void read_decimals(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    const std::string name = type.substr(0, type.find(':'));
    if (name != "INT" && name != "UINT" && name != "PORT" && name != "N" && name != "SECONDS") continue;
    option->transform([](const std::string& text) {
      if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) return text;
      return text.substr(std::min(text.find_first_not_of('0'), text.size() - 1));
    });
  }
  for (CLI::App* command : app.get_subcommands({})) read_decimals(*command);
}

}  // namespace ranpool::cli
