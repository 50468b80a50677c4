#include "membership/petition.h"

#include "membership/document.h"
#include "protocol/generation_limit.h"

namespace ranpool::membership {
namespace {

bool is_all_of(int site, const TurnBook& book) {
  return book.turns.size() == book.turns.count(site) &&
         book.folders.size() == book.folders.count(NodeId::site(site));
}

// Whatever it asks for, the site's next host must be able to go on, and only by the operator's word.
bool may_swap(int upper, const node::Turn& from, const node::Turn& to, Nanos now) {
  const auto keeps_or_ends = []<typename Word>(const Word& was, const Word& is) {
    return is == was || is == Word{};
  };
  node::Turn shown = from;
  shown.waiting = to.waiting;
  if (from.number == 0 && to == shown) return true;
  return to.holder == node::Holder{} && to.refused.size() == to.refused.count(upper) &&
         keeps_or_ends(from.adoption, to.adoption) && keeps_or_ends(from.accepted, to.accepted) &&
         keeps_or_ends(from.admitted, to.admitted) && to.number >= std::max(from.number, 1U) &&
         to.value != 0 && protocol::is_count_released(to.number, now) &&
         protocol::is_count_released(to.warrant, now);
}

}  // namespace

std::optional<Petition> Petition::read(const protocol::Settings& settings, int upper,
                                       const node::Petitions::Heard& heard) try {
  const Json document = Json::parse(heard.text);
  Petition petition{{settings, document.at("from").dump()}, {settings, document.at("to").dump()}};
  petition.drained_in = number(document, "drained_in");
  for (const Json& name : document.at("drained")) {
    const std::optional<NodeId> node = NodeId::parse(name.get<std::string>());
    if (node != NodeId::site(upper) && node != NodeId::upper(upper)) return std::nullopt;
    petition.drained.insert(node.value_or(NodeId()));
  }
  if (!is_all_of(upper, petition.to)) return std::nullopt;
  if (petition.to.turns.contains(upper) &&
      !may_swap(upper, petition.from.turn_of(upper), petition.to.turn_of(upper), heard.now))
    return std::nullopt;
  return petition;
} catch (const std::exception&) {
  return std::nullopt;
}

std::string Petition::text(const protocol::Settings& settings) const {
  if (to == TurnBook() && drained.empty()) return "";
  Json names = Json::array();
  for (const NodeId node : drained) names.push_back(node.name());
  return Json{{"from", Json::parse(from.json(settings))},
              {"to", Json::parse(to.json(settings))},
              {"drained", names},
              {"drained_in", drained_in}}
      .dump();
}

}  // namespace ranpool::membership
