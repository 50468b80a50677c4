#include "membership/known_folders.h"

#include "base/shortage.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {
constexpr int kFormat = 1;
}  // namespace

KnownFolders::KnownFolders(const protocol::Settings& settings, std::shared_ptr<MapStore> saved)
    : epoch_(settings.epoch), saved_(std::move(saved)) {
  try {
    const std::optional<std::string> text = saved_ ? saved_->read({}).text : std::nullopt;
    if (!text) return;
    const Json document = parse_document(*text, kFormat, settings);
    for (const auto& [name, id] : document.at("present").items()) {
      if (const auto node = NodeId::parse(name)) present_[*node] = id_of(id);
    }
    for (const auto& [name, ids] : document.at("retired").items()) {
      if (const auto node = NodeId::parse(name))
        std::ranges::transform(ids, std::back_inserter(retired_[*node]), id_of);
    }
  } catch (const std::exception& error) {
    rethrow_if_shortage(error);
    // The store and the other nodes have it too.
    is_saved_ = false;
  }
}

bool KnownFolders::has(NodeId node, node::FolderId folder) const {
  return (present_.contains(node) && present_.at(node) == folder) ||
         (retired_.contains(node) && std::ranges::count(retired_.at(node), folder) > 0);
}

void KnownFolders::restore(PoolMap& map) const {
  for (const auto& [node, folders] : retired_) {
    if (node.index() < map.count(node.kind())) map.retire_earlier(node, folders);
  }
}

void KnownFolders::restore(PoolMap& map, TurnBook& book) const {
  restore(map);
  for (const auto& [node, known] : present_) {
    if (node.index() >= map.count(node.kind()) || map.is_retired(node, known)) continue;
    node::FolderId& entered = book.folders.try_emplace(node, known).first->second;
    if (map.is_retired(node, entered)) entered = known;
    // All that came before the known one are retired, so this one came after it, and found the place empty.
    if (entered != known) map.retire(node, known);
  }
}

void KnownFolders::learn(const PoolMap& map, const TurnBook& book) {
  if (present_ != book.folders || retired_ != map.retired()) {
    present_ = book.folders;
    retired_ = map.retired();
    is_saved_ = false;
  }
  save();
}

void KnownFolders::save() {
  try {
    is_saved_ = is_saved_ || !saved_ || saved_->replace(saved_->read({}), json(), {});
  } catch (const std::runtime_error&) {
    // A full disk must not keep a node from its turns.
    is_saved_ = false;
  }
}

std::string KnownFolders::json() const {
  Json document{
      {"format", kFormat}, {"epoch_ns", epoch_}, {"present", Json::object()}, {"retired", Json::object()}};
  for (const auto& [node, id] : present_) document["present"][node.name()] = text_of_id(id);
  for (const auto& [node, ids] : retired_) {
    for (const node::FolderId id : ids) document["retired"][node.name()].push_back(text_of_id(id));
  }
  return document.dump() + '\n';
}

}  // namespace ranpool::membership
