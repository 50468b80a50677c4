#pragma once

#include <filesystem>
#include <vector>

#include "history/stream.h"
#include "history/stream_recorder.h"

namespace ranpool::history {

/// A simulated node's history, for all of its lives. Unlike the live recorder, it may block and allocate.
class BufferRecorder final : public StreamRecorder {
 public:
  /// Keeps everything in memory.
  explicit BufferRecorder(NodeId node);
  /// Writes to RUN_DIR/history/NODE. It keeps no file open, so there can be thousands.
  BufferRecorder(NodeId node, std::filesystem::path run_dir);

  /// Before each life's first event.
  void begin_life(Life life);
  void set_last_act(Nanos time) override { header_.last_act = time; }
  std::uint64_t count() const override { return count_; }

  /// Completes the file, if there is one: call it at the end of the run. The stream of a history in memory is
  /// valid until the next event.
  Stream finish();

 private:
  void append(Bytes record) override;
  void put(Bytes record);
  void flush();

  FileHeader header_;
  std::filesystem::path run_dir_;
  std::optional<PieceWriter> writer_;
  std::vector<std::uint8_t> buffer_;
  std::uint64_t count_ = 0;
};

}  // namespace ranpool::history
