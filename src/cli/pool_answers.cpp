#include "cli/pool_answers.h"

#include <atomic>
#include <thread>

#include "cli/numbers.h"
#include "daemon/joined.h"
#include "membership/http_client.h"

namespace ranpool::cli {
namespace {

// A dead host and a paused process refuse no connection, so each takes the whole patience.
constexpr membership::Millis kPatience(1000);
// Within the usual limit of open files.
constexpr std::size_t kAskedAtOnce = 256;

enum class Answer : std::uint8_t { kAnswering, kStuck, kSilent };
/// By node. One whose name does not resolve has none.
using Addresses = std::map<NodeId, std::optional<live::Address>>;

Answer ask(live::Address address) try {
  const membership::EtcdConfig plain;
  const auto [status, body] = membership::HttpClient(plain).post(
      {fmt::format("http://{}/healthz", address.text()), "", "", kPatience}, {});
  // Another program may have taken the port.
  if (status == 200 && body == "ok\n") return Answer::kAnswering;
  return status == 503 && NodeId::parse(body.substr(0, body.find(':'))) ? Answer::kStuck : Answer::kSilent;
} catch (const std::runtime_error&) {
  return Answer::kSilent;
}

std::map<live::Address, Answer> ask_all(const Addresses& nodes) {
  std::map<live::Address, Answer> answers;
  std::vector<live::Address> processes;
  for (const auto& [node, address] : nodes) {
    if (address && answers.emplace(*address, Answer::kSilent).second) processes.push_back(*address);
  }
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(std::min(processes.size(), kAskedAtOnce));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next++; index < processes.size(); index = next++)
        answers.at(processes[index]) = ask(processes[index]);
    });
  }
  threads.clear();
  return answers;
}

Addresses addresses_of(const live::AddressBook& book, const std::map<NodeId, live::Address>& joined) {
  Addresses nodes(book.nodes.begin(), book.nodes.end());
  nodes.insert(joined.begin(), joined.end());
  for (const auto& [node, name] : book.unresolved) nodes.try_emplace(node);
  return nodes;
}

void print(const Pool& pool, const Addresses& nodes) {
  if (pool.book.epoch == 0) return fmt::print("The nodes of a `ranpool run` have no health checks to ask.\n");
  const std::map<live::Address, Answer> answers = ask_all(nodes);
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
        return node != nodes.end() && (node->second ? answers.at(*node->second) : Answer::kSilent) == answer;
      });
      if (!numbers.empty())
        fmt::print("{:<8} {:<9} {}{}\n", NodeId(kind, 0).kind_name() + "s", word, numbers, meaning);
    }
  }
}

}  // namespace

void print_answers(const Pool& pool, const membership::PoolMap& pool_map) {
  Addresses nodes = addresses_of(pool.book, pool_map.addresses());
  std::erase_if(nodes,
                [&](const auto& node) { return pool_map.state(node.first) == membership::State::kOut; });
  print(pool, nodes);
}

void print_answers_without_map(const std::filesystem::path& folder) {
  const Pool pool(folder, Pool::Store::kAway);
  print(pool, addresses_of(pool.book, daemon::saved_addresses(folder, pool.settings)));
}

}  // namespace ranpool::cli
