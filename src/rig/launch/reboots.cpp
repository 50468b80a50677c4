#include "rig/launch/reboots.h"

#include "daemon/spool_folder.h"
#include "rig/assembly/assembly.h"

namespace ranpool::rig {

namespace fs = std::filesystem;

Reboots::~Reboots() {
  std::error_code ignored;
  for (const auto& [key, state] : kept_) fs::remove_all(state.spool, ignored);
}

fs::path Reboots::spool_of(NodeId node) const {
  return daemon::spool_folder({.folder = run_dir_, .node = node});
}

void Reboots::keep_state_for(const Event& event) {
  if (event.node) kept_[{&event, event.node}] = keep(event.node);
  // Any may turn out to be the busiest.
  for (int index = 0; !event.node && index < scenario_->settings.servers; ++index)
    kept_[{&event, NodeId::server(index)}] = keep(NodeId::server(index));
}

// A spool's files only grow, so a link and a length are a copy that takes no time.
Reboots::State Reboots::keep(NodeId node) {
  State state{memory_->ring(node).life() - memory_->control(node).lives_forgotten};
  if (!fs::is_directory(spool_of(node))) return state;
  state.spool = spool_of(node).string() + ".old-" + std::to_string(kept_.size());
  fs::create_directory(state.spool);
  for (const fs::path& file : fs::directory_iterator(spool_of(node))) {
    std::error_code just_removed;
    fs::create_hard_link(file, state.spool / file.filename(), just_removed);
    if (!just_removed) state.lengths[file.filename()] = fs::file_size(state.spool / file.filename());
  }
  return state;
}

void Reboots::begin(const Event& event, NodeId node) {
  const auto old = kept_.find({&event, node});
  if (node.kind() != NodeKind::kSwitch) due_[node] = old == kept_.end() ? State{} : old->second;
}

void Reboots::finish(NodeId node) {
  const auto due = due_.extract(node);
  if (!due) return;
  const State& state = due.mapped();
  memory_->control(node).lives_forgotten = memory_->ring(node).life() - state.life;
  memory_->control(node).clock.forget();
  after_reboot(*scenario_, node, memory_->surviving(node));
  if (state.spool.empty()) return;
  fs::remove_all(spool_of(node));
  fs::create_directory(spool_of(node));
  // Copied, since another event's links may be to the same files.
  for (const auto& [name, length] : state.lengths) {
    fs::copy_file(state.spool / name, spool_of(node) / name);
    fs::resize_file(spool_of(node) / name, length);
  }
}

}  // namespace ranpool::rig
