#include "membership/turn_book.h"

#include "base/error.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

constexpr int kFormat = 1;

// Entries of nodes that the pool no longer has are kept, since it may grow again.
NodeId node_named(const std::string& name) {
  const std::optional<NodeId> node = NodeId::parse(name);
  if (!node) throw InputError("no node is called '" + name + "'");
  return *node;
}

}  // namespace

TurnBook::TurnBook(const protocol::Settings& settings, const std::string& json) {
  const Json document = parse_document(json, kFormat, settings);
  try {
    for (const auto& [name, turn] : document.at("turns").items()) {
      node::Turn& its = turns[node_named(name).index()];
      its = {number(turn, "number"), id_of(turn.at("value")), turn.value("adopted", false),
             turn.value("accepted", false)};
      if (!turn.contains("term")) continue;
      its.holder = {node_named(turn.at("upper")).index(), id_of(turn.at("boot")), number(turn, "term")};
      if (its.holder.upper >= settings.uppers)
        throw InputError(name + " is with an upper node that this pool does not have");
    }
    for (const auto& [name, id] : document.at("folders").items()) folders[node_named(name)] = id_of(id);
  } catch (const Json::exception& error) {
    throw InputError(error.what());
  }
}

std::string TurnBook::json(const protocol::Settings& settings) const {
  Json document{{"format", kFormat}, {"turns", Json::object()}, {"folders", Json::object()}};
  if (settings.epoch != 0) document["epoch_ns"] = settings.epoch;
  for (const auto& [site, turn] : turns) {
    Json& entry = document["turns"][NodeId::site(site).name()];
    entry = {{"number", turn.number}, {"value", text_of_id(turn.value)}};
    if (turn.is_adopted) entry["adopted"] = true;
    if (turn.is_accepted) entry["accepted"] = true;
    if (turn.holder.term == 0) continue;
    entry["upper"] = NodeId::upper(turn.holder.upper).name();
    entry["boot"] = text_of_id(turn.holder.boot);
    entry["term"] = turn.holder.term;
  }
  for (const auto& [node, id] : folders) document["folders"][node.name()] = text_of_id(id);
  return document.dump() + '\n';
}

}  // namespace ranpool::membership
