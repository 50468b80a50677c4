#include "upper/views.h"

#include "protocol/recovery_messages.h"

namespace ranpool::upper {
namespace {

// A store that was restored may have lost its dates, so a change that has none is dated here.
void keep_dates(node::Members& next, const node::Members& last, bool may_be_a_backup) {
  // To be called back and drained again takes three versions, and moves no date.
  const bool may_have_served = may_be_a_backup && next.version >= last.version + 3;
  for (const auto& [node, was] : last.terms) {
    node::Members::Term& term = next.terms[node];
    if (term.since <= was.since) term.since = term.is_out == was.is_out ? was.since : next.version;
  }
  for (auto& [node, term] : next.terms) {
    // A server that is called back was in no view meanwhile.
    if (node.kind() == NodeKind::kServer && last.of(node).is_drained && !term.is_idle())
      term.since = next.version;
    term.drained_since = term.is_idle() ? last.of(node).drained_since : 0;
    // To be called back and then removed takes two versions.
    term.is_empty = term.is_idle() && last.of(node).is_empty && !(term.is_drained && may_have_served) &&
                    (term.since == last.of(node).since || next.version == last.version + 1);
    term.is_empty |= node.kind() == NodeKind::kServer && term.is_drained;
    if (term.is_drained && term.drained_since == 0) term.drained_since = next.version;
  }
  std::erase_if(next.terms, [](const auto& entry) { return entry.second == node::Members::Term{}; });
}

}  // namespace

Views::Views(protocol::Context& context, Application& application)
    : incarnations_(context.incarnations),
      known_(context.host.known_map()),
      application_(application),
      noted_(context.settings.servers),
      members_(read_map_record(application.synced_map(), &orphanings_)),
      saving_(members_),
      exist_(!application.synced_map().empty()),
      are_the_first_(!exist_) {
  known_.require(members_.version);
  tick();
}

bool Views::is_away(int server, Nanos now) const { return now - noted_[server].heard > protocol::kCutOff; }

void Views::on_server(NodeId server, Boot boot, Nanos now) {
  Noted& noted = noted_[server.index()];
  const Nanos silence = now - std::exchange(noted.heard, now);
  if (std::exchange(noted.boot, boot) != boot) {
    noted.view = ++number_;
  } else if (silence > protocol::kCutOff) {
    noted.returned = ++number_;
  }
}

void Views::on_orphaning(int site, Nanos now, bool is_renewal) {
  Orphaning& its = orphanings_[site];
  its.time = std::max(its.time + 1, now);
  if (is_renewal) its.renewed = its.time;
  save_again();
}

bool Views::note_welcome(int site) {
  if (!std::exchange(orphanings_[site].was_welcomed, true)) {
    awaiting_welcome_.insert(site);
    save_again();
  }
  return !awaiting_welcome_.contains(site);
}

void Views::note_untold_gaps(int site, bool has_any) {
  if (std::exchange(orphanings_[site].has_untold_gaps, has_any) != has_any) save_again();
}

void Views::note_gone_back(int site, bool has_gone_back) {
  // The first record must be the map's.
  if (!exist_) return;
  orphanings_[site].has_gone_back = has_gone_back;
  save_again();
}

void Views::on_emptied(NodeId site) {
  const node::Members::Term term = members_.of(site);
  if (!term.is_idle() || term.is_empty || saving_.of(site) != term) return;
  members_.terms[site].is_empty = saving_.terms[site].is_empty = true;
  save_again();
}

// A store that was emptied or restored has a node out from before it was last added, and one that was
// written from an edited folder has it as a spare. Nobody has said that it is dead.
void Views::keep_members(node::Members& next) const {
  for (auto& [node, term] : next.terms) {
    const node::Members::Term was = saving_.of(node);
    // A spare that cannot have been added is still a spare after `remove --force`.
    if (term.is_out && was.is_out && was.since == 0 && term.since <= saving_.version + 1 &&
        incarnations_.life_of(node) == 0)
      term = was;
    if (!term.is_out || was.is_out || term.since > was.since) continue;
    // The record also lacks the spares of a pool that has grown since.
    if (saving_.terms.contains(node) || incarnations_.has_run(node)) term = was;
  }
}

void Views::save_again() {
  std::vector<std::uint8_t> record = map_record(saving_, orphanings_);
  application_.save_map(record);
  if (awaits_map_ || !awaiting_welcome_.empty()) record_ = std::move(record);
}

void Views::tick() {
  const std::uint64_t read = known_.last_read();
  const std::uint64_t first_hand = known_.last_first_hand_read();
  if (const std::uint64_t changes = known_.changes(); std::exchange(changes_, changes) != changes) {
    node::Members known = known_.members();
    store_is_behind_ = known.version < saving_.version;
    keep_members(known);
    keep_dates(known, saving_, first_hand_read_ == 0);
    if (!store_is_behind_ && (!exist_ || known != saving_)) {
      saving_ = std::move(known);
      awaits_map_ = true;
      save_again();
    }
  }
  if (!record_.empty() && std::ranges::equal(application_.synced_map(), record_)) {
    record_.clear();
    awaiting_welcome_.clear();
  }
  if (awaits_map_ && record_.empty()) {
    awaits_map_ = false;
    members_ = saving_;
    exist_ = true;
    ++number_;
  }
  if (!awaits_map_ && !store_is_behind_) std::tie(read_, first_hand_read_) = std::pair(read, first_hand);
}

}  // namespace ranpool::upper
