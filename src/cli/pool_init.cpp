#include "cli/pool_init.h"

#include "cli/numbers.h"
#include "cli/pool_words.h"
#include "membership/map_store.h"

namespace ranpool::cli {
namespace {

using membership::TurnBook;
using Sites = std::set<int>;

// In wall seconds. A unit may be starting, and a running node only has to read the configuration and sync.
constexpr double kForNodesToStart = 30;
constexpr double kForRunningNodes = 10;
// In air seconds, which count where time is stretched.
constexpr double kForATurn = 0.2;

/// As `upper-0 (sites 0, 2), upper-1 (sites 1)`.
std::string by_upper(const Sites& sites, const TurnBook& book, const protocol::Settings& settings) {
  std::vector<std::string> uppers;
  for (int upper = 0; upper < settings.uppers; ++upper) {
    const std::string numbers = numbers_where(settings.sites, [&](int site) {
      return sites.contains(site) && book.upper_of(site, settings) == upper;
    });
    if (!numbers.empty()) uppers.push_back(fmt::format("upper-{} (sites {})", upper, numbers));
  }
  return fmt::format("{}", fmt::join(uppers, ", "));
}

Sites without_turn(Sites sites, const TurnBook& book) {
  std::erase_if(sites, [&](int site) { return book.turn_of(site).number != 0; });
  return sites;
}

/// Admits the marks that show for `sites`, until each of `awaited` has its turn or the time is over.
TurnBook admit(membership::MapStore& store, const protocol::Settings& settings, const Sites& sites,
               const Sites& awaited, double wait_s) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::duration<double>(wait_s);
  for (Sites said;;) {
    Sites admitted;
    TurnBook book = update_turns(store, settings, [&](TurnBook& newest) {
      admitted.clear();
      for (auto& [site, turn] : newest.turns) {
        if (sites.contains(site) && turn.admit() && !said.contains(site)) admitted.insert(site);
      }
    });
    if (!admitted.empty()) fmt::print("Admitted as new: {}.\n", by_upper(admitted, book, settings));
    std::fflush(stdout);
    said.merge(admitted);
    if (without_turn(awaited, book).empty() || std::chrono::steady_clock::now() >= end) return book;
    membership::pause_for(membership::Millis(10), {});
  }
}

}  // namespace

void init_pool(const std::filesystem::path& folder, const std::vector<std::string>& names,
               std::optional<double> wait_s) {
  const Pool pool(folder);
  const auto map = membership::open_store(folder);
  membership::PoolMap pool_map = pool_map_of(*map, map->read({}), pool.settings);
  pool_map.leave_out(pool.book.spares);
  const auto store = membership::open_turn_store(folder, pool.settings);
  const TurnBook before = turn_book_of(*store, store->read({}), pool.settings);

  const Sites named = sites_named(names, pool.settings, before);
  const Sites fresh = without_turn(named, before);
  Sites old = named;
  std::erase_if(old, [&](int site) { return fresh.contains(site); });
  if (!old.empty()) fmt::print("Not new, and left as they are: {}.\n", by_upper(old, before, pool.settings));
  Sites awaited = fresh;
  std::erase_if(awaited,
                [&](int site) { return pool_map.state(NodeId::site(site)) == membership::State::kOut; });

  const double to_slot_0_s = static_cast<double>(pool.book.epoch - live::wall_now()) / live::kWallSecond;
  if (to_slot_0_s >= 1 && !awaited.empty())
    fmt::print("Slot 0 starts in {:.0f} s, and upper nodes show up only just before it.\n", to_slot_0_s);
  const double patience_s =
      wait_s.value_or(std::max(to_slot_0_s, 0.0) + kForNodesToStart + kForATurn * pool.book.time_scale);
  const TurnBook after = admit(*store, pool.settings, fresh, awaited, patience_s);
  if (const Sites missing = without_turn(awaited, after); !missing.empty()) {
    throw std::runtime_error(
        fmt::format("still missing after {:.0f} s: {}. Start what is missing, check that it uses {}, and run "
                    "this command "
                    "again",
                    patience_s, by_upper(missing, after, pool.settings), store->name()));
  }
  fmt::print("The store has recorded every site{} that is in service.\n", names.empty() ? "" : " of those");
}

void init_added_sites(const std::filesystem::path& folder, const Pool& pool, const Sites& sites) {
  if (sites.empty()) return;
  const protocol::Settings& settings = pool.settings;
  const auto store = membership::open_turn_store(folder, settings);
  const TurnBook before = turn_book_of(*store, store->read({}), settings);
  // An upper node that has never run is started only after this command.
  std::set<int> started;
  for (const auto& [site, turn] : before.turns) {
    if (site < settings.sites && (turn.number != 0 || turn.waiting != 0))
      started.insert(settings.upper_of_site(site));
  }
  Sites awaited = sites;
  std::erase_if(awaited, [&](int site) { return !started.contains(settings.upper_of_site(site)); });
  const TurnBook after =
      admit(*store, settings, sites, awaited, kForRunningNodes + kForATurn * pool.book.time_scale);
  if (const Sites missing = without_turn(sites, after); !missing.empty()) {
    fmt::print(
        "Still missing: {}. Once that node has started with those sites, run `ranpool pool init DIR`.\n",
        by_upper(missing, after, settings));
  }
}

}  // namespace ranpool::cli
