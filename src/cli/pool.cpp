#include <fmt/format.h>

#include <memory>
#include <set>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/drain_cause.h"
#include "cli/numbers.h"
#include "cli/pool_answers.h"
#include "cli/pool_apply.h"
#include "cli/pool_folder.h"
#include "cli/pool_init.h"
#include "cli/pool_words.h"
#include "daemon/process_facts.h"
#include "live/listeners.h"
#include "membership/map_store.h"
#include "rig/check/run_facts.h"
#include "rig/gather/process_facts.h"
#include "rig/launch/deployment.h"

namespace ranpool::cli {
namespace {

using membership::Change;
using membership::PoolMap;
using membership::State;

constexpr double kLongestWaitSeconds = 86'400;

struct Options {
  std::filesystem::path folder;
  std::vector<std::string> nodes;
  std::optional<std::int64_t> if_version;
  std::optional<double> wait_s;
  std::int64_t known_version = 0;
  bool force = false;
  bool shared = false;
  bool empty = false;
  bool powered_off = false;
  bool json = false;
  ApplyOptions apply;
};

using Host = decltype(live::Address::host);
/// When each life of a host's nodes last wrote its facts, by that host's clock.
using Writes = std::map<Host, std::set<Nanos>>;

Writes writes_in(const std::filesystem::path& folder, const live::AddressBook& book) {
  Writes writes;
  for (const daemon::ProcessFacts& facts : rig::read_process_facts(folder)) {
    const auto node = book.nodes.find(facts.nodes.front());
    if (facts.epoch == book.epoch && node != book.nodes.end())
      writes[node->second.host].insert(facts.written);
  }
  return writes;
}

bool has_stopped_after_all_wrote(const Writes& writes, const live::AddressBook& book) {
  std::set<live::Address> addresses;
  for (const auto& [node, address] : book.nodes) {
    if (!writes.contains(address.host)) return false;
    addresses.insert(address);
  }
  return live::with_listeners(addresses, std::chrono::seconds(1)).empty();
}

/// Whether the facts of other hosts' nodes may have come with a copy of the folder. Those stand still, while
/// their nodes or one host's facts go on.
bool is_a_copy(const Options& options, const live::AddressBook& book) {
  // Facts are written once a second.
  constexpr live::WallNanos kLag = 3 * live::kWallSecond;
  const Writes before = writes_in(options.folder, book);
  std::multiset<Nanos, std::greater<>> times;
  for (const auto& [host, written] : before) times.insert(*written.rbegin());
  if (times.size() < 2 ||
      *times.begin() - *std::next(times.begin()) <= static_cast<Nanos>(kLag / book.time_scale))
    return false;
  // The hosts' clocks may differ, or they may have stopped one after another.
  std::set<Host> writers;
  for (const live::WallNanos end = live::monotonic_now() + kLag; live::monotonic_now() < end;) {
    live::sleep_for(live::kWallSecond / 10);
    for (const auto& [host, written] : writes_in(options.folder, book)) {
      if (!before.contains(host) || before.at(host) != written) writers.insert(host);
    }
    if (writers.size() >= 2) return false;
  }
  return !writers.empty() || !has_stopped_after_all_wrote(before, book);
}

// Nodes leave files in their folder, under their own names.
void require_one_map(const Options& options, const live::AddressBook& book) {
  namespace fs = std::filesystem;
  if (options.shared || exists(options.folder / membership::kEtcdFile)) return;
  std::set<std::string> names;
  for (const char* traces : {daemon::kFactsFolder, "history", "spool"}) {
    std::error_code absent;
    for (const fs::directory_entry& entry : fs::directory_iterator(options.folder / traces, absent)) {
      const std::string name = entry.path().filename();
      names.insert(name.substr(0, name.find('.')));
    }
  }
  std::set<Host> hosts;
  std::set<Host> here;
  for (const auto& [node, address] : book.nodes) {
    if (address.is_loopback()) continue;
    hosts.insert(address.host);
    if (names.contains(node.name())) here.insert(address.host);
  }
  if (hosts.size() < 2 || (here.size() >= 2 && !is_a_copy(options, book))) return;
  throw InputError(
      fmt::format("this pool is on {} hosts, and nothing shows that they share {}, so the change would reach "
                  "only those that "
                  "do. Keep the map in etcd, or give --shared if they all read this very folder",
                  hosts.size(), options.folder.string()));
}

void print_status(const membership::MapStore& store, const PoolMap& pool_map) {
  fmt::print("Version {}, in {}\n", pool_map.version(), store.name());
  for (const NodeKind kind : {NodeKind::kServer, NodeKind::kSite, NodeKind::kUpper}) {
    if (kind == NodeKind::kUpper && pool_map.count(kind) == 1) continue;
    for (const State state : {State::kIn, State::kDraining, State::kDrained, State::kOut}) {
      const std::string numbers = numbers_where(pool_map.count(kind), [&](int index) {
        return pool_map.state({kind, index}) == state;
      });
      if (numbers.empty()) continue;
      fmt::print("{:<8} {:<9} {}\n", NodeId(kind, 0).kind_name() + "s", name_of(state), numbers);
    }
  }
  if (const auto domains = pool_map.domains_in_service(); domains && *domains <= 2) {
    fmt::print("Only {} failure domains have servers in service: the loss of one would stop the uplink.\n",
               *domains);
  }
}

void print_holders(const membership::TurnBook& book, const PoolMap& pool_map,
                   const protocol::Settings& settings) {
  for (int upper = 0; upper < settings.uppers && settings.uppers > 1; ++upper) {
    const auto has = [&](int site) { return book.upper_of(site, settings) == upper; };
    const std::string held = numbers_where(settings.sites, has);
    const std::string due = numbers_where(
        settings.sites, [&](int site) { return !has(site) && pool_map.home_of(site) == upper; });
    fmt::print("{} has {}{}\n", NodeId::upper(upper).name(), held.empty() ? "no site" : "sites " + held,
               due.empty() ? "" : "; its own that are elsewhere: " + due);
  }
}

membership::TurnBook read_turns(const Options& options, const protocol::Settings& settings) {
  const auto store = membership::open_turn_store(options.folder, settings);
  return turn_book_of(*store, store->read({}), settings);
}

void show_status(const Options& options) try {
  const Pool known(options.folder);
  const auto store = membership::open_store(options.folder);
  PoolMap pool_map = pool_map_of(*store, store->read({}), known.settings);
  pool_map.leave_out(known.book.spares);
  if (options.json) return fmt::print("{}", pool_map.json());
  const membership::TurnBook book = read_turns(options, known.settings);
  print_status(*store, pool_map);
  print_answers(known, pool_map);
  if (known.settings.version > 0) fmt::print("The configuration is at version {}.\n", known.settings.version);
  print_holders(book, pool_map, known.settings);
  print_words(book, known.settings.sites);
} catch (const InputError&) {
  throw;
} catch (const std::runtime_error&) {
  // What has taken the store may have taken nodes too.
  if (!options.json) print_answers_without_map(options.folder);
  throw;
}

PoolMap wait_until_drained(membership::MapStore& store, const Pool& pool, const std::vector<NodeId>& nodes,
                           double seconds) {
  using Clock = std::chrono::steady_clock;
  const auto end = Clock::now() + std::chrono::duration<double>(seconds);
  for (;;) {
    const membership::MapStore::Stored stored = store.read({});
    PoolMap pool_map = pool_map_of(store, stored, pool.settings);
    const auto slowest = std::ranges::min(nodes, {}, [&](NodeId node) { return pool_map.state(node); });
    if (pool_map.state(slowest) >= State::kDrained) return pool_map;
    if (pool_map.state(slowest) == State::kIn) {
      throw std::runtime_error(
          fmt::format("{} was put back in service by version {}", slowest.name(), pool_map.version()));
    }
    if (Clock::now() >= end) {
      throw std::runtime_error(fmt::format("{} is still draining after {} s, and the order stands. {}",
                                           slowest.name(), seconds,
                                           why_still_draining(slowest, pool.book, pool_map)));
    }
    membership::pause_for(membership::Millis(20), {});
    store.wait(stored, membership::Millis(500), {});
  }
}

void require_shared_storage(const Options& options, const Pool& pool, const std::vector<std::string>& nodes) {
  const membership::TurnBook book = read_turns(options, pool.settings);
  const std::set<int> sites = sites_named(nodes, pool.settings, book);
  for (const auto& [site, turn] : book.turns) {
    if (!sites.contains(site) || turn.holder.term != 0) continue;
    throw InputError(fmt::format(
        "the application of upper-{} does not share its storage, so no site can move to it or from it",
        book.upper_of(site, pool.settings)));
  }
}

void require_version(const Options& options, const PoolMap& newest) {
  if (options.if_version && newest.version() != *options.if_version)
    throw InputError(fmt::format("the map is at version {}, not {}", newest.version(), *options.if_version));
}

void check_wait(const Options& options) {
  if (options.wait_s && !(*options.wait_s >= 0 && *options.wait_s <= kLongestWaitSeconds)) {
    throw InputError(fmt::format("--wait is 0 to {} seconds", kLongestWaitSeconds));
  }
}

void move_sites(const Options& options) {
  using Clock = std::chrono::steady_clock;
  check_wait(options);
  if (options.nodes.size() < 2)
    throw InputError("name the sites, and then the upper node that is to have them");
  const Pool pool(options.folder);
  require_one_map(options, pool.book);
  std::vector<NodeId> sites;
  sites.reserve(options.nodes.size());
  for (const std::string& name : options.nodes) sites.push_back(PoolMap(pool.settings).node_named(name));
  const NodeId upper = sites.back();
  sites.pop_back();
  require_shared_storage(options, pool, options.nodes);
  const membership::TurnBook before = read_turns(options, pool.settings);
  const auto store = membership::open_store(options.folder);
  const PoolMap pool_map = update(*store, pool.settings, [&](PoolMap& newest) {
    require_version(options, newest);
    for (const NodeId site : sites) newest.move(site, upper);
  });
  const auto end = Clock::now() + std::chrono::duration<double>(options.wait_s.value_or(0));
  membership::TurnBook book = before;
  // A node enters itself before it has seen the ledger, and takes a turn after. A site that the operator has
  // yet to create has neither.
  const auto has_moved = [&](NodeId site) {
    const auto turn_in = [&](const membership::TurnBook& one) {
      return one.turns.contains(site.index()) ? one.turns.at(site.index()) : node::Turn{};
    };
    return book.upper_of(site.index(), pool.settings) == upper.index() &&
           (before.upper_of(site.index(), pool.settings) == upper.index() || turn_in(book).number == 0 ||
            turn_in(book).value != turn_in(before).value);
  };
  for (; options.wait_s && !std::ranges::all_of(sites, has_moved);
       book = read_turns(options, pool.settings)) {
    if (Clock::now() >= end) {
      throw std::runtime_error(
          fmt::format("{} has not taken them all after {} s, and the order stands. It may be dead, cut off "
                      "from the map or the servers, or have other storage",
                      upper.name(), *options.wait_s));
    }
    membership::pause_for(membership::Millis(50), {});
  }
  print_status(*store, pool_map);
  print_holders(book, pool_map, pool.settings);
}

void change_map(const Options& options, Change change) {
  check_wait(options);
  const Pool pool(options.folder);
  require_one_map(options, pool.book);
  const auto store = membership::open_store(options.folder);
  std::vector<NodeId> nodes;
  std::map<NodeId, live::Address> joining;
  for (const std::string& word : options.nodes) {
    const std::size_t equals = change == Change::kAdd ? word.find('=') : std::string::npos;
    nodes.push_back(PoolMap(pool.settings).node_named(word.substr(0, equals)));
    if (change == Change::kDrain && nodes.back().kind() == NodeKind::kUpper)
      require_shared_storage(options, pool, {word});
    if (equals != std::string::npos) joining[nodes.back()] = live::resolve(word.substr(equals + 1));
  }

  std::set<int> were_out;
  PoolMap pool_map = update(*store, pool.settings, [&](PoolMap& newest) {
    require_version(options, newest);
    newest.leave_out(pool.book.spares);
    were_out.clear();
    for (const NodeId node : nodes) {
      if (node.kind() == NodeKind::kSite && newest.state(node) == State::kOut) were_out.insert(node.index());
    }
    for (const auto& [spare, address] : joining) newest.join(spare, address, pool.book, nodes);
    for (const NodeId spare : pool.book.spares) {
      if (change == Change::kAdd && std::ranges::count(nodes, spare) > 0 &&
          !newest.addresses().contains(spare))
        throw InputError(fmt::format("{0} is a spare: give its address, as {0}=HOST:PORT", spare.name()));
    }
    apply(newest, options.force ? Change::kRemoveUndrained : change, nodes);
  });
  if (options.wait_s) pool_map = wait_until_drained(*store, pool, nodes, *options.wait_s);
  print_status(*store, pool_map);
  if (change == Change::kAdd) init_added_sites(options.folder, pool, were_out);
}

void advance_map(const Options& options) {
  const Pool pool(options.folder);
  require_one_map(options, pool.book);
  const auto store = membership::open_store(options.folder);
  const bool has_gone_back =
      pool_map_of(*store, store->read({}), pool.settings).version() < options.known_version;
  const auto pool_age = std::chrono::duration_cast<std::chrono::seconds>(
      std::chrono::system_clock::now().time_since_epoch() - std::chrono::nanoseconds(pool.book.epoch));
  update_turns(*membership::open_turn_store(options.folder, pool.settings), pool.settings,
               [&](membership::TurnBook& book) {
                 // A start leaves the map's version as it is.
                 book.end_proofs(pool.settings.servers, pool.settings.sites, pool_age);
                 // Its words may have been used since. An `adopt` may also have been given for this restore.
                 for (auto& [site, turn] : book.turns) {
                   if (has_gone_back) turn.adoption = {};
                   turn.accepted = {};
                 }
               });
  print_status(*store, update(*store, pool.settings, [&](PoolMap& newest) {
    newest.leave_out(pool.book.spares);
    newest.advance_to(options.known_version);
  }));
}

CLI::App* add_verb(CLI::App& pool, Options& options, const std::string& name, const std::string& what,
                   const std::string& example) {
  CLI::App* command = pool.add_subcommand(name, what);
  command->footer(fmt::format("Example:\n  ranpool pool {} /var/lib/ranpool{}", name, example));
  command->add_option("DIR", options.folder, "The folder of `ranpool configure`, or of a `ranpool run`")
      ->required();
  return command;
}

void add_words(CLI::App& pool, const std::shared_ptr<Options>& options) {
  const auto add_word = [&](auto give, const char* name, const char* what, const char* example) {
    CLI::App* command = add_verb(pool, *options, name, what, example);
    command->add_option("NODE", options->nodes,
                        "site-N, or upper-N for all of its sites; by default every site");
    command->callback([options, give] { give(*options); });
    return command;
  };
  const auto adopt = [](const Options& given) { adopt_ledgers(given.folder, given.nodes, given.empty); };
  const auto init = [](const Options& given) {
    check_wait(given);
    init_pool(given.folder, given.nodes, given.wait_s);
  };
  add_word(init, "init", "Say that the pool is new, so that upper nodes with empty ledgers begin to serve",
           "")
      ->add_option(
          "--wait", options->wait_s,
          "Wait this long at most for the upper nodes; by default 30 s, from slot 0 if that is later")
      ->type_name("SECONDS");
  const auto accept = [](const Options& given) {
    accept_pages(given.folder, given.nodes, given.powered_off);
  };
  add_word(adopt, "adopt", "Let an upper node go on from an old ledger, or from an empty one", " upper-0")
      ->add_flag("--empty", options->empty,
                 "The storage is gone for good: admit the empty ledger that was refused");
  add_word(accept, "accept", "Clear the page that a loss cannot be ruled out, or that a ledger went back",
           " site-17")
      ->add_flag(
          "--powered-off", options->powered_off,
          "Most servers are silent or were replaced, and you have made sure that their old hosts are off");
}

}  // namespace

void add_pool_commands(CLI::App& app) {
  CLI::App* pool = app.add_subcommand("pool", "Show or change which nodes are in service");
  pool->require_subcommand(1);
  pool->footer("Example:\n  ranpool pool drain /var/lib/ranpool server-4 --wait 30");
  const auto options = std::make_shared<Options>();

  CLI::App* status = add_verb(*pool, *options, "status", "Show the pool map, and which nodes answer", "");
  status->add_flag("--json", options->json, "Print only the map, as it is stored");
  status->callback([options] { show_status(*options); });

  const auto add_shared_flag = [&](CLI::App* command) {
    command->add_flag("--shared", options->shared, "All hosts read this very folder, and none a copy of it");
  };
  const auto add_change = [&](Change change, const char* name, const char* what, const char* example) {
    CLI::App* command = add_verb(*pool, *options, name, what, example);
    command->add_option("NODE", options->nodes, "server-N, site-N or upper-N; all change in one version")
        ->required();
    command->add_option("--if-version", options->if_version,
                        "Change nothing unless the map is at this version");
    add_shared_flag(command);
    command->callback([options, change] { change_map(*options, change); });
    return command;
  };
  add_change(Change::kAdd, "add",
             "Put nodes into service, or call off a drain. A spare joins as NODE=HOST:PORT",
             " server-4 site-17=roof-17:21000");
  add_change(Change::kDrain, "drain", "Have nodes hand over their work", " server-4 --wait 30")
      ->add_option("--wait", options->wait_s, "Wait this long at most, until they can be stopped")
      ->type_name("SECONDS");
  add_change(Change::kRemove, "remove", "Mark drained nodes as gone", " server-4")
      ->add_flag("--force", options->force,
                 "Also one that has not drained: it is dead, or not installed yet");

  CLI::App* move =
      add_verb(*pool, *options, "move", "Give sites to another upper node", " site-17 upper-2 --wait 30");
  move->add_option("NODE", options->nodes, "One site-N or more, and then upper-N")->required();
  move->add_option("--wait", options->wait_s, "Wait this long at most, until it has them")
      ->type_name("SECONDS");
  move->add_option("--if-version", options->if_version, "Change nothing unless the map is at this version");
  add_shared_flag(move);
  move->callback([options] { move_sites(*options); });

  add_words(*pool, options);

  CLI::App* apply =
      add_verb(*pool, *options, "apply", "Add servers, sites or upper nodes, or change carriers, under load",
               " new.yaml");
  apply
      ->add_option("FILE", options->apply.file,
                   "A copy of pool.yaml that describes the whole pool as it is to be")
      ->required();
  apply->add_flag("--dry-run", options->apply.dry_run, "Say what would change, and change nothing");
  CLI::Option* stopped =
      apply->add_flag("--stopped", options->apply.is_stopped,
                      "No node runs, and every folder has been given FILE as its pool.yaml");
  apply->add_flag("--undo", options->apply.may_undo, "Also take back what was applied from another file");
  apply
      ->add_flag("--renumber", options->apply.may_renumber,
                 "The ledgers number their users as FILE does, whatever the store says")
      ->needs(stopped);
  add_shared_flag(apply);
  apply->callback([options] {
    daemon::furnish(options->folder);
    require_one_map(*options, live::read_address_book(options->folder / rig::kAddressBookFile));
    apply_configuration(options->folder, options->apply);
  });

  CLI::App* advance = add_verb(*pool, *options, "advance",
                               "Have nodes follow a store that has gone back to an older map", " 17");
  // Versions never go back, so a mistyped one must leave room for later changes.
  constexpr node::MapVersion kMostKnown = 4'000'000'000;
  advance->add_option("VERSION", options->known_version, "The newest that any node has seen")
      ->required()
      ->check(CLI::Range(node::MapVersion{0}, kMostKnown));
  add_shared_flag(advance);
  advance->callback([options] { advance_map(*options); });
}

}  // namespace ranpool::cli
