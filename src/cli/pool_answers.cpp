#include "cli/pool_answers.h"

#include "base/parallel.h"
#include "cli/numbers.h"
#include "cli/pool_sites.h"
#include "daemon/joined.h"
#include "membership/http_client.h"

namespace ranpool::cli {
namespace {

// A dead host and a paused process refuse no connection, so each takes the whole patience.
constexpr membership::Millis kPatience(1000);
// For the latency of the verdicts.
constexpr membership::Millis kWatch(100);
// Within the usual limit of open files.
constexpr int kAskedAtOnce = 256;

enum class Answer : std::uint8_t { kAnswering, kStuck, kSilent };
/// By node. One whose name does not resolve has none.
using Addresses = std::map<NodeId, std::optional<live::Address>>;

using Replies = std::map<live::Address, membership::HttpClient::Reply>;

/// Each process is asked once. One that gives no reply has a status of 0.
Replies ask_all(const Addresses& nodes, const char* page) {
  Replies replies;
  std::vector<live::Address> processes;
  for (const auto& [node, address] : nodes) {
    if (address && replies.try_emplace(*address).second) processes.push_back(*address);
  }
  parallel_for(processes.size(), kAskedAtOnce, [&](std::size_t index, int) {
    try {
      replies.at(processes[index]) = membership::get_page(processes[index], page, kPatience);
    } catch (const std::runtime_error&) {
      return;
    }
  });
  return replies;
}

Answer answer_in(const Replies& healths, std::optional<live::Address> address) {
  if (!address) return Answer::kSilent;
  const auto& [status, body] = healths.at(*address);
  // Another program may have taken the port.
  if (status == 200 && body == "ok\n") return Answer::kAnswering;
  return status == 503 && NodeId::parse(body.substr(0, body.find(':'))) ? Answer::kStuck : Answer::kSilent;
}

SiteReports ask_sites(const Addresses& sites) {
  SiteReports reports;
  for (const auto& [address, reply] : ask_all(sites, ops::kSitesPage))
    reports.merge(ops::read_site_reports(reply.body));
  std::erase_if(reports, [&](const auto& report) { return !sites.contains(NodeId::site(report.first)); });
  return reports;
}

Addresses addresses_of(const live::AddressBook& book, const std::map<NodeId, live::Address>& joined) {
  Addresses nodes(book.nodes.begin(), book.nodes.end());
  nodes.insert(joined.begin(), joined.end());
  for (const auto& [node, name] : book.unresolved) nodes.try_emplace(node);
  return nodes;
}

void print(const Pool& pool, Addresses nodes) {
  if (pool.book.epoch == 0) return fmt::print("The nodes of a `ranpool run` have no health checks to ask.\n");
  const Replies healths = ask_all(nodes, "/healthz");
  const protocol::Settings& settings = pool.settings;
  for (const auto& [kind, count] : {std::pair{NodeKind::kServer, settings.servers},
                                    {NodeKind::kSite, settings.sites},
                                    {NodeKind::kUpper, settings.uppers}}) {
    for (const auto& [answer, word, meaning] :
         {std::tuple{Answer::kAnswering, "answering", ""},
          {Answer::kStuck, "stuck", ": they answer, but have done no work for 10 s"},
          {Answer::kSilent, "silent", ": down, paused, cut off from this host, or run with --no-metrics"}}) {
      const std::string numbers = numbers_where(count, [&, kind = kind, answer = answer](int index) {
        const auto node = nodes.find({kind, index});
        return node != nodes.end() && answer_in(healths, node->second) == answer;
      });
      if (!numbers.empty())
        fmt::print("{:<8} {:<9} {}{}\n", NodeId(kind, 0).kind_name() + "s", word, numbers, meaning);
    }
  }
  std::erase_if(nodes, [&](const auto& node) {
    return node.first.kind() != NodeKind::kSite || answer_in(healths, node.second) != Answer::kAnswering;
  });
  const SiteReports before = ask_sites(nodes);
  if (!before.empty()) membership::pause_for(kWatch, {});
  print_sites(settings, before, ask_sites(nodes));
}

}  // namespace

void print_answers(const Pool& pool, const membership::PoolMap& pool_map) {
  Addresses nodes = addresses_of(pool.book, pool_map.addresses());
  std::erase_if(nodes,
                [&](const auto& node) { return pool_map.state(node.first) == membership::State::kOut; });
  print(pool, std::move(nodes));
}

void print_answers_without_map(const std::filesystem::path& folder) {
  const Pool pool(folder, Pool::Store::kAway);
  print(pool, addresses_of(pool.book, daemon::saved_addresses(folder, pool.settings)));
}

}  // namespace ranpool::cli
