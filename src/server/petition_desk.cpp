#include "server/petition_desk.h"

#include "fronthaul/ecpri.h"
#include "protocol/petition_messages.h"
#include "protocol/subject.h"

namespace ranpool::server {
namespace {
// So that no DU has the store read without pause. In wall time.
constexpr Nanos kBetweenWakes = millis(20);
}  // namespace

bool PetitionDesk::take(const node::Datagram& datagram) {
  using protocol::Petition;
  const NodeId from = datagram.envelope.from;
  if (!context_.settings.is_in_du(from) || protocol::first_type_of(datagram) != Petition::kType ||
      !context_.is_of_this_pool(datagram.envelope))
    return false;
  if (!context_.key_scope.covers(context_, datagram)) return true;
  const Nanos steady = context_.steady(context_.now);
  const auto pass_on = [&](const Petition& /*head*/, Bytes text) {
    if (text.size() > Petition::kMostBytes) return false;
    const bool wakes = steady >= wakes_from_;
    if (wakes) wakes_from_ = steady + static_cast<Nanos>(kBetweenWakes / context_.settings.time_scale);
    context_.host.known_map().petitions().hear(from.index(),
                                               {{text.begin(), text.end()}, context_.now, steady}, wakes);
    return true;
  };
  const bool is_good = fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    return type == Petition::kType && protocol::for_each_entry<Petition>(payload, pass_on);
  });
  if (!is_good) context_.count(node::Counter::bad_messages);
  return true;
}

}  // namespace ranpool::server
