// Measures the real physical layer: against the reference link curve, and for src/phy/measured.inc.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <numeric>
#include <random>

#include "nr/simd/vector_target.h"
#include "phy/progress.h"
#include "points.h"
#include "support/demodulation.h"
#include "support/reference_curve.h"

namespace ranpool {
namespace {

constexpr double kToleranceDb = 0.2;

int compare_with_reference(const Options& options) {
  const std::vector<ReferencePoint> points = reference_curve();
  std::vector<double> ours(points.size());
  for_each_point(options, points.size(), [&](PhyLink& link, std::size_t at) {
    ours[at] = snr_for(link, options, points[at].prbs, points[at].mcs, 0.1);
  });
  fmt::print("mcs,prbs,reference_db,ours_db,loss_db\n");
  double worst = -100;
  for (std::size_t at = 0; at < points.size(); ++at) {
    const double loss = ours[at] - points[at].snr_db;
    fmt::print("{},{},{:.2f},{:.2f},{:+.2f}\n", points[at].mcs, points[at].prbs, points[at].snr_db, ours[at],
               loss);
    worst = std::max(worst, loss);
  }
  fmt::print(stderr, "worst loss {:+.2f} dB\n", worst);
  return worst <= kToleranceDb ? 0 : 1;
}

/// The mean time of `timed` after `untimed`, without the slowest twentieth, which the host interrupted.
template <class Untimed, class Timed>
float mean_nanos(int trials, Untimed untimed, Timed timed) {
  std::vector<double> times;
  while (std::ssize(times) < trials) {
    untimed();
    const auto start = std::chrono::steady_clock::now();
    const bool counts = timed();
    const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
    if (counts) times.push_back(taken.count());
  }
  std::ranges::sort(times);
  times.resize(times.size() * 19 / 20);
  return static_cast<float>(std::reduce(times.begin(), times.end()) / times.size());
}

phy::Waterfall measure_errors(PhyLink& link, const Options& options, int prbs, int mcs) {
  const double half = snr_for(link, options, prbs, mcs, 0.5);
  const double sigma = std::max(0.02, (snr_for(link, options, prbs, mcs, 0.1) - half) / kTenthSigmas);
  return {static_cast<float>(half), static_cast<float>(sigma)};
}

phy::Measurement measure_times(PhyLink& link, const Options& options, int prbs, int mcs,
                               phy::Waterfall waterfall) {
  const double half = waterfall.half_db;
  const double sigma = waterfall.sigma_db;
  phy::Measurement row{.waterfall = waterfall};
  // Times are taken where a MAC works: the SNR varies by 1 dB, about a mean at which a tenth fail.
  std::normal_distribution<double> usual(half + kTenthSigmas * std::hypot(sigma, 1), 1);
  const auto send_below = [&](double limit_db) {
    return [&, limit_db] {
      double snr_db = usual(link.random());
      while (snr_db > limit_db) snr_db = usual(link.random());
      link.start(prbs, mcs);
      link.send(snr_db, options.width);
    };
  };
  const int trials = std::max(40, options.blocks / 4 / prbs);
  phy::ScrambledBits out;
  Demodulation demodulate;
  row.demodulate = mean_nanos(trials, send_below(100), [&] {
    demodulate(link.decoding().receptions[0]);
    return true;
  });
  row.pass = mean_nanos(trials, send_below(100), [&] { return link.decode(); }) - row.demodulate;
  const auto first_code_block_fails = [&] {
    link.phy().prepare(link.decoding());
    link.phy().decode(link.decoding(), 0);
    return !phy::Progress(link.decoding()).passed(0);
  };
  const float preparing =
      mean_nanos(trials, send_below(100), [&] { return link.phy().prepare(link.decoding()) >= 0; });
  row.fail = (mean_nanos(trials, send_below(half), first_code_block_fails) - preparing) *
                 phy::shape(prbs, mcs).code_blocks +
             preparing - row.demodulate;
  const auto send_twice = [&] {
    send_below(half)();
    link.send(usual(link.random()), options.width);
  };
  row.combined = mean_nanos(trials, send_twice, [&] { return link.decode(); }) - 2 * row.demodulate;
  row.encode = mean_nanos(
      trials, [&] { link.start(prbs, mcs); },
      [&] { return link.phy().encode(nr::as_pdsch(link.pusch().pdu), link.block(), out) >= 0; });
  return row;
}

/// The mean ratio of two rows' times.
float slowness(const phy::Measurement& a, const phy::Measurement& b) {
  return (a.demodulate / b.demodulate + a.pass / b.pass + a.fail / b.fail + a.combined / b.combined +
          a.encode / b.encode) /
         5;
}

int print_tables(const Options& options) {
  constexpr int kRounds = 5;
  constexpr std::size_t kColumns = phy::kMeasuredPrbs.size();
  std::vector<phy::Measurement> rows((phy::kMaxMcs + 1) * kColumns);
  for_each_point(options, rows.size(), [&](PhyLink& link, std::size_t at) {
    rows[at].waterfall = measure_errors(link, options, phy::kMeasuredPrbs[at % kColumns], at / kColumns);
  });
  // A virtual core's speed drifts over seconds, so each row keeps the fastest of several rounds.
  for (int round = 0; round < kRounds; ++round) {
    for_each_point(options, rows.size(), [&](PhyLink& link, std::size_t at) {
      const phy::Measurement row =
          measure_times(link, options, phy::kMeasuredPrbs[at % kColumns], at / kColumns, rows[at].waterfall);
      if (round == 0 || slowness(row, rows[at]) < 1) rows[at] = row;
    });
  }
  fmt::print("// Written by `bench_phy_tables tables` on {}. Each row is a phy::Measurement.\n",
             nr::vector_target());
  for (std::size_t at = 0; at < rows.size(); ++at) {
    const phy::Measurement& row = rows[at];
    fmt::print("{{{{{:.2f}, {:.2f}}}, {:.0f}, {:.0f}, {:.0f}, {:.0f}, {:.0f}}},  // MCS {}, PRBs {}\n",
               row.waterfall.half_db, row.waterfall.sigma_db, row.demodulate, row.pass, row.fail,
               row.combined, row.encode, at / kColumns, phy::kMeasuredPrbs[at % kColumns]);
  }
  return 0;
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Measures the real physical layer.");
  app.footer("Example: bench_phy_tables tables > src/phy/measured.inc");
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  const CLI::Option* blocks =
      app.add_option("--blocks", options.blocks, "trials a point at 1 PRB; 3000, or 20000 for `fading`")
          ->check(CLI::Range(100, 10'000'000));
  app.add_option("--width", options.width, "fixed compression width; adaptive without")
      ->check(CLI::Range(2, 16));
  app.require_subcommand(1)->fallthrough();
  const CLI::App* curve =
      app.add_subcommand("curve", "the loss against OCUDU's receiver; exits 1 over 0.2 dB");
  const CLI::App* fading = app.add_subcommand("fading", "the same on fading channels; exits 1 over 0.3 dB");
  const CLI::App* conformance =
      app.add_subcommand("conformance", "TS 38.104's throughput; exits 1 under 70%");
  const CLI::App* layers = app.add_subcommand("layers", "the same with two layers");
  const CLI::App* shapes =
      app.add_subcommand("shapes", "the SNR that other pilots, layers and waveforms need");
  const CLI::App* interference = app.add_subcommand(
      "interference", "the loss to a bad antenna or a jammer, against blanking it; exits 1 over 0.5 dB");
  const CLI::App* losses = app.add_subcommand("losses", "the table of what channels and antennas change");
  const CLI::App* costs = app.add_subcommand("costs", "the time that many shapes take, and the model's");
  app.add_subcommand("tables", "the error and cost tables");
  CLI11_PARSE(app, argc, argv);
  // With fewer, chance alone moves a fading point by as much as the tolerance.
  if (fading->parsed() && blocks->empty()) options.blocks = 20'000;
  if (fading->parsed()) return compare_on_fading(options);
  if (conformance->parsed()) return check_conformance(options);
  if (layers->parsed()) return check_two_layers(options);
  if (shapes->parsed()) return compare_shapes(options);
  if (interference->parsed()) return compare_with_blanking(options);
  if (costs->parsed()) return compare_costs(options);
  if (losses->parsed()) return print_losses(options);
  return curve->parsed() ? compare_with_reference(options) : print_tables(options);
}

}  // namespace
}  // namespace ranpool

int main(int argc, char** argv) {
  try {
    return ranpool::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 3;
  }
}
