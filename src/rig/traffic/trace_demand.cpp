#include "rig/traffic/trace_demand.h"

namespace ranpool::rig {

TraceDemand::State::State(const Scenario& scenario, SurvivingLayout& layout) {
  if (!scenario.traffic.trace_rows) return;
  rows_read = layout.take<std::uint64_t>();
  queues = layout.take<Queue>(scenario.settings.carriers_per_site);
  rows = layout.take<TraceRow>(scenario.settings.carriers_per_site * kMostRowsWaiting);
}

TraceDemand::TraceDemand(const Scenario& scenario, int site, const Channel& channel, const State& state,
                         UndoLog& log)
    : settings_(scenario.settings),
      first_user_(site * settings_.users_per_site()),
      channel_(channel),
      state_(state),
      log_(log),
      cursor_(scenario.traffic.trace_rows->rows(site, state.rows_read.front())) {
  for (int index = 0; index < settings_.carriers_per_site; ++index)
    adaptations_.emplace_back(scenario, settings_.carrier_of(first_user_) + index, Direction::kUplink);
}

void TraceDemand::advance(Slot slot) {
  for (const TraceRow* row = cursor_.peek(); row != nullptr && row->slot <= slot; row = cursor_.peek()) {
    Queue& queue = log_.edit(state_.queues[row->carrier]);
    if (queue.prbs <
            kMostSlotsWaiting * settings_.prbs_of(settings_.carrier_of(first_user_) + row->carrier) &&
        queue.tail - queue.head < kMostRowsWaiting) {
      // Beyond the tail, so there is nothing to undo.
      TraceRow& waiting = row_at(row->carrier, queue.tail++) = *row;
      waiting.prbs = static_cast<std::uint16_t>(widened(row->prbs, row->mcs));
      queue.prbs += waiting.prbs;
    }
    ++log_.edit(state_.rows_read.front());
    log_.commit();
    cursor_.pop();
  }
}

void TraceDemand::skip_to(Slot slot) {
  for (; cursor_.peek() != nullptr && cursor_.peek()->slot < slot; cursor_.pop()) ++state_.rows_read.front();
}

void TraceDemand::serve(int carrier, Grid& grid) {
  Queue& queue = state_.queues[carrier];
  const UserId first_user = first_user_ + carrier * settings_.users_per_carrier;
  for (std::uint64_t at = queue.head; at < queue.tail && grid.free_prbs() > 0; ++at) {
    TraceRow& row = row_at(carrier, at);
    const UserId user = first_user + row.user;
    if (row.prbs == 0 || !grid.accepts(user)) continue;
    if (row.prbs > grid.free_prbs()) {
      grid.pass_over(user);
      continue;
    }
    // A row may have been saved, or have waited, since its carrier had more.
    const int layers = std::min(row.layers(), settings_.carrier(settings_.carrier_of(user)).ul_layers);
    // A recorded MCS was chosen for the channel of its day, so that channel was at least good enough for it.
    const double snr_db =
        std::max(channel_.mean_snr_db(user), adaptations_[carrier].snr_needed_db(row.mcs, row.prbs, layers));
    grid.place({user, row.prbs, row.mcs, snr_db, row.slot, layers});
    log_.edit(queue).prbs -= row.prbs;
    log_.edit(row).prbs = 0;
    while (queue.head < queue.tail && row_at(carrier, queue.head).prbs == 0) ++queue.head;
    log_.commit();
  }
}

}  // namespace ranpool::rig
