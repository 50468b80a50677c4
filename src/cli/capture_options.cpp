#include "cli/capture_options.h"

#include <fmt/core.h>

#include <cmath>

#include "base/error.h"

namespace ranpool::cli {
namespace {
constexpr std::size_t kMegabyte = 1'000'000;
}

void CaptureFlags::add_to(CLI::App& command) {
  CLI::Option* pcap = command.add_flag("--pcap", wanted_, "Capture the fronthaul to DIR/fronthaul.pcap");
  command.add_option("--pcap-from", from_s_, "Start the capture at this air time")
      ->type_name("SECONDS")
      ->needs(pcap);
  command.add_option("--pcap-site", site_, "Capture this site only")->type_name("N")->needs(pcap);
  command.add_option("--pcap-mb", megabytes_, "End the capture at this size")
      ->check(CLI::Range(1, static_cast<int>(rig::CaptureOptions::kMostBytes / kMegabyte)))
      ->capture_default_str()
      ->needs(pcap);
  command
      .add_flag("--pcap-as-sent", as_sent_,
                "Keep each section's own width rather than repack its values to 16 bits")
      ->needs(pcap);
}

std::optional<rig::CaptureOptions> CaptureFlags::for_scenario(const rig::Scenario& scenario) const {
  if (!wanted_) return std::nullopt;
  const double duration_s = static_cast<double>(scenario.duration) / 1e9;
  if (!(from_s_ >= 0 && from_s_ < duration_s))
    throw InputError(fmt::format("--pcap-from must be from 0 to under duration_s, which is {}", duration_s));
  if (site_ && (*site_ < 0 || *site_ >= scenario.settings.sites))
    throw InputError(fmt::format("--pcap-site: the scenario has sites 0 to {}", scenario.settings.sites - 1));
  return rig::CaptureOptions{std::llround(from_s_ * 1e9), site_ ? NodeId::site(*site_) : NodeId(),
                             megabytes_ * kMegabyte, !as_sent_};
}

}  // namespace ranpool::cli
