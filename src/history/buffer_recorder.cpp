#include "history/buffer_recorder.h"

#include "history/file.h"

namespace ranpool::history {
namespace {
constexpr std::size_t kFlushBytes = 60'000;
}

BufferRecorder::BufferRecorder(NodeId node) : header_{.node = node} {}

BufferRecorder::BufferRecorder(NodeId node, std::filesystem::path run_dir)
    : header_{.node = node}, run_dir_(std::move(run_dir)), writer_(std::in_place, run_dir_, node) {
  flush();
}

void BufferRecorder::begin_life(Life life) {
  std::array<std::uint8_t, kMaxRecordBytes> record;
  put(encode(Start{life, header_.life, header_.last_act}, record));
  header_.life = life;
  header_.last_act = kLongAgo;
}

Stream BufferRecorder::finish() {
  if (run_dir_.empty()) return {header_, buffer_};
  flush();
  return Stream({Piece(folder_of(run_dir_) / header_.node.name())});
}

void BufferRecorder::append(Bytes record) {
  put(record);
  ++count_;
}

void BufferRecorder::put(Bytes record) {
  buffer_.insert(buffer_.end(), record.begin(), record.end());
  header_.length += record.size();
  if (buffer_.size() >= kFlushBytes && !run_dir_.empty()) flush();
}

void BufferRecorder::flush() {
  writer_->header.life = header_.life;
  writer_->header.last_act = header_.last_act;
  writer_->append(buffer_);
  buffer_.clear();
}

}  // namespace ranpool::history
