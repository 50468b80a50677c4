#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/error.h"  // IWYU pragma: export
#include "nr/coding/code_block_decoder.h"
#include "phy/pdsch_mapper.h"  // IWYU pragma: export
#include "protocol/carrier.h"
#include "ru/fapi.h"
#include "upper/application.h"

/// How a program of your own takes the place of a site, an upper node or a server. See docs/library.md.
namespace ranpool {

/// The end of every delivered block is a check that has already been verified. Under `block_check: crc` the
/// pool has appended it, and all that precedes it is the transport block.
inline constexpr std::size_t kCheckBytes = 8;

/// The size of a transport block of 1 to 273 PRBs at MCS 0 to 27, on 1 to 4 layers. Throws InputError.
std::size_t block_bytes(int prbs, int mcs, int layers = 1);

struct Network {
  int sites = 0;
  int carriers_per_site = 0;
  int users_per_carrier = 0;
  int prbs = 0;  ///< of the widest carrier
  int servers = 0;
  /// Upper node `n` has the sites whose number leaves `n` when divided by this, unless upper nodes have been
  /// added.
  int uppers = 0;
  /// By carrier. One that its site does not have has 0, and nobody is asked for it.
  std::vector<int> carrier_prbs = {};
  int antennas = 1;  ///< of the carrier that has the most
  /// As the inventory has them, or else `site-N`.
  std::vector<std::string> site_names = {};
  std::int64_t epoch =
      0;  ///< `epoch_ns`, which tells one pool's ledgers from another's. 0 under `ranpool run`
  /// Each one's spacing, duplex, antennas, layers and block check.
  std::vector<protocol::Carrier> carriers = {};
  std::string tdd_pattern = {};
  /// The upper node that each site is dealt to.
  std::vector<int> site_uppers = {};

  /// Whether the carrier has a slot of that direction which `slot` names. It counts 0.5 ms at any spacing.
  bool carries(CarrierId carrier, Direction direction, Slot slot) const {
    return carriers.at(carrier).carries(tdd_pattern, direction, slot);
  }
  int users() const { return sites * carriers_per_site * users_per_carrier; }
};

/// A UE's transmitter, for recordings and tests: the PDU's resource elements by layer, symbol and subcarrier,
/// with data at an amplitude of 2048. UCI's coded bits are zeros. `payload` is at most `block_bytes` long,
/// less kCheckBytes unless the carrier has `block_check: crc`, and is padded with zeros. Throws InputError.
std::vector<nr::Iq> modulate_pusch(const Network& network, Slot slot, const fapi::PuschPdu& pdu,
                                   Bytes payload);
/// For a UE with a transmitter of its own: writes the last kCheckBytes of its block. Throws InputError.
void write_check(UserId ue, Seq seq, MutableBytes block);

struct AttachOptions {
  std::stop_token stop;
  /// As --poll, --keys, --state, --spool and --dpdk of `ranpool server`. Under `ranpool run`, the run decides
  /// these.
  bool poll = false;
  std::filesystem::path keys;
  std::filesystem::path state;
  std::filesystem::path spool = {};
  std::vector<std::string> dpdk = {};
  /// Once the node has its address, keys and state, this is given a function by which any thread can read the
  /// node's air time. That is years before the epoch until the node has heard the pool. It is given an empty
  /// one before the run returns, and the first is void from then on.
  std::function<void(std::function<Nanos()>)> lend_clock = {};
  /// For a program that takes the sites and carriers of `ranpool pool apply` while it runs. It is called like
  /// the site or the application, and before any call that rests on the new network. Without it, the program
  /// keeps its `Pool::network`, and the node logs when it should be restarted.
  /// A carrier with another `cell_id` is another cell. The last one's users end, and their blocks may still
  /// come until then.
  std::function<void(const Network&)> on_network = {};
  /// Called just before `run_upper` returns, if acknowledged blocks are or may be lost. The program should
  /// then exit with 1, as `ranpool upper` does.
  std::function<void()> on_loss = {};
  /// For du::Client. With `pool.dus`, an upper node calls it on another thread whenever it is about to read
  /// its turn from the map's store. The node does not begin to serve while it throws.
  std::function<void(const std::stop_token&)> before_turns = {};
};

using MakeDecoder = std::function<std::unique_ptr<nr::CodeBlockDecoder>()>;

/// A pool, by its folder: your own, or that of `ranpool configure` or `ranpool run --outside NODE`. Whatever
/// is wrong with the folder or the arguments throws InputError.
class Pool {
 public:
  /// Waits this long for the folder, so that the program may be started together with the run.
  explicit Pool(const std::filesystem::path& folder,
                std::chrono::milliseconds wait = std::chrono::seconds(10));

  /// As the folder had it when this was made.
  const Network& network() const { return network_; }

  /// These are one life of the node. They return when a stop is requested or `ranpool run` ends, and may
  /// change the calling thread's affinity until then. The application is never called from two threads at
  /// once, and what it throws comes out here.
  void run_upper(int index, upper::Application& application, const AttachOptions& options = {}) const;
  /// The site needs an address of its own, and nodes that are started by hand. Returns how many UEs are not
  /// `is_safe`: their blocks wait until the site runs again with its state, or is removed.
  std::size_t run_site(int index, fapi::Site& site, const AttachOptions& options = {}) const;
  /// `make_decoder`, if there is one, is called once for each of the server's cores.
  void run_server(int index, const MakeDecoder& make_decoder, const AttachOptions& options = {}) const;

 private:
  std::filesystem::path folder_;
  Network network_;
  bool decodes_ = false;
  /// Whether any run has called `on_network`, so that the program may no longer go by `network_`.
  std::shared_ptr<std::atomic<bool>> has_told_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace ranpool
