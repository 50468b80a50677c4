#include "rig/witness/estate.h"

#include <algorithm>

#include "base/error.h"
#include "fronthaul/ecpri.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::witness {
namespace {

using Action = Event::Action;

constexpr Nanos kLookPeriod = sim::MapPlayer::kPeriod / 2;
constexpr Nanos kOperatorTime = millis(10);
constexpr Nanos kShortestVisit = millis(60);

void require_playable(const Event& event) {
  const bool needs_a_node =
      ends_a_life(event.action) || event.action == Action::kPause || forks(event.action);
  const bool is_played = needs_a_node || is_of_the_network(event.action) || is_of_the_map(event.action) ||
                         event.action == Action::kFullDisk;
  if (!is_played || (needs_a_node && (!event.node || event.node == NodeId::the_switch())))
    throw InputError(
        "with simulation.ends: witness there is no surge, fade, clock or drain event, and an event's node is "
        "a "
        "named server, site or upper node");
}

bool has_snapshot(const Event& event) {
  return event.action == Action::kRestore || event.state == Event::State::kOld;
}

}  // namespace

Estate::Estate(const Scenario& scenario)
    : scenario_(scenario),
      agenda_(-sim::Simulator::kWarmUp),
      fabric_(scenario, {}, agenda_, [this](NodeId to) -> Actor& { return addresses_.at(to); }),
      lane_(agenda_, fabric_),
      map_(scenario,
           {[this] { return now(); }, [this](Nanos time, auto action) { at(time, std::move(action)); },
            // The hosts have their own followers, and a node that is removed runs on.
            [](NodeId /*node*/) { return false; }, [](NodeId, Event::Change, bool) {}}),
      phy_(phy::make_phy(scenario.settings.phy)),
      random_(scenario.seed) {
  const protocol::Settings& settings = scenario.settings;
  record_.last_ack.resize(settings.sites, kLongAgo);
  fabric_.start();
  fabric_.set_tap([this](const sim::Packet& packet, const Delivery& /*delivery*/) { watch(packet); });
  for (const auto& [kind, count] : {std::pair(NodeKind::kServer, settings.servers),
                                    {NodeKind::kSite, settings.sites},
                                    {NodeKind::kUpper, settings.uppers}}) {
    for (int index = 0; index < count; ++index) {
      Host& first = add_host({kind, index});
      addresses_.try_emplace(first.id(), *this).first->second.holder = &first;
      at(now() + static_cast<Nanos>(random_() % kSlotTime), [&first] { first.start(); });
    }
  }
  for (const Event& event : scenario.events) {
    require_playable(event);
    if (has_snapshot(event))
      at(event.start - event.age, [this, &event] { snapshots_[&event] = host(event.node).snapshot(); });
    at(event.start, [this, &event] { begin(event); });
  }
  at(now() + kLookPeriod, [this] { operate(); });
}

void Estate::at(Nanos time, std::function<void()> action) {
  if (time >= kNever) return;
  agenda_.add({time, this, actions_.size(), {}});
  actions_.push_back(std::move(action));
}

void Estate::happen(sim::Happening& happening) { std::exchange(actions_[happening.tag], {})(); }

Host& Estate::add_host(NodeId node) {
  return hosts_.emplace_back(Host::Around{scenario_, lane_, map_.log(), *phy_, record_, starts_, storage_},
                             node, hosts_.size());
}

Host* Estate::Address::reached_by(NodeId other) const {
  return hidden != nullptr && std::ranges::count(stale, other) > 0 ? hidden : holder;
}

void Estate::Address::happen(sim::Happening& happening) {
  const node::Envelope& envelope = happening.packet->envelope;
  const Address& from = estate.addresses_.at(envelope.from);
  // What a host sent may still arrive when it is gone.
  if (from.hidden == nullptr || from.reached_by(holder->id()) == estate.starts_.at(envelope.boot))
    reached_by(envelope.from)->receive(happening);
}

void Estate::watch(const sim::Packet& packet) {
  using namespace protocol;  // NOLINT(google-build-using-namespace): it reads two of its messages
  if (packet.envelope.from.kind() == NodeKind::kServer) return;
  fronthaul::for_each_message(packet.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == PlanHeader::kType)
      for_each_entry<PlanHeader>(payload,
                                 [&](const auto& plan) { record_.runs[packet.envelope.boot] = plan.run; });
    if (type == Confirm::kType) {
      for_each_entry<Confirm>(payload, [&](const Confirm& confirm) {
        record_.confirmed.emplace(confirm.block.run, confirm.block.user, confirm.block.seq);
      });
    }
    return true;
  });
}

// The events of the network, and those that disturb the store and the disks, are read where they act.
void Estate::begin(const Event& event) {
  if (event.is_of_the_turns()) return give_word(event);
  if (event.action == Action::kPool) return map_.play(event);
  if (event.action == Action::kReplace) return replace(event);
  if (!event.node || event.action == Action::kFullDisk) return;
  Host& victim = host(event.node);
  if (event.action == Action::kPause) {
    victim.pause();
    return at(event.end, [&victim] { victim.resume(); });
  }
  victim.kill();
  if (event.action == Action::kReboot) victim.put_back({snapshots_[&event].folder});
  if (event.action == Action::kRestore) victim.put_back(snapshots_[&event]);
  snapshots_.erase(&event);
  at(event.end, [&victim] { victim.start(); });
}

void Estate::replace(const Event& event) {
  Address& address = addresses_.at(event.node);
  if (address.hidden != nullptr) return;
  Host& old = *address.holder;
  Host& fresh = add_host(event.node);
  Snapshot found = std::move(snapshots_[&event]);
  if (event.shares) found.storage = old.storage();
  fresh.put_back(found);
  address.holder = &fresh;
  address.hidden = &old;
  address.stale = event.nodes;
  old.reaches_store = event.reaches_map;
  fresh.start();
  at(event.end, [this, &event] { end_replacement(event); });
}

void Estate::end_replacement(const Event& event) {
  Address& address = addresses_.at(event.node);
  address.stale.clear();
  if (event.then != Event::Then::kStop) {
    std::swap(address.holder, address.hidden);
    address.holder->reaches_store = true;
    address.holder->start();
  }
  if (event.then == Event::Then::kVisit) {
    address.hidden->reaches_store = false;
    address.is_visited = true;
    end_visit(address, now() + kShortestVisit);
  } else {
    std::exchange(address.hidden, nullptr)->destroy();
  }
}

void Estate::end_visit(Address& address, Nanos from) {
  at(from, [this, &address] {
    // A server may be one that its site cannot do without, and then it serves on.
    if (address.holder->is_replaced() && address.holder->memory() != nullptr)
      return end_visit(address, now() + kLookPeriod);
    address.is_visited = false;
    address.holder->destroy();
    address.holder = std::exchange(address.hidden, nullptr);
    address.holder->reaches_store = true;
    address.holder->start();
  });
}

void Estate::operate() {
  for (Host& one : hosts_) {
    one.look();
    if (one.is_alive() && one.counter(node::Counter::sites_declined) > 0) adopt(one.id());
    if (!one.would_exit()) continue;
    if (one.memory() != nullptr) one.memory()->has_handed_over = true;
    one.kill();
    at(now() + kOperatorTime, [this, &one] { revive(one); });
  }
  at(now() + kLookPeriod, [this] { operate(); });
}

void Estate::adopt(NodeId upper) {
  ++adoptions_;
  map_.edit_turns([&](membership::TurnBook& book) {
    for (auto& [site, turn] : book.turns) {
      if (!book.concerns(site, upper.index(), scenario_.settings)) continue;
      turn.adopt(upper.index(), adoptions_);
    }
  });
}

void Estate::give_word(const Event& event) {
  map_.edit_turns([&](membership::TurnBook& book) {
    for (auto& [site, turn] : book.turns) {
      if (std::ranges::count(event.nodes, NodeId::site(site)) == 0) continue;
      if (event.change == Event::Change::kAdopt) {
        turn.adopt(book.upper_of(site, scenario_.settings), ++adoptions_);
      } else if (turn.pages != node::PageNames{} && (event.force || !turn.awaits_power_off())) {
        turn.accept();
        const auto& kept = host(NodeId::upper(scenario_.settings.upper_of_site(site))).storage()->blocks;
        for (const auto& [block, ack] : record_.acked) {
          if (scenario_.settings.site_of_user(block.user) == site && !kept.contains(block))
            record_.accepted.insert(block);
        }
      }
    }
  });
}

bool Estate::has_page(int site) {
  bool has = false;
  map_.edit_turns([&](const membership::TurnBook& book) {
    has = book.turns.contains(site) && book.turns.at(site).pages != node::PageNames{};
  });
  return has;
}

void Estate::revive(Host& host) {
  const NodeId node = host.id();
  const Address& address = addresses_.at(node);
  if (host.is_alive() || address.holder != &host || address.is_visited) return;
  if (node.kind() != NodeKind::kUpper) {
    host.put_back({{.spool = sim::ModelledDisk::Files{}, .folder = random_() | 1}});
  } else if (host.counter(node::Counter::ledgers_stale) > 0) {
    adopt(node);
  }
  host.start();
}

bool Estate::has_twins() const {
  return std::ranges::any_of(addresses_, [](const auto& entry) { return entry.second.hidden != nullptr; });
}

bool Estate::is_in_service(NodeId node) const {
  return map_.history().back().second.state(node) == membership::State::kIn;
}

}  // namespace ranpool::rig::witness
