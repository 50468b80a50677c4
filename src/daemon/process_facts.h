#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "live/senders.h"
#include "ops/key_report.h"

namespace ranpool {

void to_json(nlohmann::json& json, const NodeId& id);
/// Throws InputError.
void from_json(const nlohmann::json& json, NodeId& id);

}  // namespace ranpool

namespace ranpool::daemon {

inline constexpr const char* kFactsFolder = "facts";

/// A node began to use a file of keys. It has nothing secret.
struct KeysTaken {
  NodeId node;
  Nanos t = 0;
  std::int64_t version = 0;
  std::map<int, int> revoked;  ///< as in the file
};

/// For any threads.
class KeyLog {
 public:
  /// Keeps those that are news.
  void note(const std::vector<ops::KeyReport>& reports, Nanos now);
  std::vector<KeysTaken> all() const;

 private:
  mutable std::mutex mutex_;
  std::vector<KeysTaken> taken_;
  std::map<NodeId, KeysTaken> last_;
};

/// What one life of a process that was started by hand knows of the run. Times are on its own clock.
struct ProcessFacts {  // NOLINT(bugprone-exception-escape): the JSON library allocates in its destructor
  live::WallNanos epoch = 0;
  double time_scale = 1;
  std::vector<NodeId> nodes;
  Life life = 0;
  bool without_state = false;  ///< it found no state of an earlier life
  Nanos started = 0;
  Nanos stop_asked = kNever;
  Nanos written = 0;
  bool running = false;          ///< its nodes had not stopped yet
  std::vector<Nanos> last_acts;  ///< of `nodes`, which their histories are to reach
  double cpu_s = 0;
  std::map<std::string, std::int64_t> counters;  ///< summed over its nodes, in this life; no gauges
  std::vector<live::Senders::Heard> heard;
  live::Senders::Correction correction;
  std::vector<KeysTaken> keys;
  /// Over all lives.
  std::uint64_t blocks_created = 0;
  std::uint64_t blocks_acked = 0;
  std::uint64_t blocks_delivered = 0;
  nlohmann::json fronthaul;  ///< the switch emulator's
};

/// Replaces FOLDER/facts/NODE.LIFE.json, so that a reader or a power cut finds the old file or the new.
void write_process_facts(const std::filesystem::path& folder, const ProcessFacts& facts);
/// Reads one such file. Throws InputError.
ProcessFacts read_facts_file(const std::filesystem::path& file);

/// So that a process that restarts again and again does not fill its disk. `node` is its first.
void forget_old_facts(const std::filesystem::path& folder, NodeId node);

}  // namespace ranpool::daemon
