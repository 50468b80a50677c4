#pragma once

#include <csignal>
#include <functional>

#include "live/address_book.h"
#include "membership/etcd_server.h"
#include "rig/operate/operator.h"
#include "support/running_time.h"

namespace ranpool::rig {

class ByHandTest : public OperatorTest {
 protected:
  /// Every node on `localhost`, at a port that `sockets` holds until the node starts.
  void configure(const Words& more = {}, int sites = 2) {
    // Its start takes a while, which must not come out of the time until slot 0.
    store.emplace();
    ASSERT_EQ(run({"ranpool", "keygen", "--out", path("keys"), "--sites", std::to_string(sites)}), 0)
        << text();
    Words words = {"ranpool", "configure", scenario, "--out", path("pool"), "--set", kTimeScale,
                   // A node keeps no history unless the disk has room for all of its host's spools.
                   "--set", "spool.mb=64", "--servers", "localhost", "--sites", "localhost,localhost",
                   "--uppers", "localhost", "--no-switch", "--start-in", std::to_string(start_in_s)};
    words.insert(words.end(), more.begin(), more.end());
    ASSERT_EQ(run(words), 0) << text();
    book = live::read_address_book(path("pool/network.yaml"));
    live::HostsByPort hosts;
    for (auto& [id, address] : book.nodes) {
      address = hold_port(id);
      hosts[address.port] = "localhost";
    }
    live::write_address_book(path("pool/network.yaml"), book, hosts);
  }

  live::Address hold_port(NodeId node) {
    return sockets.try_emplace(node, test::hold_port()).first->second.address();
  }

  /// A child that has been forked has a copy of the socket, until the host lets it run as far as its exec.
  void release_port(NodeId node) {
    if (!sockets.contains(node)) return;
    const live::Address address = sockets.extract(node).mapped().address();
    EXPECT_TRUE(test::eventually([&] {
      try {
        return live::Socket(address).number() >= 0;
      } catch (const std::system_error&) {
        return false;
      }
    }));
  }

  /// Gives it a machine of its own, as far as its files go. All have one store.
  void install(NodeId node) {
    if (std::filesystem::exists(path(node.name()))) return;
    std::filesystem::copy(path("pool"), path(node.name()));
    if (!std::filesystem::exists(path("pool/etcd.yaml"))) store->write_config(folder, node.name() + "/");
  }

  void start(NodeId node) {
    const std::string name = node.name();
    install(node);
    release_port(node);
    Words words = wrappers[node];
    words.insert(words.end(), {RANPOOL_PROGRAM, node.kind_name(), path(name), std::to_string(node.index()),
                               "--keys", path("keys")});
    children.try_emplace(node, command(words, name + ".log"));
    if (node.kind() == NodeKind::kUpper) init(node);
  }

  /// The operator's step at that upper node's first start, in the background.
  void init(NodeId upper) {
    const Words words = {"ranpool", "pool", "init", path(upper.name()), upper.name(), "--wait", "600"};
    inits.try_emplace(upper, command(words, upper.name() + ".init"));
  }

  void start_every_node() {
    for (const auto& entry : book.nodes) start(entry.first);
  }

  bool are_all_up() const {
    return std::ranges::all_of(book.nodes, [&](const auto& entry) {
      return text(entry.first.name() + ".log").find(" is up ") != std::string::npos;
    });
  }

  /// The traffic does not wait for a node's start, which takes seconds on a busy host or under a sanitizer.
  /// So the pool is set up anew, with more notice, until all its nodes are up before slot 0.
  void start_in_time(const std::function<void()>& start_nodes) {
    for (;; start_in_s *= 2) {
      ASSERT_NO_FATAL_FAILURE(configure());
      start_nodes();
      sleep_until(0);
      if (are_all_up()) return;
      ASSERT_LT(start_in_s, 40) << text("server-0.log") << text("upper-0.log");
      children.clear();
      inits.clear();
      store.reset();
      for (const auto& entry : std::filesystem::directory_iterator(folder.path())) {
        if (entry.path() != scenario) std::filesystem::remove_all(entry);
      }
    }
  }

  /// Tells all at once, and returns their exit statuses. One that is only starting would die of the signal.
  std::map<NodeId, int> stop_together() {
    for (const auto& [node, child] : children) {
      EXPECT_TRUE(test::eventually([&child = child] { return catches_sigterm(child); })) << node.name();
    }
    for (const auto& [node, child] : children) child.signal(SIGTERM);
    std::map<NodeId, int> statuses;
    for (auto& [node, child] : children) {
      std::optional<Child::End> end;
      EXPECT_TRUE(test::eventually([&, &child = child] { return (end = child.reap(false)).has_value(); }))
          << node.name() << " does not stop: " << text(node.name() + ".log");
      statuses[node] = end.value_or(Child::End{}).exit_status.value_or(-1);
    }
    return statuses;
  }

  void stop_all() {
    for (const auto& [node, status] : stop_together()) EXPECT_EQ(status, 0) << text(node.name() + ".log");
  }

  static bool catches_sigterm(const Child& child) {
    std::ifstream status("/proc/" + std::to_string(child.pid()) + "/status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("SigCgt:"))
        return (std::stoull(line.substr(7), nullptr, 16) >> (SIGTERM - 1) & 1) != 0;
    }
    return false;
  }

  void sleep_until(Nanos time) const {
    live::sleep_for(live::Timebase(book.epoch, book.time_scale).wall_until(time, kNever));
  }

  void let_run_until(Nanos time) const { test::let_run_until({book.epoch, book.time_scale}, time); }

  int start_in_s = 3;
  live::AddressBook book;
  std::optional<membership::EtcdServer> store;  ///< unless the test gives the folder another
  std::map<NodeId, live::Socket> sockets;
  std::map<NodeId, Words> wrappers;  ///< what comes before a node's command
  std::map<NodeId, Child> children;
  std::map<NodeId, Child> inits;
};

}  // namespace ranpool::rig
