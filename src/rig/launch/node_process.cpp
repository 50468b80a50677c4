#include "rig/launch/node_process.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <deque>
#include <future>

#include "base/error.h"
#include "live/server_runtime.h"
#include "live/shared_runtime.h"
#include "phy/ldpc_phy.h"
#include "rig/assembly/assembly.h"
#include "rig/launch/attachment.h"
#include "rig/launch/attendant.h"
#include "rig/launch/deployment.h"
#include "rig/launch/preflight.h"
#include "rig/launch/spool_folder.h"
#include "rig/launch/state_file.h"
#include "rig/launch/stop_signal.h"
#include "rig/switch/switch.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr live::WallNanos kGatePoll = live::kWallSecond / 100;
constexpr Nanos kStartByHand = millis(-50);

class NodeProcess {
 public:
  explicit NodeProcess(const NodeOptions& options);
  void run();
  /// Over all the lives that the state has seen.
  std::int64_t losses() const {
    const node::Counters& counters = memory_.counters(options_.node);
    return counters.get(node::Counter::lost_blocks) + counters.get(node::Counter::users_cut_short);
  }

 private:
  bool is_switch() const { return options_.node.kind() == NodeKind::kSwitch; }
  std::size_t threads() const {
    return options_.node.kind() == NodeKind::kServer ? scenario_.settings.cores_per_server
                                                     : attachment_.sockets().size();
  }
  live::Environment environment();
  std::vector<live::NodeSetup> setups();
  std::unique_ptr<node::Node> make_life(NodeId node, node::Host& host) const;
  std::unique_ptr<phy::Phy> make_phy() const;
  void run_switch();
  template <typename Make>
  void make_and_run(Make make);
  live::Timebase wait_for_start(const std::function<void()>& discard);

  const std::atomic<bool>& stop_;
  NodeOptions options_;
  Scenario scenario_;
  live::AddressBook book_;
  node::Keyring keys_;
  Attachment attachment_;
  StateFile state_;
  RunMemory memory_;
  std::vector<NodeId> nodes_;
  std::vector<int> cpus_;
  std::deque<history::RingRecorder> recorders_;
  live::Senders senders_;
  std::unique_ptr<live::FileDisk> disk_;
};

NodeProcess::NodeProcess(const NodeOptions& options)
    : stop_(options.stop != nullptr ? *options.stop : stop_signal()),
      options_(options),
      scenario_(read_scenario(options.folder)),
      book_(read_book(options, scenario_)),
      keys_(options.supervised ? node::Keyring{} : keys_by_hand(options, scenario_, book_)),
      attachment_(options_, scenario_, book_),
      state_(options.supervised ? StateFile{live::Descriptor(options.handed.memory)}
                                : open_state(options, scenario_, book_)),
      memory_(scenario_, state_.file),
      nodes_(hosted_nodes(book_, options.node)),
      cpus_(options.polls ? live::allowed_cpus() : std::vector<int>{}) {
  if (!options.supervised) drop_if_old(state_, memory_, options, scenario_, nodes_);
  scenario_.settings.uplink_copies = book_.uplink_copies();
  if (options.polls && cpus_.size() < threads()) {
    throw InputError(
        fmt::format("--poll needs {} CPUs, and this process may use {}", threads(), cpus_.size()));
  }
  // On the spare CPU if there is one, and otherwise away from core 0, which starts with the turns.
  disk_ = open_disk(options, scenario_, book_, options.polls ? std::vector{cpus_.back()} : cpus_);
}

live::Environment NodeProcess::environment() {
  live::Environment process{&memory_.counters(nodes_.front()), keys_, cpus_};
  process.serves_for_ever = scenario_.duration == kNever;
  process.ports = attachment_.open_ports(*process.counters);
  if (options_.supervised) {
    const std::array<fs::path, 1> files = {fmt::format("/proc/self/fd/{}", options_.handed.keys)};
    process.keys = read_keys(files, nodes_, scenario_.settings.sites);
  }
  return process;
}

// Begins a life of each node.
std::vector<live::NodeSetup> NodeProcess::setups() {
  std::vector<live::NodeSetup> all;
  Life life = memory_.ring(nodes_.front()).life() + 1;
  for (const NodeId node : nodes_) {
    if (!options_.supervised) life = std::max(life, next_life_by_hand(memory_, options_.folder, book_, node));
  }
  for (const NodeId node : nodes_) {
    all.push_back({node, life - memory_.control(node).lives_forgotten,
                   &recorders_.emplace_back(memory_.ring(node), life), &memory_.counters(node),
                   &memory_.control(node).clock_offset,
                   [this, node](node::Host& host) { return make_life(node, host); }, &senders_});
    all.back().duty = [this](NodeId of) -> node::Duty& { return memory_.control(of).duty; };
    all.back().disk = disk_.get();
  }
  return all;
}

std::unique_ptr<node::Node> NodeProcess::make_life(NodeId node, node::Host& host) const {
  const MutableBytes surviving = memory_.surviving(node);
  if (node.kind() == NodeKind::kUpper && disk_)
    return make_upper_on_disk(scenario_, node.index(), host, surviving);
  if (options_.application == nullptr) return make_node(scenario_, node, host, surviving);
  return make_outside_upper(scenario_, node.index(), host, surviving, *options_.application,
                            options_.supervised);
}

std::unique_ptr<phy::Phy> NodeProcess::make_phy() const {
  const phy::Config& config = scenario_.settings.phy;
  return options_.make_decoder ? phy::make_ldpc_phy(config, options_.make_decoder()) : phy::make_phy(config);
}

void NodeProcess::run() {
  // So that top and perf tell the nodes apart.
  if (options_.stop == nullptr) prctl(PR_SET_NAME, ("ranpool-" + options_.node.kind_name()).c_str());
  if (is_switch()) return run_switch();
  // The first look-up builds the tables, which would make the first slot late.
  phy::shape(1, 0);
  const live::Environment process = environment();
  if (options_.node.kind() != NodeKind::kServer) {
    return make_and_run([&] { return std::make_unique<live::SharedRuntime>(process, setups()); });
  }
  const live::ServerCores cores{scenario_.settings.cores_per_server, [this] { return make_phy(); }};
  make_and_run([&] { return std::make_unique<live::ServerRuntime>(process, setups().front(), cores); });
}

void NodeProcess::run_switch() {
  const live::NodeSetup setup = setups().front();
  Fabric fabric(scenario_, book_, *setup.history, *setup.counters, attachment_.wire());
  if (memory_.capture().is_on()) fabric.capture = memory_.capture();
  std::vector<Switch::Port> ports;
  for (const live::Socket& socket : attachment_.sockets()) {
    ports.push_back({&socket, ports.size() < book_.switch_uplink.size(), memory_.port_stats(ports.size())});
  }
  make_and_run([&] { return std::make_unique<Switch>(fabric, ports, cpus_, setup.life); });
}

template <typename Make>
void NodeProcess::make_and_run(Make make) {
  // Starting up is heavy, and a restarted node must not take CPU from the survivors. It has a thread to
  // itself because only root can raise a priority again.
  const auto runtime = std::async(std::launch::async, [&] {
                         if (!options_.polls && memory_.ring(nodes_.front()).life() > 0)
                           live::yield_to_others(10);
                         return make();
                       }).get();
  std::optional<Attendant> attendant;
  if (!options_.supervised) {
    // Its threads keep off the polling cores, if the process has others.
    if (options_.polls && cpus_.size() > threads()) live::run_on({cpus_.back()});
    attendant.emplace(Attendant::Process{scenario_, book_, memory_, senders_, nodes_, attachment_.sockets(),
                                         options_, state_});
  }
  const auto discard = [&] {
    if constexpr (requires { runtime->discard(); }) runtime->discard();
    attachment_.discard();
  };
  runtime->run(wait_for_start(discard), stop_);
  if (attendant) attendant->finish();
}

live::Timebase NodeProcess::wait_for_start(const std::function<void()>& discard) {
  RunMemory::Control& control = memory_.control(nodes_.front());
  const Life life = memory_.ring(nodes_.front()).life();
  control.ready = life;
  while (options_.supervised && memory_.epoch() == 0 && !stop_) live::sleep_for(kGatePoll);
  const live::Timebase timebase(options_.supervised ? memory_.epoch().load() : book_.epoch, book_.time_scale);
  const auto wait_left = [&] {
    // What was sent to a dead node is lost.
    discard();
    return timebase.wall_until(options_.supervised ? control.start_at.load() : kStartByHand, kGatePoll);
  };
  for (live::WallNanos wait = wait_left(); wait > 0 && !stop_; wait = wait_left()) live::sleep_for(wait);
  control.started_at = timebase.now();
  control.started = life;
  return timebase;
}

}  // namespace

bool run_node(const NodeOptions& options) {
  NodeProcess process(options);
  const std::int64_t before = process.losses();
  process.run();
  return process.losses() == before;
}

}  // namespace ranpool::rig
