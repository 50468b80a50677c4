#include "server/custody_desk.h"

#include "protocol/readers.h"
#include "protocol/subject.h"

namespace ranpool::server {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

bool CustodyDesk::take_inquiry(const node::Datagram& datagram) {
  const NodeId upper = datagram.envelope.from;
  if (upper.kind() != NodeKind::kUpper || first_type_of(datagram) != AskFreed::kType ||
      !context_.is_of_this_pool(datagram.envelope))
    return false;
  if (context_.key_scope.covers(context_, datagram) &&
      !read_messages(
          datagram.messages, [&](const AskFreed& asked) { return census_.on_inquiry(upper, asked); },
          [](std::uint8_t type, Bytes /*payload*/) { return type == Hello::kType; }))
    context_.count(node::Counter::bad_messages);
  flush();
  return true;
}

bool CustodyDesk::from_site(NodeId site, std::uint8_t type, Bytes payload) {
  return type == RollAnswer::kType && drain_.on_roll_answers(site, payload);
}

bool CustodyDesk::from_server(NodeId server, std::uint8_t type, Bytes payload) {
  return read_message(
      type, payload, [&](const Receipt& receipt) { store_.on_receipt(server, receipt.block); },
      [&](const GuardedReceipt& receipt) { store_.on_receipt(server, receipt.block, receipt.least); },
      [&](const Question& asked) { drain_.on_question(server, asked); },
      [&](const Answer& answer) { drain_.on_answer(server, answer); });
}

bool CustodyDesk::from_upper(const node::Envelope& envelope, std::uint8_t type, Bytes payload) {
  const NodeId upper = envelope.from;
  if (type == Confirm::kType) return store_.on_confirms(envelope.boot, payload);
  if (type == RollAnswer::kType) return drain_.on_roll_answers(upper, payload);
  return read_message(
      type, payload, [&](const Hello& hello) { relayer_.on_hello(upper, hello); },
      [&](const Tenure& tenure) { return store_.on_tenure(upper, tenure); },
      [&](const Pulse& pulse) { relayer_.on_pulse(upper, pulse); },
      [&](const Receipt& receipt) { relayer_.on_receipt(upper, store_.find(receipt.block)); },
      [&](const Lacking& lacking) {
        if (HeldBlock* block = store_.find(lacking.block)) relayer_.on_lacking(*block);
      },
      [&](const LeaseGrant& grant) { return census_.on_lease_grant(upper, grant); },
      [&](const LeaseRenewal& renewal) { return census_.on_lease_renewal(upper, renewal); },
      [&](const Census& census) { return census_.on_census(upper, census); });
}

}  // namespace ranpool::server
