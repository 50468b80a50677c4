#include "live/name_watch.h"

#include <mutex>
#include <thread>

#include "base/error.h"
#include "live/look_up.h"
#include "live/network_check.h"

namespace ranpool::live {
namespace {

/// The sites of one process have one name.
using NodesByName = std::map<std::string, std::vector<NodeId>>;

std::map<NodeId, Address> resolve_some(const NodesByName& names, NameWatch::Resolver resolver) {
  const std::vector<NodesByName::value_type> asked(names.begin(), names.end());
  std::map<NodeId, Address> found;
  std::mutex mutex;
  side_by_side(asked.size(), [&](std::size_t index) {
    try {
      const Address address = resolver(asked[index].first);
      const std::scoped_lock lock(mutex);
      for (const NodeId node : asked[index].second) found[node] = address;
    } catch (const InputError&) {
      // The node keeps any address that it has.
    }
  });
  return found;
}

}  // namespace

NameWatch::NameWatch(const AddressBook& book, NodeId self, Resolver resolver) : resolver_(resolver) {
  for (const auto& [node, name] : book.unresolved) peers_[node] = {name};
  for (const auto& [node, name] : book.names) {
    if (node != self && talk(self, node)) peers_[node] = {name, book.nodes.at(node)};
  }
}

void NameWatch::Peer::note(std::pair<Life, Nanos> heard) {
  const bool was_heard = std::exchange(is_heard, heard != last_heard);
  const bool has_changed = heard.first != last_heard.first || (was_heard && !is_heard);
  unchanged = has_changed ? 0 : std::min(unchanged + 1, kSettled);
  waited = std::min(waited + 1, kLongestWait);
  last_heard = heard;
}

bool NameWatch::Peer::is_due() const {
  if (!address) return true;
  return (!is_heard || unchanged < kSettled) && waited >= unchanged * kLongestWait / kSettled;
}

bool NameWatch::is_busy() const {
  return answers_.valid() && answers_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

std::map<NodeId, Address> NameWatch::look(std::span<const Senders::Heard> heard) {
  std::map<NodeId, std::pair<Life, Nanos>> newest;
  for (const Senders::Heard& one : heard)
    newest[one.sender] = std::max(newest[one.sender], {one.life, one.last_sent});
  for (auto& [node, peer] : peers_) peer.note(newest[node]);
  if (is_busy()) return {};
  std::map<NodeId, Address> found = take_answers();
  ask();
  return found;
}

std::map<NodeId, Address> NameWatch::take_answers() {
  std::map<NodeId, Address> found;
  if (!answers_.valid()) return found;
  for (const auto& [node, address] : answers_.get()) {
    std::optional<Address>& known = peers_.at(node).address;
    // A pool is all on loopback or not at all.
    if (known && (*known == address || known->is_loopback() != address.is_loopback())) continue;
    known = found[node] = address;
  }
  return found;
}

void NameWatch::ask() {
  NodesByName names;
  for (auto& [node, peer] : peers_) {
    if (!peer.is_due()) continue;
    names[peer.name].push_back(node);
    peer.waited = 0;
  }
  if (names.empty()) return;
  std::packaged_task<std::map<NodeId, Address>()> task(
      [names = std::move(names), resolver = resolver_] { return resolve_some(names, resolver); });
  answers_ = task.get_future();
  std::thread(std::move(task)).detach();
}

}  // namespace ranpool::live
