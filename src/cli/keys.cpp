#include <fmt/format.h>

#include <fstream>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/pool_folder.h"
#include "daemon/key_survey.h"
#include "live/durable_file.h"
#include "live/system.h"
#include "membership/map_store.h"
#include "ops/key_files.h"
#include "ops/key_record.h"

namespace ranpool::cli {
namespace {

using ops::KeyStep;

constexpr int kLongestWaitSeconds = 86'400;
// In the folder of keys: the entry that `enter` made, for a rotation that can read no record of it.
constexpr const char* kEntryFile = "entry";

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
    for (const auto& [node, lack] : behind) fmt::print("{} {}\n", node.name(), lack.why);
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

/// Why each that has not taken a change of the record could not.
struct Failures {
  std::optional<std::string> of_store;
  std::optional<std::string> of_copy;
  bool is_recorded = false;
};

/// Changes the pool's record of its keys in the map's store, and then the folder's copy of it. `alter` is
/// called again for each try, and lastly without `is_for_store` if the store has failed.
Failures change_record(const Options& options, const Pool& pool,
                       const std::function<void(ops::KeyRecord&, bool is_for_store)>& alter) {
  using From = ops::KeyRecord::From;
  const auto stores = membership::open_withdrawal_stores(options.folder);
  membership::MapStore& store = *stores.back();
  membership::MapStore& copy = *stores.front();
  const auto failure_of = [](const membership::MapStore& used,
                             const std::function<void()>& use) -> std::optional<std::string> {
    try {
      use();
      return std::nullopt;
    } catch (const std::runtime_error& error) {
      return fmt::format("{}: {}", used.name(), error.what());
    }
  };
  Failures failures;
  ops::KeyRecord known(pool.settings.epoch);
  membership::MapStore::Stored stored;
  const auto read = [&](membership::MapStore& from) {
    stored = from.read({});
    known.merge(stored.text.value_or(""), &from == &store ? From::kStore : From::kCopy);
  };
  if (&copy != &store) failures.of_copy = failure_of(copy, [&] { read(copy); });
  while (!failures.is_recorded && !failures.of_store) {
    failures.of_store = failure_of(store, [&] { read(store); });
    if (failures.of_store) break;
    ops::KeyRecord changed = known;
    alter(changed, true);
    failures.of_store = failure_of(store, [&] {
      failures.is_recorded = changed.text() == stored.text || store.replace(stored, changed.text(), {});
    });
    if (failures.is_recorded) known = changed;
  }
  if (failures.of_store) alter(known, false);
  if (&copy == &store || failures.of_copy) return failures;
  failures.of_copy = failure_of(copy, [&] {
    do {
      read(copy);
    } while (known.text() != stored.text && !copy.replace(stored, known.text(), {}));
    failures.is_recorded = true;
  });
  return failures;
}

void require_allowed(const Options& options, const ops::KeyRecord& record, const ops::KeyFile& master) {
  if (record.allowed_of(master)) return;
  throw InputError(
      fmt::format("the pool has another master key than {}. Use the folder that has it, or "
                  "give the pool this one with `ranpool keys enter`",
                  (options.keys / ops::kMasterKeyFile).string()));
}

/// Without what cannot be read.
ops::KeyRecord read_record(const Options& options, const Pool& pool, bool with_copy) {
  using From = ops::KeyRecord::From;
  ops::KeyRecord record(pool.settings.epoch);
  const auto stores = membership::open_withdrawal_stores(options.folder);
  for (const auto& store : stores) {
    const From from = store == stores.back() ? From::kStore : From::kCopy;
    try {
      if (with_copy || from == From::kStore) record.merge(store->read({}).text.value_or(""), from);
    } catch (const std::runtime_error&) {
      // A theft is no time to wait for it.
    }
  }
  return record;
}

/// The clock puts it above a count that neither the folder of keys nor the record has any more. If the clock
/// is wrong too, the nodes that know that count refuse both keys.
int count_after(int known) {
  constexpr std::int64_t kStartOf2026 = 1'767'225'600;
  constexpr std::int64_t kMostByClock = 900'000'000;
  const std::int64_t seconds = live::wall_now() / live::kWallSecond - kStartOf2026;
  return std::max(known + 1, static_cast<int>(std::clamp<std::int64_t>(seconds, 0, kMostByClock)));
}

/// Nodes refuse a file that lacks a revocation, as a backup may. They also refuse one of a lower version than
/// the lost file's, which nothing has recorded.
void catch_up(ops::KeyFile& master, const ops::KeyRecord& record) {
  const std::map<int, int> known = record.allowed_of(master).value_or(master).revoked;
  if (known == master.revoked) return;
  master.revoked = known;
  master.version = count_after(static_cast<int>(master.version));
}

/// Lets `step` change the record, if that allows the keys as they were `before` it. Returns whether the
/// folder or etcd has taken it.
bool record_step(const Options& options, const Pool& pool, const ops::KeyFile& before, const char* remedy,
                 const std::function<void(ops::KeyRecord&, bool is_for_store)>& step) {
  const Failures failures = change_record(options, pool, [&](ops::KeyRecord& record, bool is_for_store) {
    require_allowed(options, record, before);
    record.propose(before);
    record.list_sites(before, pool.settings.sites);
    step(record, is_for_store);
  });
  for (const auto& why : {failures.of_copy, failures.of_store}) {
    if (why) fmt::print("This is not recorded in {}. {}.\n", *why, remedy);
  }
  return failures.is_recorded;
}

/// The file names the entries that it follows, so that nodes can carry the step while the store is away.
bool record_retirement(const Options& options, const Pool& pool, const ops::KeyFile& before,
                       ops::KeyFile& master) {
  const ops::KeyFile retired = master;
  std::string entered;
  std::ifstream(options.keys / kEntryFile) >> entered;
  return record_step(options, pool, before, "Run this step again when that is mended",
                     [&](ops::KeyRecord& record, bool is_for_store) {
                       // A repeat decides nothing, and its folder may be an old copy.
                       if (retired == before) return;
                       if (ops::is_name_of_key(entered)) master.note_earlier(entered);
                       master.note_earlier(record.entry());
                       record.follow(master);
                       if (is_for_store) record.enter(master);
                       master.note_earlier(record.entry());
                       record.list_sites(master, pool.settings.sites);
                     });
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
    ops::take_step(master, step, pool.settings.epoch);
    const ops::KeyRecord record = read_record(options, pool, step == KeyStep::kRetire);
    if (step != KeyStep::kRetire) require_allowed(options, record, before);
    // An earlier try may have recorded the retirement and then failed to write the files.
    const bool is_in_force = before.previous && !record.allowed_of(before).value_or(before).previous;
    if (step != KeyStep::kStage && master != before && !is_in_force &&
        !has_reached_all(options, pool, before)) {
      throw InputError(
          fmt::format("this step would cut off the nodes that lack version {} of the keys. Copy "
                      "their files to them, or name them with --without",
                      before.version));
    }
    // All that were asked send with the new key, so none has to wait for its file. A stopped pool could not.
    if (step == KeyStep::kRetire && !record_retirement(options, pool, before, master) && master != before &&
        !asks_a_holder_of_master(options, pool))
      throw InputError(
          "nothing has recorded the old key, so a start with an old `master` would let it back in");
    catch_up(master, record);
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
    }
    const ops::KeyFile before = master;
    record_step(options, pool, before, "The nodes record it once they have the new `master`",
                [&](ops::KeyRecord& record, bool is_for_store) {
                  master = before;
                  catch_up(master, record);
                  for (const NodeId site : sites) {
                    const int times = master.revoked[site.index()] =
                        count_after(master.revoked[site.index()]);
                    if (is_for_store) record.enter_revocation(site.index(), times);
                  }
                  record.follow(master);
                });
  });
  if (pool.settings.dus) return;
  for (const NodeId site : sites) warn_of_master_beside(site, pool.book);
}

void enter(const Options& options) {
  const Pool pool(options.folder, Pool::Store::kMayBeAway);
  const std::filesystem::path file = options.keys / ops::kMasterKeyFile;
  const ops::KeyFile master = ops::KeyFile::read(file);
  for (const auto& [node, lack] : daemon::nodes_without_keys(master, options.folder, pool.settings, pool.book,
                                                             nodes_named(options.without, pool))) {
    if (!lack.serves_with_others || !pool.settings.has_master(node)) continue;
    throw InputError(
        fmt::format("{} {}, and would be cut off. Stop the pool first, or name the node with --without. To "
                    "change the key while the pool runs, begin with `ranpool keys stage`",
                    node.name(), lack.why));
  }
  std::string entry;
  const Failures failures = change_record(options, pool, [&](ops::KeyRecord& record, bool is_for_store) {
    if (!is_for_store) return;
    record.enter(master);
    if (!record.allowed_of(master))
      throw InputError(file.string() +
                       ": the pool has retired that key. Make new keys with `ranpool keygen`");
    record.list_sites(master, pool.settings.sites);
    entry = record.entry();
  });
  if (failures.of_store)
    throw InputError(fmt::format("cannot use {}. Run this again when that is mended", *failures.of_store));
  try {
    live::replace_file(options.keys / kEntryFile, entry + '\n');
  } catch (const std::system_error&) {
    // The store and the pool's folder have it too.
  }
  fmt::print("The pool now has the master key in {}, and refuses any other. Copy each file to its hosts.\n",
             options.keys.string());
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
  CLI::App* entering =
      add_verb("enter", "Give a stopped pool a wholly new master key, from `ranpool keygen`");
  entering->add_option("--without", options->without, "Running nodes that may be cut off")
      ->delimiter(',')
      ->type_name("NODE");
  entering->callback([options] { enter(*options); });
  add_verb("revoke", "Refuse these sites' keys, and make them new ones", " site-7")
      ->callback([options] { revoke(*options); })
      ->add_option("SITE", options->sites, "As site-7")
      ->required();
}

}  // namespace ranpool::cli
