#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "rig/capture/buffer.h"
#include "rig/scenario/scenario.h"

namespace ranpool::cli {

/// `--pcap` and the options that narrow it.
class CaptureFlags {
 public:
  void add_to(CLI::App& command);
  /// Nothing without `--pcap`. Throws InputError for a site or a time that the scenario does not have.
  std::optional<rig::CaptureOptions> for_scenario(const rig::Scenario& scenario) const;

 private:
  bool wanted_ = false;
  double from_s_ = 0;
  std::optional<int> site_;
  int megabytes_ = 32;
  bool as_sent_ = false;
};

}  // namespace ranpool::cli
