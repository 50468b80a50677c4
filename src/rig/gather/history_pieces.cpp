#include "rig/gather/history_pieces.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "history/file.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using history::File;
using history::FileHeader;

constexpr std::size_t kWriteBytes = std::size_t{1} << 20;

// A power cut just after a start can leave a file without even a header.
bool is_empty_piece(const fs::path& file) { return fs::file_size(file) <= sizeof(FileHeader); }

Life first_life(const fs::path& file) {
  std::array<std::uint8_t, history::kMaxRecordBytes> bytes{};
  File(file, File::Mode::kRead).read(sizeof(FileHeader), bytes);
  Life life = 0;
  if (const Bytes record = history::first_record(bytes); !record.empty()) {
    history::decode(record, [&]<typename Event>(const Event& event) {
      if constexpr (std::is_same_v<Event, history::Start>) life = event.life;
    });
  }
  if (life == 0) throw InputError(file.string() + ": does not begin with the start of a life");
  return life;
}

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

Life set_history_aside(const fs::path& folder, NodeId node) {
  const fs::path file = history::folder_of(folder) / node.name();
  if (!fs::exists(file) || is_empty_piece(file)) return 0;
  // Not through a Stream: a file that a power cut tore must not keep its node from starting.
  std::array<std::uint8_t, sizeof(FileHeader)> header{};
  File(file, File::Mode::kRead).read(0, header);
  const Life life = std::bit_cast<FileHeader>(header).life;
  fs::rename(file, fmt::format("{}.{}", file.string(), life));
  return life;
}

std::map<NodeId, std::vector<history::Stream>> find_pieces(std::span<const fs::path> folders) {
  std::map<std::pair<NodeId, Life>, history::Stream> longest;
  for (const fs::path& folder : folders) {
    if (!fs::is_directory(history::folder_of(folder))) continue;
    for (const fs::path& file : fs::directory_iterator(history::folder_of(folder))) {
      if (!NodeId::parse(file.stem().string()) || is_empty_piece(file)) continue;
      const history::Stream piece(file);
      history::Stream& best = longest.try_emplace({piece.node(), first_life(file)}, piece).first->second;
      const auto extent = [](const history::Stream& one) {
        return std::pair(one.header().length, one.header().last_act);
      };
      if (extent(piece) > extent(best)) best = piece;
    }
  }
  std::map<NodeId, std::vector<history::Stream>> pieces;
  for (const auto& [key, piece] : longest) pieces[key.first].push_back(piece);
  return pieces;
}

std::vector<RecordedLife> join_pieces(std::span<const history::Stream> pieces,
                                      const std::function<Nanos(Life)>& offset_of, const fs::path& run_dir) {
  FileHeader header{.node = pieces.front().node()};
  const File file = File::of_node(run_dir, header.node, File::Mode::kReplace);
  std::vector<std::uint8_t> unwritten;
  const auto write = [&] {
    file.write(sizeof header + header.length, unwritten);
    header.length += unwritten.size();
    unwritten.clear();
  };
  std::vector<RecordedLife> lives;
  Nanos offset = 0;
  const auto end_life = [&](Nanos last_act) {
    shift(last_act, offset);
    if (!lives.empty()) lives.back().last_act = last_act;
  };
  for (const history::Stream& piece : pieces) {
    piece.for_each([&]<typename Event>(const Event& recorded, Bytes) {
      Event event = recorded;
      if constexpr (std::is_same_v<Event, history::Start>) {
        if (event.previous_life != 0) end_life(event.previous_last_act);
        if (!lives.empty()) event = {event.life, lives.back().life, lives.back().last_act};
        lives.push_back({event.life});
        offset = offset_of(event.life);
      }
      shift_times(event, offset);
      std::array<std::uint8_t, history::kMaxRecordBytes> buffer{};
      const Bytes record = history::encode(event, buffer);
      unwritten.insert(unwritten.end(), record.begin(), record.end());
      if (unwritten.size() >= kWriteBytes) write();
    });
    end_life(piece.header().last_act);
    header.lost += piece.header().lost;
  }
  write();
  if (!lives.empty()) {
    header.life = lives.back().life;
    header.last_act = lives.back().last_act;
  }
  file.write(0, std::bit_cast<std::array<std::uint8_t, sizeof header>>(header));
  return lives;
}

}  // namespace ranpool::rig
