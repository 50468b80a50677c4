#include "ops/health.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "node/awaited_site.h"

namespace ranpool::ops {
namespace {

using node::Counter;

// In air seconds. Every node that runs acts far more often.
constexpr double kLongestRest = 0.1;
// In looks, unless time is stretched much.
constexpr int kLongestSilence = 3;

constexpr std::array kHindrances = {
    std::pair{Counter::link_down, "its network card has no link"},
    std::pair{Counter::hears_nobody, "it hears no other node"},
    std::pair{Counter::clock_unset, "it waits for a peer to tell it the time"},
    std::pair{Counter::awaits_init, "it waits for `ranpool pool init`"},
    std::pair{Counter::awaits_turn, "it waits for its ledgers or the map's store"},
    std::pair{Counter::joining, "it waits for its upper node to note its run"},
    std::pair{Counter::draining, "it is draining"},
    std::pair{Counter::out_of_service, "it is out of service"},
};

// Most hindrances lead to one of these, so they are named only if nothing else is.
constexpr std::array kRefusals = {
    std::pair{Counter::sites_unleased,
              "it refuses sites, since neither the map's store nor their upper node vouches for it"},
    std::pair{Counter::disk_sick, "ACKs wait for its disk, which is slow, full or failing"},
    std::pair{Counter::lacks_servers, "no server answers that could hold a copy of its blocks"},
};

std::string line(const Watched& node, std::string_view cause) {
  return fmt::format("{}: {}\n", node.id.name(), cause);
}

}  // namespace

Health::Health(std::vector<Watched> nodes, double time_scale)
    : nodes_(std::move(nodes)),
      patience_(std::max(kPatience, static_cast<int>(kLongestRest * time_scale))),
      longest_silence_(std::max(kLongestSilence, static_cast<int>(kLongestRest * time_scale))),
      received_before_(nodes_.front().counters->get(Counter::fresh_datagrams)),
      sent_before_(nodes_.front().counters->get(Counter::datagrams_out)) {}

void Health::look(Nanos last_act) {
  const bool is_still = std::exchange(last_act_, last_act) == last_act && last_act != kLongAgo;
  still_looks_ = is_still ? still_looks_ + 1 : 0;
  partly_still_looks_ = nodes_.front().counters->get(Counter::stuck_parts) != 0 && last_act != kLongAgo
                            ? partly_still_looks_ + 1
                            : 0;
}

void Health::listen(std::span<const live::Senders::Heard> heard) {
  std::vector<Nanos> sent;
  for (const live::Senders::Heard& one : heard) {
    if (one.sender.kind() == NodeKind::kServer) sent.push_back(one.last_sent);
  }
  const int looks = sent == servers_sent_ ? serverless_looks_ + 1 : 0;
  serverless_looks_ = sent.empty() ? longest_silence_ : looks;
  servers_sent_ = std::move(sent);
}

std::string Health::why_unhealthy() const {
  if (const int looks = still_looks_; looks >= patience_)
    return line(nodes_.front(), fmt::format("it has been stuck for {} s", looks));
  const int looks = partly_still_looks_;
  return looks < patience_ ? ""
                           : line(nodes_.front(), fmt::format("a part of it has been stuck for {} s", looks));
}

std::string Health::why_unready() const {
  const Watched& first = nodes_.front();
  if (is_stopping_) return line(first, "it is stopping");
  std::string causes = why_unhealthy();
  if (first.counters->get(Counter::fresh_datagrams) == received_before_ ||
      first.counters->get(Counter::datagrams_out) == sent_before_)
    causes += line(first, "it has not talked with another node yet");
  // A site and its upper node hear each other whatever becomes of the servers. One that lacks the time is not
  // listed as heard, and after a power cut all do.
  if ((first.id.kind() == NodeKind::kSite || first.id.kind() == NodeKind::kUpper) &&
      serverless_looks_ >= longest_silence_ && first.counters->get(Counter::clock_unset) == 0)
    causes += line(first, "it hears no server");
  for (const Watched& node : nodes_) {
    for (const auto& [gauge, cause] : kHindrances) {
      if (node.counters->get(gauge) != 0) causes += line(node, cause);
    }
    if (const auto site = static_cast<int>(node.counters->get(Counter::awaited_site)); site != 0)
      causes +=
          line(node, node::wait_for_site(node.id, site - 1, node.counters->get(Counter::draining) != 0));
  }
  if (!causes.empty()) return causes;
  for (const Watched& node : nodes_) {
    for (const auto& [gauge, cause] : kRefusals) {
      if (node.counters->get(gauge) != 0) causes += line(node, cause);
    }
  }
  return causes;
}

}  // namespace ranpool::ops
