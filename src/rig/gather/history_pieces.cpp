#include "rig/gather/history_pieces.h"

#include <algorithm>

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWriteBytes = std::size_t{1} << 20;

void shift(Nanos& time, Nanos offset) {
  if (time != kNever && time != kLongAgo) time -= offset;
}

template <typename Event>
void shift_times(Event& event, Nanos offset) {
  if constexpr (requires { event.t; }) shift(event.t, offset);
  if constexpr (std::is_same_v<Event, history::Late>) {
    shift(event.from, offset);
    shift(event.to, offset);
  } else if constexpr (std::is_same_v<Event, history::StoredAttempt>) {
    shift(event.samples_sent, offset);
    shift(event.created, offset);
    event.clock_offset += offset;
  }
}

}  // namespace

std::vector<RecordedLife> join_pieces(const history::Stream& stream,
                                      const std::function<Nanos(Life)>& offset_of, const fs::path& run_dir,
                                      ReportOrder* order) {
  history::PieceWriter file(run_dir, stream.node());
  history::FileHeader& header = file.header;
  std::vector<std::uint8_t> unwritten;
  const auto write = [&] {
    file.append(unwritten);
    unwritten.clear();
  };
  std::vector<RecordedLife> lives;
  Nanos offset = 0;
  // A node that came back with an old state tells of an earlier moment than its files do.
  const auto end_life = [&](Life life, Nanos last_act) {
    shift(last_act, offset);
    if (!lives.empty() && lives.back().life == life)
      lives.back().last_act = std::max(lives.back().last_act, last_act);
  };
  for (const history::Piece& piece : stream.pieces()) {
    const auto copy = [&]<typename Event>(const Event& recorded, Bytes) {
      Event event = recorded;
      if constexpr (std::is_same_v<Event, history::Start>) {
        end_life(event.previous_life, event.previous_last_act);
        const bool without_state = !lives.empty() && lives.back().life != event.previous_life;
        if (!lives.empty()) event = {event.life, lives.back().life, lives.back().last_act};
        lives.push_back({event.life, kLongAgo, without_state});
        offset = offset_of(event.life);
      }
      shift_times(event, offset);
      if (order != nullptr) order->amend(stream.node(), event);
      if constexpr (requires { event.t; }) {
        if (!lives.empty() && event.t != kLongAgo)
          lives.back().first_act = std::min(lives.back().first_act, event.t);
      }
      std::array<std::uint8_t, history::kMaxRecordBytes> buffer{};
      const Bytes record = history::encode(event, buffer);
      unwritten.insert(unwritten.end(), record.begin(), record.end());
      if (unwritten.size() >= kWriteBytes) write();
    };
    piece.read_runs([&](Bytes run) { stream.visit_run(run, copy); });
    end_life(piece.header().life, piece.header().last_act);
  }
  header.lost = stream.header().lost;
  if (!lives.empty()) {
    header.life = lives.back().life;
    header.last_act = lives.back().last_act;
  }
  write();
  return lives;
}

}  // namespace ranpool::rig
