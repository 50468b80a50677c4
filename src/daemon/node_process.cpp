#include "daemon/node_process.h"

#include <sys/stat.h>

#include "base/random.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <future>

#include "base/error.h"
#include "base/shortage.h"
#include "daemon/attendant.h"
#include "daemon/folder.h"
#include "daemon/folder_id.h"
#include "daemon/lingering.h"
#include "daemon/preflight.h"
#include "daemon/stop_signal.h"
#include "live/server_runtime.h"
#include "live/shared_runtime.h"
#include "phy/link_curve.h"
#include "protocol/fingerprint.h"
#include "protocol/timing.h"

namespace ranpool::daemon {
namespace {

std::uint64_t id_of(const live::Descriptor& file) {
  struct stat status {};
  live::checked(fstat(file.number(), &status), "fstat");
  return mix(status.st_dev, status.st_ino);
}

namespace fs = std::filesystem;

constexpr live::WallNanos kGatePoll = live::kWallSecond / 100;
constexpr Nanos kStartByHand = millis(-50);

// Before the process opens anything that it keeps.
const Role& with_descriptors_reserved(const Role& role) {
  live::reserve_standard_descriptors();
  return role;
}

}  // namespace

NodeProcess::NodeProcess(const Role& role)
    : role_(with_descriptors_reserved(role)),
      options_(role.options),
      deployment_(role.deployment),
      stop_(options_.stop != nullptr ? *options_.stop : stop_signal()),
      book_(read_book(options_, deployment_)),
      keys_(options_.supervised ? ops::KeyWatch({}) : keys_by_hand(options_, deployment_, book_)),
      attachment_(role.attach(book_)),
      state_(options_.supervised ? StateFile{live::Descriptor(options_.handed.memory)}
                                 : open_state(role, book_)),
      memory_(state_.file),
      nodes_(hosted_nodes(book_, options_.node)),
      cpus_(options_.polls ? live::allowed_cpus() : std::vector<int>{}) {
  if (!options_.supervised) require_one_domain(book_, deployment_.settings, options_);
  if (!options_.supervised) state_.lost = lacks_last_life(memory_, options_, nodes_);
  // Of the last life, until the spool has been read.
  if (!options_.supervised) memory_.counters(options_.node).set(node::Counter::spool_unread, 0);
  if (options_.polls && cpus_.size() < threads()) {
    throw InputError(
        fmt::format("--poll needs {} CPUs, and this process may use {}", threads(), cpus_.size()));
  }
  if (options_.polls && cpus_.size() == threads() && has_spool(options_, deployment_) &&
      deployment_.settings.acks_after_disk()) {
    throw InputError(
        fmt::format("--poll needs {} CPUs, since pool.ack_after: disk takes one for the spool, and this "
                    "process may use {}",
                    threads() + 1, cpus_.size()));
  }
  if (auto disk = role.disk(book_)) {
    // On the spare CPU if there is one, and otherwise away from core 0, which starts with the turns.
    if (options_.polls) disk->cpus = {cpus_.back()};
    // On a shared folder, the places that are noted are its replacement's.
    if (!options_.supervised && !(book_.has_lost_name && LaterStart::has_followed(options_, options_.node)))
      spool_claim_ = claim_spool_place(options_, deployment_, *disk);
    disk->on_failure = [this, folder = disk->folder.string()](const std::system_error& error) {
      news_.post(
          {true, fmt::format("{}: its disk failed in {}: {}", options_.node.name(), folder, error.what())});
    };
    disk_.reset(new live::FileDisk(std::move(*disk)));
  }
  keep_folder_ids();
  // So that top and perf tell the nodes apart.
  if (options_.stop == nullptr) prctl(PR_SET_NAME, ("ranpool-" + options_.node.kind_name()).c_str());
}

std::size_t NodeProcess::threads() const {
  return options_.node.kind() == NodeKind::kServer ? deployment_.settings.cores_per_server
                                                   : attachment_->sockets().size();
}

void NodeProcess::keep_folder_ids() {
  for (const NodeId node : nodes_) {
    node::FolderId& id = folder_ids_[node];
    // All lives of a launcher's node have one folder.
    if (options_.supervised || (node.kind() != NodeKind::kServer && node.kind() != NodeKind::kSite)) continue;
    try {
      id = keep_folder_id(options_.folder, node);
      if (book_.has_lost_name) known_map_.retire(node, id);
    } catch (const std::system_error& error) {
      rethrow_if_shortage(error);
      news_.post({true, fmt::format("{} has no folder id, so it retires nobody and cannot be retired: {}",
                                    node.name(), error.what())});
    }
  }
}

std::atomic<std::uint64_t>* NodeProcess::age_of(NodeId node) {
  if (options_.supervised || !state_.saved || node.kind() != NodeKind::kSite) return nullptr;
  try {
    // Another pool's state may have had the same inode.
    return &ages_.try_emplace(node, mix(id_of(state_.file), book_.epoch), node).first->second.word();
  } catch (const std::system_error& error) {
    rethrow_if_shortage(error);
    news_.post({true, fmt::format("{} cannot tell whether an older state was put back: {}", node.name(),
                                  error.what())});
    return nullptr;
  }
}

live::Environment NodeProcess::environment() {
  live::Environment process{&memory_.counters(nodes_.front()), keys_.held(), cpus_};
  process.fingerprint = protocol::fingerprint_of(deployment_.settings);
  process.ports = attachment_->open_ports(*process.counters, keys_.held());
  if (options_.supervised) {
    const std::array<fs::path, 1> files = {fmt::format("/proc/self/fd/{}", options_.handed.keys)};
    process.keys = read_keys(files, nodes_, deployment_.settings.sites);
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
    // A count can be reset and reach its old value between two scrapes.
    node::Counters& counters = memory_.counters(node);
    if (!options_.supervised && counters.get(node::Counter::counting_since_ns) == 0)
      counters.set(node::Counter::counting_since_ns, live::wall_now());
    all.push_back(
        {node, life - memory_.control(node).lives_forgotten,
         &recorders_.emplace_back(memory_.ring(node), life), &counters,
         [this, node](node::Host& host) { return role_.make_node(node, host, memory_.surviving(node)); },
         &senders_});
    all.back().duty = [this](NodeId of) -> node::Duty& { return memory_.duty(of); };
    all.back().known_map = &known_map_;
    all.back().disk = disk_.get();
    all.back().turns = &turns_;
    all.back().folder = folder_ids_.at(node);
    all.back().memory = id_of(state_.file);
    all.back().memory_age = age_of(node);
    all.back().news = &news_;
    all.back().carriers = memory_.carrier_counters(node);
    all.back().clock = &memory_.control(node).clock;
    if (keys_.has_master()) all.back().revocations = &keys_;
    all.back().last_lead = LeadKeeper(options_.folder, nodes_.front(), book_.epoch).read();
    if (options_.supervised) all.back().played_steps = &memory_.control(node).clock_offset;
  }
  return all;
}

bool NodeProcess::run() {
  const node::Counters& counters = memory_.counters(options_.node);
  const std::int64_t lost_before = counters.get(node::Counter::lost_blocks);
  // The first look-up builds the tables, which would make the first slot late.
  phy::waterfall(phy::make_pusch({}, 0, 0, {.rb_size = 1}));
  const live::Environment process = environment();
  const protocol::Timing timing(deployment_.settings);
  const live::ServerCores cores{deployment_.settings.cores_per_server, [this] { return role_.make_phy(); },
                                timing.last_result - timing.samples_due};
  make_and_run([&] {
    return options_.node.kind() == NodeKind::kServer
               ? make_runtime<live::ServerRuntime>(process, setups().front(), cores)
               : make_runtime<live::SharedRuntime>(process, setups());
  });
  // The launcher judges its run by the history.
  const bool is_unsynced = !options_.supervised && std::ranges::any_of(nodes_, [&](NodeId node) {
    const node::Counters& its = memory_.counters(node);
    // Only a site knows what it has acknowledged since its upper node stopped.
    return node.kind() == NodeKind::kUpper ? leaves_blocks_unsynced(its)
                                           : its.get(node::Counter::unsafe_users) > 0;
  });
  // A site's pages go with its ledger, so nothing is known of one that is declined.
  return counters.get(node::Counter::lost_blocks) == lost_before &&
         counters.get(node::Counter::sites_declined) == 0 && !is_unsynced &&
         counters.get(node::Counter::missing_blocks) == 0 &&
         counters.get(node::Counter::runs_in_doubt) == 0 && counters.get(node::Counter::ledgers_behind) == 0;
}

void NodeProcess::run(const std::function<Runtime(const live::NodeSetup&)>& make) {
  make_and_run([&] { return make(setups().front()); });
}

void NodeProcess::make_and_run(const std::function<Runtime()>& make) {
  // Starting up is heavy, and a restarted node must not take CPU from the survivors. It has a thread to
  // itself because only root can raise a priority again.
  // A program on the library is called only on its own thread, whose priority is its own affair.
  const bool is_library = options_.stop != nullptr;
  const auto runtime = std::async(is_library ? std::launch::deferred : std::launch::async, [&] {
                         if (!is_library && !options_.polls && memory_.ring(nodes_.front()).life() > 0)
                           live::yield_to_others(10);
                         return make();
                       }).get();
  options_.supervised ? run_supervised(runtime) : run_by_hand(runtime);
}

// The launcher gives the orders. The follower runs on its CPUs, since the process's own may all poll.
void NodeProcess::run_supervised(const Runtime& runtime) {
  const protocol::Settings& settings = deployment_.settings;
  membership::Follower::Process process{{}, &known_map_};
  std::optional<ops::Monitor> monitor;
  if (options_.node.kind() == NodeKind::kUpper) {
    monitor.emplace(
        settings, std::vector<ops::Watched>{},
        ops::Monitor::Options{.log_file = options_.folder / kLogFile, .metrics_port = {}, .news = &news_});
    process.turns = &turns_;
  }
  const membership::FollowerThread follower(settings, membership::open_stores(options_.folder, settings),
                                            std::move(process), membership::FollowerThread::kFirstWait,
                                            live::allowed_cpus(getppid()));
  if (!monitor) return runtime.run(wait_for_start(runtime), stop_);

  // A program of your own may have come with the wrong storage.
  const auto replaced = [&] { return memory_.counters(options_.node).get(node::Counter::replaced); };
  const std::int64_t before = replaced();
  const live::Timebase timebase = wait_for_start(runtime);
  alignas(64) std::atomic<bool> stop = false;
  const std::jthread watcher([&](const std::stop_token& ended) {
    if (const std::vector<int> cpus = live::allowed_cpus(getppid()); !cpus.empty()) live::run_on(cpus);
    while (!ended.stop_requested() && !stop_ && replaced() == before) live::sleep_for(kGatePoll);
    stop = true;
  });
  runtime.run(timebase, stop);
  if (replaced() != before) throw ReplacedError(why_replaced());
}

std::string NodeProcess::why_replaced() const {
  const std::string name = options_.node.name();
  if (options_.node.kind() == NodeKind::kUpper) {
    return fmt::format(
        "the ledger of {0} is stale: another has taken a turn since, or this one was restored. To go on from "
        "it on purpose, make sure that no other {0} runs, run `ranpool pool adopt {1} {0}`, and start it "
        "again. If it is empty, check its mount, and add --empty only if its storage is gone for good",
        name, options_.folder.string());
  }
  std::string files;
  bool has_blocks = false;
  for (const NodeId node : nodes_) {
    files += ' ' + folder_id_file(options_.folder, node).string();
    has_blocks |= has_unsynced_blocks(memory_.counters(node));
  }
  return fmt::format(
      "{} has since run from another folder or host. {}To take its place on purpose, make sure that it is "
      "gone, "
      "remove{}, and start this one again",
      name,
      has_blocks
          ? "This one could not hand over all of its blocks: keep its spool and its state, and start it "
            "once more where it has the node's address. "
          : "",
      files);
}

void NodeProcess::run_by_hand(const Runtime& runtime) {
  std::int64_t replaced = 0;
  for (const NodeId node : nodes_) replaced += memory_.counters(node).get(node::Counter::replaced);
  // Its threads keep off the polling cores, if the process has others.
  if (options_.polls && cpus_.size() > threads()) live::run_on({cpus_.back()});
  Attendant attendant({role_, deployment_, book_, memory_, senders_, nodes_, attachment_->sockets(), options_,
                       state_, spool_claim_.trouble, attachment_->to_watch(), attachment_->routes(),
                       known_map_, turns_, folder_ids_, news_, editions_, keys_});
  bool is_replaced = false;
  {
    const live::Timebase timebase = wait_for_start(runtime);
    const Lingering lingering(
        stop_, memory_, nodes_, timebase, replaced, [&] { attendant.note_stop_asked(); },
        [&] {
          return attendant.has_lost_card() || attendant.has_misplaced_servers() || attendant.has_moved() ||
                 editions_.must_restart();
        });
    runtime.run(timebase, lingering.stop());
    is_replaced = lingering.are_replaced();
  }
  if (disk_) disk_->note_stop();
  attendant.finish();
  if (is_replaced) throw ReplacedError(why_replaced());
  if (attendant.has_lost_card())
    throw std::runtime_error(
        "DPDK's device has been reset, or it or the interface under it has gone. Start again");
  if (editions_.must_restart())
    throw std::runtime_error("it has missed a `ranpool pool apply --stopped`, and has that now. Start again");
  if (attendant.has_moved())
    throw std::runtime_error("the pool map has given it another address. Start it there");
  if (attendant.has_misplaced_servers())
    throw std::runtime_error(
        "it has now learnt which host a server with an unresolved name is on. Start again");
}

live::Timebase NodeProcess::wait_for_start(const Runtime& runtime) {
  NodeMemory::Control& control = memory_.control(nodes_.front());
  const Life life = memory_.ring(nodes_.front()).life();
  control.ready = life;
  while (options_.supervised && memory_.epoch() == 0 && !stop_) live::sleep_for(kGatePoll);
  const live::Instant now = live::read_clocks();
  const live::Timebase timebase(
      options_.supervised ? memory_.epoch() + now.wall - now.monotonic : book_.epoch, book_.time_scale);
  node::Sealer sealer(keys_.held());
  const auto saved = LeadKeeper(options_.folder, nodes_.front(), book_.epoch).read();
  const bool has_run = saved && saved->until > 0;
  const auto wait_left = [&] {
    // The pool has begun, whatever this host's clock says, and will tell the time.
    const bool has_begun = !options_.supervised && (has_run || attachment_->hears_pool(sealer));
    // What was sent to a dead node is lost.
    runtime.discard();
    attachment_->discard();
    if (options_.supervised) return timebase.wall_until(control.start_at, kGatePoll);
    const Nanos left = has_begun ? 0 : kStartByHand - memory_.air_time(nodes_.front(), timebase);
    return timebase.wall_until(timebase.now() + left, kGatePoll);
  };
  for (live::WallNanos wait = wait_left(); wait > 0 && !stop_; wait = wait_left()) live::sleep_for(wait);
  // The launcher has given all of its nodes one epoch on one host.
  if (options_.supervised && life == 1) {
    for (const NodeId node : nodes_) memory_.control(node).clock.set(timebase.steady_lead(), 0);
  }
  control.started_at = timebase.now();
  control.started = life;
  return timebase;
}

}  // namespace ranpool::daemon
