#include "upper/attendance.h"

#include "protocol/tenure_messages.h"

namespace ranpool::upper {
namespace {

constexpr Slot kAnswerLasts = slot_at(millis(10));
// The nodes of a pool do not start together.
constexpr Slot kToStart = slot_at(millis(500));

}  // namespace

Attendance::Attendance(protocol::Context& context, const Boots& boots, ServerLinks& servers)
    : context_(context), boots_(boots), servers_(servers) {
  grow();
}

void Attendance::grow() {
  answered_.resize(context_.settings.servers, slot_at(kLongAgo));
  absences_.resize(context_.settings.uppers, -kToStart);
}

bool Attendance::on_present(NodeId server, Bytes uppers) {
  if (uppers.size() != (absences_.size() + 7) / 8 && !context_.may_be_behind()) return false;
  answered_[server.index()] = boots_.now();
  for (std::size_t upper = 0; upper < absences_.size(); ++upper) {
    if (upper / 8 >= uppers.size() || (uppers[upper / 8] >> upper % 8 & 1) == 0) continue;
    if (!is_present(static_cast<int>(upper))) note_sharing(static_cast<int>(upper));
    absences_[upper] = 0;
  }
  return true;
}

// The first server in service breaks a tie, so that of two halves of a pool only one has most.
void Attendance::count_servers() {
  int lead = 0;
  int weight = 3;
  hears_any_ = false;
  for (int server = 0; server < std::ssize(answered_); ++server) {
    const bool answers = boots_.now() - answered_[server] <= kAnswerLasts;
    hears_any_ |= answers;
    if (!boots_.is_idle(server)) lead += (answers ? 1 : -1) * std::exchange(weight, 2);
  }
  fit_for_ = lead > 0 ? fit_for_ + 1 : 0;
}

void Attendance::tick(bool has_read_store) {
  count_servers();
  for (Slot& absence : absences_) {
    absence = fit_for_ > 0 ? absence + 1 : std::min<Slot>(absence, 0);
    // It may have taken sites since the store was last read.
    if (absence == kGoneAfter / 2) context_.host.turns().ask_to_read();
  }
  absences_[context_.self.index()] = 0;
  for (int server = 0; server < std::ssize(answered_); ++server) {
    if ((boots_.now() + server) % slot_at(protocol::Pulse::kPeriod) == 0 && !boots_.is_idle(server))
      servers_.to_shard(NodeId::server(server), 0).add(protocol::Pulse{has_read_store && fit_for_ > 0});
  }
}

}  // namespace ranpool::upper
