#pragma once

#include <rte_ethdev.h>

#include <array>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

/// Stands in for DPDK's ethdev and flow calls, by defining them in the test program. The environment, the
/// buffers and the rings are DPDK's own.
namespace ranpool::test {

/// What a driver of DPDK 22.11 answers, as read from its source. No card was at hand to confirm it.
struct Driver {
  std::string name;
  std::uint16_t max_mtu = 9702;
  std::uint32_t max_addresses = 64;
  /// 0 if it has no list of groups.
  std::uint32_t max_groups = 64;
  int add_address = 0;
  int promiscuous = 0;
  int all_multicast = 0;
  bool promiscuous_brings_groups = true;
  /// It sends only from listed addresses, and passes only listed VLANs.
  bool is_function = false;
  bool feigns_promiscuous = false;
  bool strips_tags = false;
  /// Why it takes no rule with an address, if so.
  const char* refuses_rules = nullptr;
  bool takes_vlan_rules = true;
  std::size_t max_rules = 1000;
  bool follows_rules = true;
  std::uint16_t max_queues = 16;
  /// Of the kernel's interface, if the driver shares the card with it.
  unsigned if_index = 0;
  int numa_node = SOCKET_ID_ANY;
};

using Frame = std::vector<std::uint8_t>;
using Address = std::array<std::uint8_t, 6>;

/// The one device that DPDK finds, while it lasts.
class MockCard {
 public:
  explicit MockCard(Driver its_driver);
  MockCard(const MockCard&) = delete;
  MockCard& operator=(const MockCard&) = delete;
  ~MockCard();

  /// From the wire. Returns the queue that it went to, or -1.
  int arrive(const Frame& frame);

  void raise(rte_eth_event_type event) const;

  struct Rule {
    Address to;
    int vlan;  ///< or -1 for any, with our EtherType
    int queue;
  };

  Driver driver;
  std::uint16_t id;
  rte_eth_conf config{};
  rte_mempool* pool = nullptr;
  std::set<int> numa_nodes_of_queues;
  std::multimap<rte_eth_event_type, std::pair<rte_eth_dev_cb_fn, void*>> callbacks;
  int resets = 0;
  std::set<Address> addresses;
  std::set<int> vlans;
  bool is_started = false;
  bool is_promiscuous = false;
  bool takes_all_multicast = false;
  std::vector<Rule> rules;
  rte_eth_stats stats{};
  bool has_link = true;
  /// A driver's queue is for one thread at a time, which is left to the caller.
  std::vector<std::deque<Frame>> queues;
  std::vector<Frame> sent;
};

}  // namespace ranpool::test
