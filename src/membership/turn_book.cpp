#include "membership/turn_book.h"

#include "base/error.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

constexpr int kFormat = 1;

// Entries of nodes that the pool no longer has are kept, since it may grow again.
NodeId node_named(const std::string& name) {
  const std::optional<NodeId> node = NodeId::parse(name);
  if (!node) throw InputError("no node is called '" + name + "'");
  return *node;
}

constexpr std::array<const char*, node::kPages.size()> kPageKeys = {"in_doubt", "missing", "behind"};

node::PageNames pages_in(const Json& turn, const char* key) {
  node::PageNames names = {};
  if (!turn.contains(key)) return names;
  for (const node::Page page : node::kPages) {
    if (turn.at(key).contains(kPageKeys[page])) names[page] = id_of(turn.at(key).at(kPageKeys[page]));
  }
  return names;
}

node::LedgerNames ledgers_in(const Json& turn, const char* key) {
  node::LedgerNames names;
  if (!turn.contains(key)) return names;
  for (const auto& [upper, name] : turn.at(key).items()) names[node_named(upper).index()] = id_of(name);
  return names;
}

// A hexadecimal digit for each four servers, since every site of a large pool may have one.
std::set<int> servers_in(const Json& turn, const char* key) {
  const std::string digits = turn.value(key, "");
  std::set<int> servers;
  for (int server = 0; server < 4 * std::ssize(digits); ++server) {
    if ((id_of(digits.substr(server / 4, 1)) >> server % 4 & 1) != 0) servers.insert(server);
  }
  return servers;
}

void put(Json& turn, const char* key, const std::set<int>& servers) {
  if (servers.empty()) return;
  std::string digits(*servers.rbegin() / 4 + 1, 0);
  for (const int server : servers)
    digits[server / 4] = static_cast<char>(digits[server / 4] | 1 << server % 4);
  for (char& digit : digits) digit = "0123456789abcdef"[static_cast<unsigned char>(digit)];
  turn[key] = digits;
}

void put(Json& turn, const char* key, const node::PageNames& names) {
  for (const node::Page page : node::kPages) {
    if (names[page] != 0) turn[key][kPageKeys[page]] = text_of_id(names[page]);
  }
}

void put(Json& turn, const char* key, const node::LedgerNames& names) {
  for (const auto& [upper, name] : names) turn[key][NodeId::upper(upper).name()] = text_of_id(name);
}

}  // namespace

TurnBook::TurnBook(const protocol::Settings& settings, const std::string& json) {
  const Json document = parse_document(json, kFormat, settings);
  try {
    for (const auto& [name, turn] : document.at("turns").items()) {
      node::Turn& its = turns[node_named(name).index()];
      // 0.7.0's flags `adopted` and `accepted` do not say what they are about, so they count for nothing.
      its = {.number = number(turn, "number"),
             .value = id_of(turn.at("value")),
             .pages = pages_in(turn, "pages"),
             .accepted = pages_in(turn, "accepted_pages"),
             .unheard = servers_in(turn, "unheard_servers"),
             .refused = ledgers_in(turn, "refused_ledgers")};
      if (turn.contains("adoption"))
        its.adoption = {id_of(turn.at("adoption")), ledgers_in(turn, "adopted_ledgers"),
                        ledgers_in(turn, "adopted_storage")};
      its.empty_storage = ledgers_in(turn, "refused_storage");
      if (turn.contains("warrant")) its.warrant = number(turn, "warrant");
      if (turn.contains("waiting_storage")) its.waiting = id_of(turn.at("waiting_storage"));
      if (turn.contains("admitted_storage")) its.admitted = id_of(turn.at("admitted_storage"));
      its.is_restored = turn.value("restored", false);
      if (!turn.contains("term")) continue;
      its.holder = {node_named(turn.at("upper")).index(), id_of(turn.at("boot")), number(turn, "term")};
      if (its.holder.upper >= settings.uppers)
        throw InputError(
            name +
            " is with an upper node that this pool does not have. If one has just been added, try again");
    }
    for (const auto& [name, id] : document.at("folders").items()) folders[node_named(name)] = id_of(id);
    const Json starts = document.value("starts", Json::object());
    for (const auto& [name, its] : starts.items()) {
      servers[node_named(name).index()] = {{id_of(its.at("boot")), number(its, "life")},
                                           number(its, "repaid_in")};
    }
  } catch (const Json::exception& error) {
    throw InputError(error.what());
  }
}

TurnBook TurnBook::of_a_trial(int sites) {
  TurnBook book;
  // The store may be empty, or from before a site's first turn.
  for (int site = 0; site < sites; ++site) book.turns[site].admitted = node::Turn::kAnyMark;
  return book;
}

node::Starts TurnBook::starts() const {
  node::Starts all;
  for (const auto& [server, its] : servers) all[server] = its.start;
  return all;
}

void TurnBook::end_proofs(int count, int sites, std::chrono::seconds pool_age) {
  // A life counts the seconds of the pool's age by its host's clock, and a few more for each quick restart.
  constexpr std::int64_t kLead = 86'400;
  for (int server = 0; server < count; ++server) {
    node::Start& start = servers[server].start;
    start = {.life = static_cast<Life>(std::max<std::int64_t>(start.life, pool_age.count()) + kLead)};
  }
  for (int site = 0; site < sites; ++site) turns[site].is_restored = true;
}

std::string TurnBook::json(const protocol::Settings& settings) const {
  Json document{{"format", kFormat}, {"turns", Json::object()}, {"folders", Json::object()}};
  if (settings.epoch != 0) document["epoch_ns"] = settings.epoch;
  for (const auto& [site, turn] : turns) {
    Json& entry = document["turns"][NodeId::site(site).name()];
    entry = {{"number", turn.number}, {"value", text_of_id(turn.value)}};
    put(entry, "pages", turn.pages);
    put(entry, "accepted_pages", turn.accepted);
    put(entry, "unheard_servers", turn.unheard);
    put(entry, "refused_ledgers", turn.refused);
    put(entry, "adopted_ledgers", turn.adoption.ledgers);
    put(entry, "refused_storage", turn.empty_storage);
    put(entry, "adopted_storage", turn.adoption.empty_storage);
    if (turn.adoption.id != 0) entry["adoption"] = text_of_id(turn.adoption.id);
    if (turn.warrant != 0) entry["warrant"] = turn.warrant;
    if (turn.waiting != 0) entry["waiting_storage"] = text_of_id(turn.waiting);
    if (turn.admitted != 0) entry["admitted_storage"] = text_of_id(turn.admitted);
    if (turn.is_restored) entry["restored"] = true;
    if (turn.holder.term == 0) continue;
    entry["upper"] = NodeId::upper(turn.holder.upper).name();
    entry["boot"] = text_of_id(turn.holder.boot);
    entry["term"] = turn.holder.term;
  }
  for (const auto& [node, id] : folders) document["folders"][node.name()] = text_of_id(id);
  for (const auto& [server, its] : servers) {
    document["starts"][NodeId::server(server).name()] = {
        {"boot", text_of_id(its.start.boot)}, {"life", its.start.life}, {"repaid_in", its.repaid_in}};
  }
  return document.dump() + '\n';
}

}  // namespace ranpool::membership
