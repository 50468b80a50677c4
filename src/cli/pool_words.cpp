#include "cli/pool_words.h"

#include <random>

#include "base/error.h"
#include "cli/numbers.h"
#include "cli/pool_folder.h"
#include "membership/map_store.h"

namespace ranpool::cli {
namespace {

using membership::TurnBook;

constexpr std::array<const char*, node::kPages.size()> kPageTexts = {
    "a loss cannot be ruled out", "blocks are missing", "the ledger is behind"};

/// `give` returns whether the book has a turn for any site that is meant.
void give_word(const std::filesystem::path& folder,
               const std::function<bool(TurnBook&, const protocol::Settings&)>& give) {
  const Pool pool(folder);
  const auto store = membership::open_turn_store(folder, pool.settings);
  const TurnBook after = update_turns(*store, pool.settings, [&](TurnBook& book) {
    if (give(book, pool.settings)) return;
    throw InputError(fmt::format(
        "no upper node has taken a turn for those sites in {}. Give the folder that it runs from, or "
        "run `ranpool pool init DIR` if it waits for that",
        store->name()));
  });
  print_words(after, pool.settings.sites);
}

std::string unheard_servers(const node::Turn& turn) {
  return numbers_where(*turn.unheard.rbegin() + 1, [&](int server) { return turn.unheard.contains(server); });
}

std::string why_refused(int site, const node::Turn& turn) {
  return fmt::format(
      "nothing was accepted, because most servers are silent or were replaced, as the upper node of site-{} "
      "sees it: servers {}. If their old hosts run on beyond a cut with an earlier upper node, they still "
      "acknowledge blocks, and no page would tell of their loss. Bring them back, or make sure that they are "
      "off, and run the command again with --powered-off",
      site, unheard_servers(turn));
}

// A holder that runs wipes each refusal from the store, and its servers and site follow no node without a
// term.
std::string why_elsewhere(int site, int upper, int holder) {
  return fmt::format(
      "upper-{1} has no site, since upper-{2} has taken site-{0} into the shared storage. Give upper-{1} "
      "that "
      "storage too. Or, to leave the site's ledger behind, stop every node, start the servers and upper-{1}, "
      "run "
      "this command once that is refused, and start upper-{1} before the others",
      site, upper, holder);
}

}  // namespace

std::set<int> sites_named(const std::vector<std::string>& names, const protocol::Settings& settings,
                          const membership::TurnBook& book) {
  std::set<int> sites;
  for (int site = 0; names.empty() && site < settings.sites; ++site) sites.insert(site);
  for (const std::string& name : names) {
    const NodeId node = NodeId::parse(name).value_or(NodeId::the_switch());
    const bool is_upper = node.kind() == NodeKind::kUpper;
    if ((!is_upper && node.kind() != NodeKind::kSite) ||
        node.index() >= (is_upper ? settings.uppers : settings.sites)) {
      throw InputError(fmt::format("'{}' is not one of this pool's upper-0 to upper-{}, or site-0 to site-{}",
                                   name, settings.uppers - 1, settings.sites - 1));
    }
    for (int site = 0; site < settings.sites; ++site) {
      if ((is_upper ? book.upper_of(site, settings) : site) == node.index()) sites.insert(site);
    }
  }
  return sites;
}

void adopt_ledgers(const std::filesystem::path& folder, const std::vector<std::string>& names,
                   bool may_be_empty) {
  bool was_empty = false;  // any ledger that was refused
  std::set<int> unnamed;   // upper nodes that came with an empty ledger, and are passed over
  std::random_device random;
  const auto new_id = [&] { return std::uniform_int_distribution<std::uint64_t>(1)(random); };
  give_word(folder, [&](TurnBook& book, const protocol::Settings& settings) {
    const std::set<int> sites = sites_named(names, settings, book);
    const auto is_named = [&](NodeId node) {
      return std::ranges::any_of(names, [&](const std::string& name) { return NodeId::parse(name) == node; });
    };
    bool has_any = was_empty = false;
    unnamed.clear();
    for (auto& [site, turn] : book.turns) {
      if (turn.number == 0 && turn.refused.empty()) continue;
      const bool is_for_any = names.empty() || is_named(NodeId::site(site));
      std::set<int> uppers;
      if (sites.contains(site)) uppers.insert(book.upper_of(site, settings));
      // One that found nothing may only lack its mount, so it begins a ledger only if it is named.
      for (const auto& [upper, ledger] : turn.refused) {
        if (is_named(NodeId::upper(upper)) || (is_for_any && ledger != 0)) uppers.insert(upper);
        if (ledger == 0 && sites.contains(site) && !uppers.contains(upper)) unnamed.insert(upper);
      }
      for (const int upper : uppers) {
        turn.adopt(upper, new_id());
        if (turn.adoption.ledgers[upper] != node::Adoption::kAnyLedger) continue;
        was_empty = true;
        if (may_be_empty) continue;
        turn.adoption.ledgers[upper] = node::Adoption::kAnyBackup;
        turn.adoption.empty_storage.erase(upper);
      }
      has_any |= !uppers.empty();
    }
    for (const auto& [site, turn] : book.turns) {
      const int dealt = settings.upper_of_site(site);
      if (!has_any && is_named(NodeId::upper(dealt)) && book.upper_of(site, settings) != dealt)
        throw InputError(why_elsewhere(site, dealt, book.upper_of(site, settings)));
    }
    return has_any;
  });
  for (const int upper : unnamed) {
    fmt::print(
        "This does not cover the empty ledger of upper-{0}, which may only lack its mount. If the storage is "
        "gone for good, run `ranpool pool adopt DIR upper-{0} --empty`.\n",
        upper);
  }
  if (may_be_empty && !was_empty && unnamed.empty()) {
    fmt::print(
        "This covers no empty ledger, since none has been refused for those sites. Start the node once, and "
        "run the command again.\n");
  }
  if (was_empty && !may_be_empty) {
    fmt::print(
        "This does not cover the empty ledger that was refused. If its storage is gone for good, run the "
        "command again with --empty.\n");
  }
}

void accept_pages(const std::filesystem::path& folder, const std::vector<std::string>& names,
                  bool are_powered_off) {
  // A script may answer a page sooner than the page reaches the store.
  membership::pause_for(membership::Millis(250), {});
  bool has_page = false;
  give_word(folder, [&](TurnBook& book, const protocol::Settings& settings) {
    bool has_any = has_page = false;
    for (const int site : sites_named(names, settings, book)) {
      const auto turn = book.turns.find(site);
      if (turn == book.turns.end() || turn->second.number == 0) continue;
      if (turn->second.awaits_power_off() && !are_powered_off)
        throw InputError(why_refused(site, turn->second));
      turn->second.accept();
      has_page |= turn->second.pages != node::PageNames{};
      has_any = true;
    }
    return has_any;
  });
  if (has_page) return;
  fmt::print(
      "Nothing to accept: the map's store shows no page for those sites. An upper node that pages "
      "all the same cannot reach the store, or cannot sync.\n");
}

void print_words(const TurnBook& book, int sites) {
  constexpr const char* kUntil = "until their upper node takes its next turn";
  std::map<std::pair<std::string, std::string>, std::set<int>> lines;
  for (const auto& [site, turn] : book.turns) {
    for (const node::Page page : node::kPages) {
      if (turn.pages[page] == 0) continue;
      if (turn.accepted[page] == turn.pages[page]) {
        lines[{"accepted", fmt::format("{}. The page stands {}", kPageTexts[page], kUntil)}].insert(site);
      } else {
        lines[{"paging", kPageTexts[page]}].insert(site);
      }
    }
    if (turn.number == 0 && turn.waiting != 0)
      lines[{"new", "their upper node has an empty ledger, and waits for `ranpool pool init DIR`"}].insert(
          site);
    if (turn.awaits_power_off()) {
      lines[{"paging", fmt::format("servers {} are silent or were replaced, so `accept` needs --powered-off",
                                   unheard_servers(turn))}]
          .insert(site);
    }
    for (const auto& [upper, ledger] : turn.refused) {
      lines[{"refused", fmt::format("upper-{} came with an {} ledger", upper, ledger == 0 ? "empty" : "old")}]
          .insert(site);
    }
    for (const auto& [upper, ledger] : turn.adoption.ledgers) {
      const char* which = turn.adoption.empty_storage.contains(upper)
                              ? "a backup, or the empty storage that was refused"
                          : ledger == node::Adoption::kAnyLedger ? "any ledger, even an empty one"
                          : ledger == node::Adoption::kAnyBackup ? "any ledger that is not empty"
                                                                 : "the ledger that was refused";
      lines[{"adopted", fmt::format("upper-{} may go on from {}, {}", upper, which, kUntil)}].insert(site);
    }
  }
  for (const auto& line : lines) {
    const std::string numbers = numbers_where(sites, [&](int site) { return line.second.contains(site); });
    fmt::print("{:<8} {:<9} {}: {}\n", "sites", line.first.first, numbers, line.first.second);
  }
}

}  // namespace ranpool::cli
