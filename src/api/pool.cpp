#include "api/pool.h"

#include <fmt/core.h>

#include <thread>

#include "protocol/block_check.h"
#include "rig/check/run_facts.h"
#include "rig/launch/door.h"
#include "rig/launch/node_process.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;

static_assert(kCheckBytes == protocol::kBlockCheckBytes);

constexpr int kPollMs = 20;

rig::NodeOptions node_options(const fs::path& folder, NodeKind kind, int index, int count,
                              const AttachOptions& options) {
  if (index < 0 || index >= count) {
    throw InputError(fmt::format("{}: there is no {}-{}; the scenario has {}", folder.string(),
                                 NodeId(kind, 0).kind_name(), index, count));
  }
  return {.folder = folder,
          .node = NodeId(kind, index),
          .polls = options.poll,
          .keys = options.keys,
          .state = options.state};
}

void attach(rig::NodeOptions node, const std::stop_token& token) {
  // Every polling core reads it.
  alignas(64) std::atomic<bool> stop = false;
  const std::stop_callback on_request(token, [&stop] { stop = true; });
  node.stop = &stop;
  if (!rig::Visit::has_door(node.folder, node.node)) {
    // Only `ranpool run` leaves the epoch open.
    if (live::read_address_book(node.folder / rig::kAddressBookFile).epoch == 0) {
      throw InputError(fmt::format("{}: the run is over, or was not started with --outside {}",
                                   node.folder.string(), node.node.name()));
    }
    rig::run_node(node);
    return;
  }

  const rig::Visit visit(node.folder, node.node);
  const std::jthread watcher([&](const std::stop_token& done) {
    while (!done.stop_requested() && !stop) {
      if (visit.has_ended(kPollMs)) stop = true;
    }
  });
  node.supervised = true;
  node.handed = visit.handed();
  node.polls = !visit.cpus().empty();
  if (node.polls) live::run_on(visit.cpus());
  rig::run_node(node);
}

}  // namespace

std::size_t block_bytes(int prbs, int mcs) {
  if (prbs < 1 || prbs > phy::kMaxPrbs || mcs < 0 || mcs > phy::kMaxMcs) {
    throw InputError(fmt::format("there is no block of {} PRBs at MCS {}", prbs, mcs));
  }
  return phy::shape(prbs, mcs).bytes;
}

Pool::Pool(fs::path folder, std::chrono::milliseconds wait) : folder_(std::move(folder)) {
  const auto until = std::chrono::steady_clock::now() + wait;
  while (!fs::exists(folder_ / rig::kAddressBookFile)) {
    if (std::chrono::steady_clock::now() >= until) {
      throw InputError(
          fmt::format("{} has no {}: it should be the --out of `ranpool run` or `ranpool configure`",
                      folder_.string(), rig::kAddressBookFile));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(kPollMs));
  }
  const protocol::Settings settings = rig::read_scenario(folder_).settings;
  network_ = {.sites = settings.sites,
              .carriers_per_site = settings.carriers_per_site,
              .users_per_carrier = settings.users_per_carrier,
              .prbs = settings.prbs,
              .servers = settings.servers,
              .uppers = settings.uppers};
  for (int carrier = 0; carrier < settings.carriers(); ++carrier)
    network_.carrier_prbs.push_back(settings.prbs_of(carrier));
  decodes_ = !settings.phy.samples_carry_payload();
}

void Pool::run_upper(int index, upper::Application& application, const AttachOptions& options) const {
  rig::NodeOptions node = node_options(folder_, NodeKind::kUpper, index, network_.uppers, options);
  node.application = &application;
  attach(std::move(node), options.stop);
}

void Pool::run_server(int index, const MakeDecoder& make_decoder, const AttachOptions& options) const {
  if (!decodes_) throw InputError(folder_.string() + ": a decoder of your own needs `decoder.kind: ldpc`");
  rig::NodeOptions node = node_options(folder_, NodeKind::kServer, index, network_.servers, options);
  node.make_decoder = make_decoder;
  attach(std::move(node), options.stop);
}

}  // namespace ranpool
