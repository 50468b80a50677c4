#include "upper/horizon.h"

namespace ranpool::upper {
namespace {

constexpr std::size_t kPassesBetweenVouches = 128;
constexpr Slot kSurveySlots = 16;
// A site may be away for good. Surveys that fail grow this rare, until a server starts.
constexpr Slot kLongestSurveyGap = 4096;
// For a report's trip, and for an ACK that counts on a copy that was made just before.
constexpr Nanos kMargin = millis(5);

}  // namespace

Horizon::Horizon(protocol::Context& context, int site, ServerLinks& servers, ServerSigns& signs)
    : context_(context),
      site_(site),
      servers_(servers),
      signs_(signs),
      vouched_(context.settings.servers),
      intact_(context.settings.servers),
      round_(std::uint64_t{context.boot} << 32) {}

void Horizon::advance(Nanos time) {
  time_ = std::max(time_, time - kMargin);
  slots_standing_ = survey_gap_ = next_survey_ = 0;
  answered_.clear();
  held_.clear();
}

void Horizon::tick() {
  const NodeId server = NodeId::server(static_cast<int>(++ticks_ % vouched_.size()));
  signs_.on_map(server, context_.host.duty(server).is_removed(), context_.now);
  vouch(server);
  if (++slots_standing_ % kSurveySlots == 0) survey();
}

// One that has been told is told again only now and then, in case that was lost.
void Horizon::vouch(NodeId server) {
  if (!signs_.has_run_since(server, time_)) return;
  const Life life = signs_.life(server);
  const bool repeats = (ticks_ / vouched_.size() + site_) % kPassesBetweenVouches == 0;
  if (std::exchange(vouched_[server.index()], life) != life || repeats)
    servers_.to(server, site_).add(protocol::Vouch{static_cast<std::uint16_t>(site_), life});
}

bool Horizon::is_behind() const {
  for (int index = 0; index < context_.settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    if (context_.host.duty(server).is_removed()
            ? !signs_.was_gone_by(server, time_)
            : signs_.life(server) != 0 && !signs_.has_run_since(server, time_))
      return true;
  }
  return false;
}

void Horizon::survey() {
  const auto is_copied = [](const auto& block) { return block.second.two_domains; };
  if (!answered_.empty() && !weigh(answered_).two_domains && std::ranges::all_of(held_, is_copied))
    advance(surveyed_);
  held_.clear();
  answered_.clear();
  if (std::exchange(starts_, signs_.starts()) != starts_) survey_gap_ = next_survey_ = 0;
  if (slots_standing_ < next_survey_ || !is_behind()) return;
  survey_gap_ = std::clamp(2 * survey_gap_, kSurveySlots, kLongestSurveyGap);
  next_survey_ = slots_standing_ + survey_gap_;
  answered_.resize(vouched_.size());
  surveyed_ = context_.now;
  ++round_;
  for (int server = 0; server < std::ssize(answered_); ++server)
    servers_.to(NodeId::server(server), site_)
        .add(protocol::Survey{static_cast<std::uint16_t>(site_), round_});
}

bool Horizon::on_inventory(NodeId server, const protocol::Inventory& inventory, Bytes blocks) {
  if (inventory.asked.round != round_ || answered_.empty() || answered_[server.index()]) return true;
  note_intact(server, inventory.intact);
  const bool good = protocol::for_each_entry<protocol::BlockId>(blocks, [&](const protocol::BlockId& id) {
    Copies& copies = held_.try_emplace({id.user, id.seq}, Copies{server}).first->second;
    copies.two_domains |= context_.settings.apart(copies.holder, server);
  });
  answered_[server.index()] = good;
  return good;
}

Horizon::Harm Horizon::weigh(const std::vector<bool>& answered) const {
  Harm harm;
  NodeId harmed;
  for (int index = 0; index < context_.settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    const bool removed = context_.host.duty(server).is_removed();
    if (answered[index] ? intact_[index] || signs_.has_run_since(server, time_)
                        : removed && signs_.was_gone_by(server, time_))
      continue;
    // Removal is an operator's word that it will not come back.
    harm.unaccounted |= !answered[index] && !removed;
    harm.two_domains |= harmed && context_.settings.apart(harmed, server);
    if (!harmed) harmed = server;
  }
  return harm;
}

}  // namespace ranpool::upper
