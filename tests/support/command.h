#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <string>

#include "support/temp_dir.h"

namespace ranpool {

/// The program, run in a folder of its own. What it prints goes to the file "printed".
class Command : public testing::Test {
 protected:
  int run(const std::string& arguments) const {
    const std::string line =
        fmt::format("cd '{}' && '{}' {} >printed 2>&1", folder_.path().string(), RANPOOL_PROGRAM, arguments);
    return WEXITSTATUS(std::system(line.c_str()));
  }
  void write(const std::string& name, const std::string& text) const { folder_.write(name, text); }
  std::string read(const std::string& name) const {
    std::ifstream file(folder_.path() / name, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
  }

 private:
  TempDir folder_;
};

}  // namespace ranpool
