#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// Keeps each run's result in a file as it ends. A search is the same each time, so one that was stopped goes
/// through these at once, and on from where it was.
class Logbook {
 public:
  /// Keeps nothing.
  Logbook() = default;
  /// `subject` stands for all that decides a run's result but for its name. A file about another is replaced.
  Logbook(const std::filesystem::path& file, std::uint64_t subject);

  std::size_t found() const { return found_.size(); }
  /// Any threads may call it at once.
  Trial recall_or(const std::string& name, const std::function<Trial()>& play);

 private:
  std::map<std::string, Trial> found_;
  std::mutex mutex_;
  std::ofstream out_;
};

/// Of the scenario, the rows of its trace, and this program.
std::uint64_t subject_of(const Scenario& scenario);

}  // namespace ranpool::rig::sizing
