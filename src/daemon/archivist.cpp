#include "daemon/archivist.h"

#include <fmt/core.h>

namespace ranpool::daemon {
namespace {

constexpr live::WallNanos kInterval = live::kWallSecond / 50;
constexpr std::chrono::minutes kQuiet(1);
// A site of four carriers that is refused everything records 10 MB/s, so this is 6 s of 36 of them.
// Beyond it, the nodes wait.
constexpr std::size_t kMostTakenBytes = std::size_t{2} << 30;

}  // namespace

Archivist::Archivist(const NodeMemory& memory, const std::vector<NodeId>& nodes,
                     const std::filesystem::path& run_dir, std::optional<Limits> limits)
    : run_dir_(run_dir), limits_(std::move(limits)) {
  const auto options =
      limits_ ? history::Archive::Options{limits_->bytes, true, limits_->age} : history::Archive::Options{};
  nodes_.reserve(nodes.size());
  for (const NodeId node : nodes)
    nodes_.push_back({{memory.ring(node), run_dir, node, options}, &memory.counters(node)});
  thread_ = std::async(std::launch::async, [this] {
    // It may share a core with the thread that plays faults on time.
    live::yield_to_others(5);
    const history::Syncer::Use use(syncer_);
    for (; !stop_; live::sleep_for(kInterval)) move_all();
  });
  if (limits_) return;
  for (const NodeId node : nodes) memory.ring(node).set_lossless(true);
  taker_ = std::async(std::launch::async, [this] {
    for (; !stop_; live::sleep_for(kInterval)) {
      if (taken_bytes_ < kMostTakenBytes) take_all();
    }
  });
}

void Archivist::finish() {
  stop_ = true;
  patience_.note_stop();
  thread_.get();
  const history::Syncer::Use use(syncer_);
  if (taker_.valid()) {
    taker_.get();
    take_all();
  }
  move_all();
}

void Archivist::take_all() {
  for (Kept& node : nodes_) {
    history::RingDrain::Taken taken = node.drain.take();
    taken_bytes_ += taken.records.size() + sizeof taken;
    const std::scoped_lock lock(mutex_);
    taken_.emplace_back(&node, std::move(taken));
  }
}

void Archivist::write_taken() {
  decltype(taken_) taken;
  {
    const std::scoped_lock lock(mutex_);
    taken.swap(taken_);
  }
  for (; !taken.empty(); taken.pop_front()) {
    const auto& [node, oldest] = taken.front();
    node->drain.write(oldest);
    taken_bytes_ -= oldest.records.size() + sizeof oldest;
  }
}

void Archivist::move_all() {
  if (!limits_) return write_taken();
  for (Kept& node : nodes_) {
    move_within(*limits_, node);
    node.counters->set(node::Counter::history_bytes, static_cast<std::int64_t>(node.drain.archive().bytes()));
  }
}

void Archivist::move_within(const Limits& limits, Kept& node) {
  history::Archive& archive = node.drain.archive();
  if (limits.bytes == 0) {
    // What is left of earlier lives would seem to be the whole history.
    archive.drop_oldest();
    node.drain.discard();
    return;
  }
  try {
    const std::uint64_t wanted = limits.keep_free();
    while (std::filesystem::space(run_dir_).available < wanted) {
      if (archive.drop_oldest()) continue;
      return drop(limits, node,
                  fmt::format("its disk has less than the {} MB free that are kept for this host's spools "
                              "(spool.mb) and other files",
                              wanted >> 20));
    }
    node.drain.drain();
  } catch (const std::system_error& error) {
    drop(limits, node, error.what());
  }
}

void Archivist::drop(const Limits& limits, Kept& node, const std::string& why) {
  node.counters->add(node::Counter::history_dropped_bytes, static_cast<std::int64_t>(node.drain.discard()));
  const auto now = std::chrono::steady_clock::now();
  if (told_ && now < *told_ + kQuiet) return;
  told_ = now;
  limits.on_trouble("the history is not being kept: " + why);
}

}  // namespace ranpool::daemon
