#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace ranpool::rig {

/// A process that cannot outlive this object, nor the thread that started it, even if that is killed and the
/// child is stopped. It has a process group of its own, so that Ctrl-C reaches the parent alone.
class Child {
 public:
  struct Command {
    std::vector<std::string> arguments;  ///< the first is the program's path
    std::vector<int> descriptors;        ///< become the child's 3, 4 and so on
    std::vector<int> cpus;
  };
  struct End {
    std::string how;  ///< "exited with status 2"
    std::optional<int> exit_status;
    double cpu_s = 0;
  };

  explicit Child(const Command& command);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  /// How it ended, once only. Without `wait`, nothing if it has not.
  std::optional<End> reap(bool wait);

 private:
  pid_t pid_ = 0;
};

}  // namespace ranpool::rig
