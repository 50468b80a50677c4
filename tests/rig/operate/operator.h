#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "rig/launch/child.h"
#include "support/loopback.h"
#include "support/temp_dir.h"

namespace ranpool::rig {

/// Runs programs as an operator would, on two cores, and keeps what they print.
class OperatorTest : public testing::Test {
 protected:
  using Words = std::vector<std::string>;

#ifdef RANPOOL_SANITIZED
  static constexpr const char* kTimeScale = "time_scale=100";
#else
  static constexpr const char* kTimeScale = "time_scale=25";
#endif

  /// All of its output goes to the file `log`. `ranpool` is the one just built.
  Child::Command command(Words words, const std::string& log) const {
    if (words.front() == "ranpool") words.front() = RANPOOL_PROGRAM;
    words.insert(words.begin(), {"/bin/sh", "-c", R"(exec "$@" >"$0" 2>&1)", path(log)});
    std::vector<int> cpus = live::allowed_cpus();
    if (cpus.size() > 2) cpus.erase(cpus.begin(), cpus.end() - 2);
    return {words, {}, cpus};
  }

  static int status_of(Child& child) {
    return child.reap(true).value_or(Child::End{}).exit_status.value_or(-1);
  }
  int run(const Words& words) const {
    Child child(command(words, "output"));
    return status_of(child);
  }

  std::string path(const std::string& name) const { return folder.path() / name; }
  std::string text(const std::string& name = "output") const {
    std::ostringstream all;
    all << std::ifstream(path(name)).rdbuf();
    return all.str();
  }
  nlohmann::json json(const std::string& name) const { return nlohmann::json::parse(text(name)); }

  TempDir folder;
  std::string scenario = folder.write(
      "test.yaml",
      "{duration_s: 0.15, sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 2}}");
};

}  // namespace ranpool::rig
