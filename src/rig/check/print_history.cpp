#include "rig/check/print_history.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/error.h"
#include "history/stream.h"
#include "rig/check/event_lines.h"
#include "rig/check/event_range.h"
#include "rig/check/mistyped_lives.h"
#include "rig/check/moves.h"
#include "rig/check/parallel.h"
#include "rig/check/run_facts.h"
#include "rig/check/slot_encoder.h"
#include "rig/check/user_number.h"

namespace ranpool::rig {
namespace {

/// Some of a node's records that can be printed without the others.
struct Piece {
  const history::Stream* stream = nullptr;
  Life life = 0;  ///< at its start
  std::vector<std::uint8_t> records;
  std::vector<Resumption> resumptions = {};
};

bool same_submission(const protocol::Settings& settings, const history::Submit& last,
                     const history::Submit& next) {
  return continues(last, next) && carrier_of(settings, last) == carrier_of(settings, next);
}

template <typename Event>
bool wanted(const protocol::Settings& settings, const HistoryFilter& filter, const Event& event) {
  constexpr bool kUplink = requires { event.user; }
  &&!requires { event.payload_seed; };
  constexpr bool kPromised = requires { event.digest; }
  || requires { event.payload_seed; }
  || kIsOneOf<Event, history::Ending, history::Gap, history::Rewind>;
  if (!kPromised && !std::is_same_v<Event, history::Forgot> && !filter.all_kinds) return false;
  if constexpr (kUplink || kPromised) {
    if (filter.carrier && carrier_of(settings, event) != *filter.carrier) return false;
  } else if (filter.carrier) {
    return false;
  }
  if (!filter.user) return true;
  if constexpr (requires { event.seq; }) return user_number(settings, event.user, event.seq) == *filter.user;
  if constexpr (kUplink) return event.user == *filter.user % settings.users();
  return false;
}

void add_undone(const protocol::Settings& settings, const HistoryFilter& filter, const history::Noted& found,
                const Resumption& resumption, EventLines& lines) {
  CarrierId carrier = found.site * settings.carriers_per_site;
  for (const std::size_t calls : resumption.undone) {
    const bool has_user = !filter.user || settings.carrier_of(*filter.user % settings.users()) == carrier;
    if (calls > 0 && has_user && filter.carrier.value_or(carrier) == carrier)
      lines.add_undo(carrier, calls, found.t);
    ++carrier;
  }
}

std::string text_of(const protocol::Settings& settings, const HistoryFilter& filter, const Piece& piece) {
  std::string text;
  text.reserve(8 * piece.records.size());
  EventLines lines(settings, piece.stream->node(), piece.life, text);
  SlotEncoder encoder(settings.phy);
  std::vector<history::Submit> submission;
  const auto finish_submission = [&] {
    if (submission.empty()) return;
    const CarrierId carrier = carrier_of(settings, submission.front());
    lines.add_submission(carrier, submission.front().slot, encoder.digest(carrier, submission));
    submission.clear();
  };
  auto resumption = piece.resumptions.begin();
  piece.stream->visit_run(piece.records, [&]<typename Event>(const Event& event, Bytes) {
    if (!in_range(settings, event)) reject_event(piece.stream->node());
    if constexpr (std::is_same_v<Event, history::Start>) lines.set_life(event.life);
    if constexpr (std::is_same_v<Event, history::Noted>) {
      finish_submission();
      if (event.is_found) add_undone(settings, filter, event, *resumption++, lines);
    }
    if (!wanted(settings, filter, event)) return;
    if constexpr (std::is_same_v<Event, history::Submit>) {
      if (!submission.empty() && !same_submission(settings, submission.back(), event)) finish_submission();
      submission.push_back(event);
    } else if constexpr (std::is_same_v<Event, history::StoredAttempt>) {
      lines.add(event, filter.all_kinds);
    } else if constexpr (!kIsOneOf<Event, history::Report, history::Asked, history::Served>) {
      finish_submission();
      lines.add(event);
    }
  });
  finish_submission();
  return text;
}

/// Cuts a stream into pieces, never inside a submission.
void cut(const protocol::Settings& settings, const history::Stream& stream, const Moves& moves,
         const auto& take) {
  constexpr std::size_t kPieceBytes = 256 << 10;
  Piece piece{&stream, 0, {}};
  Life life = 0;
  history::Submit last_submit;
  MistypedLives mistyped(settings, stream);
  Resumptions resumptions(settings, stream, mistyped);
  stream.for_each([&]<typename Event>(const Event& event, Bytes record) {
    if (mistyped.passes_over(event)) return;
    bool may_cut = true;
    if constexpr (std::is_same_v<Event, history::Submit>) {
      may_cut = !same_submission(settings, std::exchange(last_submit, event), event);
    }
    if (may_cut && piece.records.size() >= kPieceBytes) take(std::exchange(piece, {&stream, life, {}}));
    if constexpr (std::is_same_v<Event, history::Start>) life = event.life;
    if (const auto resumption = resumptions.follow(event)) {
      piece.resumptions.push_back(*resumption);
      if constexpr (std::is_same_v<Event, history::Noted>) {
        if (const Resumption* across = moves.resumption_at(stream, event)) piece.resumptions.back() = *across;
      }
    }
    piece.records.insert(piece.records.end(), record.begin(), record.end());
  });
  take(std::move(piece));
}

bool any_user_ended(std::span<const history::Stream> streams) {
  bool found = false;
  for (const history::Stream& stream : streams) {
    if (found || stream.node().kind() != NodeKind::kUpper) continue;
    stream.for_each(
        [&]<typename Event>(const Event&, Bytes) { found |= std::is_same_v<Event, history::Ending>; });
  }
  return found;
}

void check_filter(const protocol::Settings& settings, const HistoryFilter& filter,
                  std::span<const history::Stream> streams) {
  const std::int64_t carriers = settings.carriers();
  if (filter.carrier.value_or(0) >= carriers) {
    throw InputError(fmt::format("--carrier: this run's carriers are 0 to {}", carriers - 1));
  }
  const auto users = static_cast<std::uint64_t>(settings.users());
  if (filter.user.value_or(0) >= users && !any_user_ended(streams))
    throw InputError(fmt::format("--user: this run's users are 0 to {}", users - 1));
  if (filter.node && std::ranges::find(streams, *filter.node, &history::Stream::node) == streams.end()) {
    throw InputError("--node: this run has no history of " + filter.node->name());
  }
}

}  // namespace

void print_history(const std::filesystem::path& run_dir, const HistoryFilter& filter,
                   const std::function<void(std::string_view)>& write) {
  protocol::Settings settings = read_scenario(run_dir).settings;
  // A simulation that was interrupted has none.
  settings.phy.modelled =
      std::filesystem::exists(run_dir / "run.json") && read_run_facts(run_dir).phy_modelled;
  const std::vector<history::Stream> streams = history::open_streams(run_dir, history::Trimmed::kAllowed);
  check_filter(settings, filter, streams);

  const std::size_t threads = thread_count(0);
  std::deque<std::future<std::string>> texts;
  const auto write_until = [&](std::size_t left) {
    for (; texts.size() > left; texts.pop_front()) write(texts.front().get());
  };
  const Moves moves(settings, streams);
  for (const history::Stream& stream : streams) {
    if (filter.node && stream.node() != *filter.node) continue;
    cut(settings, stream, moves, [&](Piece piece) {
      texts.push_back(
          std::async(std::launch::async, text_of, std::cref(settings), std::cref(filter), std::move(piece)));
      write_until(threads);
    });
  }
  write_until(0);
}

}  // namespace ranpool::rig
