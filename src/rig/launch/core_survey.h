#pragma once

#include <atomic>
#include <thread>
#include <vector>

namespace ranpool::rig {

/// How long a cache line takes from one CPU to another, in nanoseconds, by their places in a list.
using Distances = std::vector<std::vector<std::int64_t>>;

/// Places 0 to n - 1, starting with `groups` runs of `size` that are each as close together as can be found.
/// The others follow in their order.
std::vector<int> close_groups(const Distances& distances, int groups, int size);

/// The group as large as `own`, out of those and `others`, that is closest together and then keeps most of
/// `own`.
std::vector<int> closer_group(const Distances& distances, const std::vector<int>& own,
                              const std::vector<int>& others);

/// Finds which CPUs share a cache by passing a cache line between each two, since a virtual machine is not
/// told. It then keeps them all busy at the lowest priority until `release`, because the host moves
/// virtual CPUs that go idle.
class CoreSurvey {
 public:
  explicit CoreSurvey(std::vector<int> cpus);
  ~CoreSurvey() { release(); }

  /// Lets the CPUs go. Unlike the destructor it does not wait, which can take long once they are in use.
  void release() { ended_ = true; }

  /// Two hardware threads of one core count as far apart, since they would share its arithmetic too.
  const Distances& distances() const { return distances_; }

 private:
  void take_part(int place);
  void wait_for_ball(std::int64_t value) const;

  std::vector<int> cpus_;
  std::vector<std::pair<int, int>> pairs_;
  Distances distances_;
  alignas(128) std::atomic<std::int64_t> ball_ = 0;
  alignas(128) std::atomic<std::size_t> pairs_done_ = 0;
  std::atomic<std::size_t> threads_done_ = 0;
  std::atomic<bool> given_up_ = false;
  std::atomic<bool> ended_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace ranpool::rig
