#include "rig/witness/verdict.h"

#include <algorithm>

#include "rig/sim/simulator.h"
#include "rig/witness/estate.h"

namespace ranpool::rig::witness {
namespace {

using Action = Event::Action;
using node::Counter;

constexpr Nanos kStep = millis(5);
// For what is under way at the last fault's end, which may yet stop a node.
constexpr Nanos kSettle = millis(30);
// For each of: a visit's end, service, delivery and the page, which is due after a second.
constexpr Nanos kPatience = millis(1500);
// An upper node waits 100 ms for a server.
constexpr Nanos kShortCut = millis(80);

class Judge {
 public:
  explicit Judge(const Scenario& scenario)
      : scenario_(scenario), settings_(scenario.settings), estate_(scenario), record_(estate_.record()) {}

  Verdict play() {
    Nanos calm = scenario_.duration;
    for (const Event& event : scenario_.events) calm = std::max(calm, event.end == kNever ? 0 : event.end);
    estate_.run_until(calm + kSettle);
    std::optional<Breach> stuck = await([&] { return find_twins(); });
    calm = estate_.now();
    if (!stuck) stuck = await([&] { return find_unserved(calm); });
    record_.has_traffic = false;
    const std::optional<Breach> left_over = await([&] { return either(find_lost(), find_held()); });
    const std::optional<Breach> unsafe = either(find_lost(), await([&] { return find_silence(); }));
    judge_flags();
    judge_ledgers();

    Verdict verdict = count();
    verdict.breach = record_.breaches.empty() ? unsafe : record_.breaches.front();
    verdict.is_stuck = !verdict.breach;
    verdict.breach = either(verdict.breach, either(stuck, left_over));
    return verdict;
  }

 private:
  using Found = std::optional<Breach>;
  static Found either(const Found& first, const Found& second) { return first ? first : second; }

  /// Plays on until `find` finds nothing, or returns what it still finds.
  template <typename Find>
  Found await(const Find& find) {
    for (const Nanos limit = estate_.now() + kPatience;; estate_.run_until(estate_.now() + kStep)) {
      Found found = find();
      if (!found || estate_.now() >= limit || !record_.breaches.empty()) return found;
    }
  }
  bool has(Action action, NodeKind kind) const {
    return std::ranges::any_of(scenario_.events, [&](const Event& event) {
      return event.action == action && std::ranges::count(event.named_nodes(), kind, &NodeId::kind) > 0;
    });
  }
  /// Whether some node of that kind ran from a state that another life had gone on from.
  bool goes_back(NodeKind kind) const {
    return std::ranges::any_of(scenario_.events, [&](const Event& event) {
      return forks(event.action) && event.node.kind() == kind &&
             (event.action == Action::kRestore || event.state == Event::State::kOld);
    });
  }
  NodeId upper_of(const Name& block) const {
    return NodeId::upper(settings_.upper_of_site(settings_.site_of_user(block.user)));
  }

  Found find_twins() const {
    if (!estate_.has_twins()) return {};
    return Breach{"left a retired site handing over for ever", ""};
  }
  Found find_unserved(Nanos since) {
    for (int site = 0; site < settings_.sites; ++site) {
      if (record_.last_ack[site] < since && estate_.is_in_service(NodeId::site(site)))
        return Breach{"left a site without uplink", NodeId::site(site).name()};
    }
    return {};
  }
  Found find_held() {
    for (const Host& host : estate_.hosts()) {
      if (!host.is_alive()) continue;
      if (host.id().kind() == NodeKind::kServer && host.counter(Counter::held_blocks) > 0)
        return Breach{"left blocks on a server", host.id().name()};
      if (host.memory() != nullptr && host.memory()->has_open_blocks() && estate_.is_in_service(host.id()))
        return Breach{"left a block unacknowledged", host.id().name()};
      if (host.storage() && host.counter(Counter::unsynced_blocks) > 0)
        return Breach{"never stopped writing", host.id().name()};
    }
    return {};
  }

  /// A block may go only with its site's memory and the deaths of all its holders, and never on the pool's
  /// word.
  Found find_lost() const {
    for (const auto& [block, ack] : record_.acked) {
      if (record_.synced.contains(block)) continue;
      if (record_.confirmed.contains({ack.run, block.user, block.seq}))
        return Breach{"freed an acknowledged block that no application had", block.text()};
      if (!ack.spell->is_lost) return Breach{"lost a block that its site had", block.text()};
    }
    return {};
  }

  bool is_missing(const Name& block) {
    return !estate_.host(upper_of(block)).storage()->blocks.contains(block);
  }
  /// By site, so that one's page hides no other's loss.
  std::vector<bool> pages() {
    std::vector<bool> all(settings_.sites);
    for (const Host& host : estate_.hosts()) {
      const auto is_up = [&](Counter gauge) { return host.is_alive() && host.counter(gauge) > 0; };
      const bool stands =
          is_up(Counter::runs_in_doubt) || is_up(Counter::missing_blocks) || is_up(Counter::ledgers_behind);
      for (int site = 0; site < settings_.sites; ++site) {
        if ((stands && estate_.has_page(site)) ||
            (host.counter(Counter::lost_blocks) > 0 && record_.with_gaps.contains(site)))
          all[site] = true;
      }
    }
    return all;
  }
  std::vector<Name> lost_in_silence() {
    const std::vector<bool> is_paged = pages();
    std::vector<Name> blocks;
    for (const auto& [block, ack] : record_.acked) {
      const int site = settings_.site_of_user(block.user);
      if (!is_paged[site] && !record_.accepted.contains(block) && is_missing(block)) blocks.push_back(block);
    }
    return blocks;
  }
  Found find_silence() {
    const std::vector<Name> blocks = lost_in_silence();
    return blocks.empty() ? Found{} : Breach{"lost a block in silence", blocks.front().text()};
  }

  /// The flags are for what nobody can help, and so must not be seen otherwise.
  void judge_flags() {
    if (!record_.repeated.empty() && !goes_back(NodeKind::kSite))
      record_.breach("repeated a block though no site went back", *record_.repeated.begin());
    for (const Name& block : record_.after_settled_end) {
      if (record_.acked.contains(block)) record_.breach("handed over a block after a settled end", block);
    }
    Nanos cut = 0;
    for (const Event& event : scenario_.events)
      cut += event.action == Action::kPartition ? event.end - event.start : 0;
    const bool all_answered =
        cut < kShortCut && std::ranges::all_of(scenario_.events, [](const Event& event) {
          return event.action == Action::kPartition || event.action == Action::kFullDisk ||
                 (ends_a_life(event.action) && event.node.kind() != NodeKind::kServer);
        });
    for (const Name& block : record_.late) {
      if (all_answered && record_.acked.contains(block))
        record_.breach("handed over a block late though every server answered", block);
    }
  }

  /// Only storage that was restored, replaced or adopted may be said to have gone back.
  void judge_ledgers() {
    const auto may_cause_it = [](const Event& event) {
      return (forks(event.action) && event.node.kind() == NodeKind::kUpper) ||
             (event.is_of_the_turns() && event.change == Event::Change::kAdopt);
    };
    if (std::ranges::any_of(scenario_.events, may_cause_it)) return;
    for (const Host& host : estate_.hosts()) {
      if (host.counter(Counter::ledgers_behind) > 0 || estate_.adoptions() > 0)
        return record_.breaches.push_back({"said that a sound ledger had gone back", ""});
    }
  }

  Verdict count() {
    Verdict verdict{.blocks = record_.synced.size(),
                    .in_doubt = record_.in_doubt,
                    .late = record_.late.size(),
                    .repeated = record_.repeated.size(),
                    .adoptions = estate_.adoptions(),
                    .map_changes = static_cast<std::uint64_t>(estate_.map_changes())};
    for (const auto& [block, ack] : record_.acked) verdict.lost += is_missing(block) ? 1 : 0;
    verdict.unseen = lost_in_silence().size();
    for (const Host& host : estate_.hosts()) {
      verdict.sites_moved += host.counter(Counter::sites_moved_in);
      verdict.sites_taken_over += host.counter(Counter::sites_taken_over);
      for (const std::string& line : host.logged())
        verdict.log += fmt::format("{}: {}\n", host.id().name(), line);
    }
    return verdict;
  }

  const Scenario& scenario_;
  const protocol::Settings& settings_;
  Estate estate_;
  Record& record_;
};

}  // namespace

Verdict play(Scenario scenario) {
  scenario.settings.phy.modelled = sim::models_phy(scenario);
  return Judge(scenario).play();
}

}  // namespace ranpool::rig::witness
