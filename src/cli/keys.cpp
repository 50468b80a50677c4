#include <fmt/format.h>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/pool_folder.h"
#include "daemon/key_survey.h"
#include "live/system.h"
#include "membership/map_store.h"
#include "ops/key_files.h"
#include "ops/key_withdrawals.h"

namespace ranpool::cli {
namespace {

using ops::KeyStep;

constexpr int kLongestWaitSeconds = 86'400;

struct Options {
  std::filesystem::path folder;
  std::filesystem::path keys;
  std::vector<std::string> sites;
  std::vector<std::string> without;
  int wait_s = 0;
};

std::set<NodeId> nodes_named(const std::vector<std::string>& names, const Pool& pool) {
  std::set<NodeId> nodes;
  for (const std::string& name : names) nodes.insert(membership::PoolMap(pool.settings).node_named(name));
  return nodes;
}

std::string describe(const ops::KeyFile& master) {
  std::string text = fmt::format("The keys are at version {}: {}.\n", master.version,
                                 master.next       ? "a new master is staged, and the next step is `switch`"
                                 : master.previous ? "the new master is in use, and the next step is `retire`"
                                                   : "no rotation is under way");
  std::vector<std::string> sites;
  sites.reserve(master.revoked.size());
  for (const auto& [site, times] : master.revoked) sites.push_back(NodeId::site(site).name());
  return sites.empty() ? text
                       : fmt::format("{}Earlier keys of {} are revoked.\n", text, fmt::join(sites, ", "));
}

/// Prints the nodes that are not known to have these keys.
bool has_reached_all(const Options& options, const Pool& pool, const ops::KeyFile& master) {
  const std::set<NodeId> without = nodes_named(options.without, pool);
  const live::WallNanos end = live::monotonic_now() + options.wait_s * live::kWallSecond;
  for (;; live::sleep_for(live::kWallSecond / 4)) {
    const auto behind = daemon::nodes_without_keys(master, options.folder, pool.settings, pool.book, without);
    if (!behind.empty() && live::monotonic_now() < end) continue;
    for (const auto& [node, why] : behind) fmt::print("{} {}\n", node.name(), why);
    return behind.empty();
  }
}

void change(const Options& options, const std::function<void(ops::KeyFile&)>& alter) {
  const std::vector<std::string> written = ops::change_keys(options.keys, alter);
  fmt::print("{}", describe(ops::KeyFile::read(options.keys / ops::kMasterKeyFile)));
  if (written.empty()) return fmt::print("No file had to change.\n");
  constexpr std::size_t kMostNamed = 8;
  fmt::print("Wrote {} in {}. Copy each to its hosts, and then run `ranpool keys status`.\n",
             written.size() > kMostNamed ? fmt::format("{} files", written.size())
                                         : fmt::format("{}", fmt::join(written, ", ")),
             options.keys.string());
}

/// Adds the file's rotation to the pool's records, and what the folder's has to etcd's. Returns whether any
/// has taken it.
bool record_rotation(const Options& options, const Pool& pool, const ops::KeyFile& master) {
  ops::KeyWithdrawals known(pool.settings.epoch);
  if (master.previous) known.note({.key = master.key, .previous = master.previous});
  bool is_recorded = false;
  for (const auto& store : membership::open_withdrawal_stores(options.folder)) {
    try {
      membership::MapStore::Stored stored;
      do {
        stored = store->read({});
        known.merge(stored.text.value_or(""));
      } while (known.text() != stored.text.value_or("") && !store->replace(stored, known.text(), {}));
      is_recorded = true;
    } catch (const std::runtime_error& error) {
      fmt::print("The old key is not recorded in {}: {}. Run this step again when that is mended.\n",
                 store->name(), error.what());
    }
  }
  return is_recorded;
}

bool asks_a_holder_of_master(const Options& options, const Pool& pool) {
  // Every node that is asked lacks a key that was never made.
  const auto asked = daemon::nodes_without_keys({}, options.folder, pool.settings, pool.book,
                                                nodes_named(options.without, pool));
  return std::ranges::any_of(asked, [&](const auto& node) { return pool.settings.has_master(node.first); });
}

void rotate(const Options& options, KeyStep step) {
  const Pool pool(options.folder, Pool::Store::kMayBeAway);
  change(options, [&](ops::KeyFile& master) {
    const ops::KeyFile before = master;
    ops::take_step(master, step);
    if (step == KeyStep::kStage) return;
    if (master != before && !has_reached_all(options, pool, before)) {
      throw InputError(
          fmt::format("this step would cut off the nodes that lack version {} of the keys. Copy "
                      "their files to them, or name them with --without",
                      before.version));
    }
    // The file now forgets the old key, and in a stopped pool no node has seen the two together.
    if (step == KeyStep::kRetire && !record_rotation(options, pool, before) && master != before &&
        !asks_a_holder_of_master(options, pool))
      throw InputError(
          "nothing has recorded the old key, so a start with an old `master` would let it back in");
  });
}

void warn_of_master_beside(NodeId site, const live::AddressBook& book) {
  const auto own = book.nodes.find(site);
  for (const auto& [node, address] : book.nodes) {
    if (own == book.nodes.end() || node.kind() != NodeKind::kUpper || address.host != own->second.host)
      continue;
    fmt::print(
        "This does NOT shut out the host of {0}, since {1} has `master` there. For that, rotate the keys "
        "with "
        "`--without {0},{1}`.\n",
        site.name(), node.name());
  }
}

void revoke(const Options& options) {
  const Pool pool(options.folder, Pool::Store::kMayBeAway);
  const std::set<NodeId> sites = nodes_named(options.sites, pool);
  change(options, [&](ops::KeyFile& master) {
    for (const NodeId site : sites) {
      if (pool.settings.is_in_du(site))
        throw InputError(fmt::format("{} has the key of site-{}: revoke that", site.name(), site.index()));
      if (site.kind() != NodeKind::kSite)
        throw InputError(site.name() + " has the master key: rotate that, from `ranpool keys stage` on");
      ++master.revoked[site.index()];
    }
  });
  if (pool.settings.dus) return;
  for (const NodeId site : sites) warn_of_master_beside(site, pool.book);
}

ExitStatus show_status(const Options& options) {
  const Pool pool(options.folder, Pool::Store::kMayBeAway);
  const ops::KeyFile master = ops::KeyFile::read(options.keys / ops::kMasterKeyFile);
  fmt::print("{}", describe(master));
  if (!has_reached_all(options, pool, master)) return kBroken;
  fmt::print("Every {}node has them.\n", options.without.empty() ? "" : "other ");
  return kOk;
}

}  // namespace

void add_key_commands(CLI::App& app, ExitStatus& status) {
  CLI::App* keys =
      app.add_subcommand("keys", "Rotate the master key, or revoke a site's, while the pool runs");
  keys->require_subcommand(1);
  keys->footer("Example:\n  ranpool keys status /var/lib/ranpool --keys keys");
  const auto options = std::make_shared<Options>();
  const auto add_verb = [&](const std::string& name, const std::string& what, const char* example = "") {
    CLI::App* command = keys->add_subcommand(name, what);
    command->footer(fmt::format("Example:\n  ranpool keys {} /var/lib/ranpool{} --keys keys", name, example));
    command->add_option("DIR", options->folder, "The pool's folder")->required();
    command->add_option("--keys", options->keys, "The folder from `ranpool keygen`, with all keys")
        ->required()
        ->type_name("DIR");
    return command;
  };
  const auto asking = [&](CLI::App* command) {
    command->add_option("--wait", options->wait_s, "Give the nodes so many seconds to have the keys")
        ->check(CLI::Range(0, kLongestWaitSeconds));
    command->add_option("--without", options->without, "Nodes not to ask, such as those that are off")
        ->delimiter(',')
        ->type_name("NODE");
    return command;
  };
  asking(add_verb("status", "Name the nodes that lack the newest keys, and exit with 1 if any does"))
      ->callback([options, &status] { status = show_status(*options); });
  add_verb("stage", "Step 1: make a new master key, which nodes accept too")->callback([options] {
    rotate(*options, KeyStep::kStage);
  });
  asking(add_verb("switch", "Step 2: send with the new key"))->callback([options] {
    rotate(*options, KeyStep::kSwitch);
  });
  asking(add_verb("retire", "Step 3: refuse the old key"))->callback([options] {
    rotate(*options, KeyStep::kRetire);
  });
  add_verb("revoke", "Refuse these sites' keys, and make them new ones", " site-7")
      ->callback([options] { revoke(*options); })
      ->add_option("SITE", options->sites, "As site-7")
      ->required();
}

}  // namespace ranpool::cli
