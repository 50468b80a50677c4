#include "server/liveness/newcomer.h"

namespace ranpool::server {
namespace {

constexpr Slot kAskEvery = 4;
// A known server asks too, in case it still takes a replaced one's word and never hears the replacement.
constexpr Slot kKnownAsksEvery = slot_at(millis(100));

}  // namespace

Newcomer::Newcomer(protocol::Context& context, const Liveness& liveness)
    : context_(context),
      liveness_(liveness),
      outbox_(context, NodeId::upper(0)),
      is_known_(context.lineages == nullptr || context.lineages->is_known()),
      is_ready_(context.lineages == nullptr),
      uppers_(context.settings.uppers) {}

void Newcomer::ask(NodeId node) {
  outbox_.readdress(node);
  outbox_.add(protocol::Inquiry{context_.boot, !is_ready_});
  outbox_.flush();
}

bool Newcomer::has_two_other_domains() const {
  const protocol::Settings& settings = context_.settings;
  const node::Members members = context_.host.known_map().members();
  for (int index = 0; index < settings.servers; ++index) {
    const NodeId other = NodeId::server(index);
    if (!members.of(other).is_idle() && settings.apart(other, context_.self) &&
        settings.apart(other, first_witness_))
      return true;
  }
  return false;
}

void Newcomer::tick() {
  if (context_.lineages == nullptr) return;
  const Slot tick = ticks_++;
  if (is_ready_) {
    if (context_.shard == 0 && (tick + context_.self.index()) % kKnownAsksEvery == 0)
      ask(NodeId::upper(static_cast<int>(tick / kKnownAsksEvery % std::ssize(uppers_))));
    return;
  }
  witnessed_ticks_ += first_witness_ ? 1 : 0;
  if (tick % kAskEvery != 0) return;
  // With only one other domain, it waits until the server that it replaces must have noticed its own absence.
  const bool has_waited = is_known_
                              ? tick > slot_at(protocol::kCutOff)
                              : witnessed_ticks_ > slot_at(Liveness::kLongCutOff) && !has_two_other_domains();
  is_ready_ = std::ranges::count(uppers_, false) == 0 || has_second_witness_ || has_waited;
  is_known_ |= is_ready_;
  if (is_ready_) return context_.lineages->set_known();
  for (int index = 0; index < std::ssize(uppers_); ++index) {
    if (!uppers_[index]) ask(NodeId::upper(index));
  }
  for (const NodeId peer : liveness_.contacts()) {
    if (context_.settings.apart(peer, context_.self)) ask(peer);
  }
}

void Newcomer::on_inquiry(NodeId from, const protocol::Inquiry& inquiry) {
  if (!is_known_ && context_.is_server(from)) return;
  outbox_.readdress(from);
  context_.incarnations.answer(context_, inquiry, outbox_);
  outbox_.flush();
}

void Newcomer::on_recognition(NodeId from, const protocol::Recognition& recognition) {
  if (recognition.boot != context_.boot) return;
  if (from.kind() == NodeKind::kUpper) {
    uppers_[from.index()] = true;
  } else if (context_.settings.apart(from, context_.self)) {
    if (!first_witness_) first_witness_ = from;
    has_second_witness_ |= context_.settings.apart(from, first_witness_);
  }
}

}  // namespace ranpool::server
