#pragma once

#include <bit>
#include <utility>

#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "node/counters.h"
#include "rig/scenario/scenario.h"
#include "rig/traffic/demand.h"
#include "rig/traffic/upload.h"
#include "ru/mac.h"

namespace ranpool::rig {

using daemon::SurvivingLayout;
using daemon::UndoLog;

/// The HARQ processes of one site's devices: every block from its sequence number to its ACK, or until it is
/// given up. Only the blocks and the users' windows survive a crash; the lists that find them quickly are
/// rebuilt.
class Harq {
 public:
  /// For other processes to read. While a life is changing them, they err towards "not drained".
  struct Totals {
    std::atomic<std::uint64_t> created;  ///< less those that their users gave up
    std::atomic<std::uint64_t> acked;
    std::atomic<std::uint64_t> leaving;  ///< users whose ends the site waits for
    std::atomic<std::uint64_t> waiting;  ///< 1 until the site serves, and while any of its blocks is not safe
  };
  struct alignas(64) Block {
    enum class Stage : std::uint8_t { kFree, kWaiting, kOnAir };
    Seq seq;
    Slot born;  ///< the slot of its first offer
    Slot slot;  ///< of its latest attempt
    Nanos created;
    std::uint64_t digest;  ///< 0 until its bytes have been made once
    UserId user;
    float mean_snr_db;
    std::uint16_t prbs;
    std::uint8_t mcs : 5;
    std::uint8_t is_crc_only : 1;  ///< its carrier had `block_check: crc` when it began
    std::uint8_t more_layers : 2;  ///< beyond the first, so that a block which 0.6.0 left has one
    std::uint8_t transmission;
    std::uint8_t waited;
    std::uint8_t failures;
    Stage stage;
    std::uint8_t held_back;  ///< as in its latest history::Attempt; padding before 0.7.0

    int layers() const { return 1 + more_layers; }
  };
  struct Window {
    enum class Stage : std::uint8_t { kAttached, kLeft, kDismissed };
    Seq mark;
    Seq next;
    /// Bit n is block `mark + n`. One below `next` that has neither its bit nor a Block is given up.
    std::uint64_t acked;
    std::uint64_t acked_before;  ///< blocks of the place's earlier users, less this one's passed gaps
    Stage stage;
  };
  struct State {
    /// `its_room` is for that many blocks, or 0 for as many as the scenario needs.
    State(const Scenario& scenario, SurvivingLayout& layout, std::uint32_t its_room = 0);
    /// As a life has left it in this memory, which then keeps it under other carriers too.
    static std::uint32_t room_in(Bytes surviving);

    std::span<Totals> totals;
    std::span<std::uint32_t> blocks_used;  ///< no block from here on has ever been used
    std::span<std::uint32_t> room;         ///< padding before 0.7.0
    std::span<Window> windows;
    std::span<Block> blocks;
  };

  /// The arguments outlive it.
  Harq(const Scenario& scenario, int site, const State& state, UndoLog& log, node::Counters& counters);

  Seq mark(UserId user) const { return state_.windows[user - first_user_].mark; }
  Seq next_seq(UserId user) const { return state_.windows[user - first_user_].next; }
  bool is_acked(UserId user, Seq seq) const {
    const Window& window = state_.windows[user - first_user_];
    return seq - window.mark < window.next - window.mark && (window.acked >> (seq - window.mark) & 1) != 0;
  }
  const Upload& upload() const { return upload_; }
  bool has_room() const { return !free_.empty() || state_.blocks_used.front() < state_.blocks.size(); }
  /// Whether the user has a free process and room in its window.
  bool may_start(UserId user) const;
  /// Puts a new block on the air, with two edits that the caller commits.
  const Block& start(const NewBlock& block, Slot slot, bool held_back = false);

  /// The carrier's blocks that wait to go again, oldest first. Whoever calls `resend` takes the block out.
  std::vector<Block*>& waiting(int carrier) { return waiting_[carrier]; }
  void resend(Block& block, Slot slot, bool held_back = false);

  /// Null if the user has no open attempt in that slot.
  Block* on_air(UserId user, Slot slot);
  /// Valid until the calling thread's next call for any site.
  Bytes bytes(Block& block) const;
  /// Records the attempt, and frees the block or has it wait.
  void end_attempt(Block& block, const ru::Outcome& outcome);
  /// For a waiting block that can never go again. Whoever calls it takes the block out.
  void give_up(Block& block, Slot slot, Nanos now);
  /// Ends as missed the attempts that an earlier life left open, if their deadlines have come.
  void expire_orphans(Nanos now);

  /// As in ru::Mac.
  std::span<const UserId> departures() const { return departures_; }
  std::span<const UserId> giving_up() const { return giving_up_; }
  Seq given_up_until(UserId user) const {
    return mark(user) + std::countr_one(processes_[user - first_user_].given_up);
  }
  bool has_given_up(UserId user, Seq seq) const {
    return seq - mark(user) < protocol::Settings::kWindow &&
           (processes_[user - first_user_].given_up >> (seq - mark(user)) & 1) != 0;
  }
  Seq on_safe(UserId user, Seq safe);
  /// The user starts no more blocks in this life. Returns whether that is news.
  bool close(UserId user) { return !std::exchange(processes_[user - first_user_].closed, true); }
  /// The user goes and gives up its open blocks, unless one is on the air, an ACK waits for one or a gap is
  /// not safe yet. Returns whether it has gone.
  bool try_to_leave(UserId user, Window::Stage how, Nanos now);
  /// As ru::Mac::on_vacancy. Returns whether it changed anything.
  bool vacate(UserId user, Seq first);

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  /// The head of a list of the user's blocks, which goes on through `next_of_user_`.
  struct Processes {
    std::uint64_t given_up = 0;  ///< as Window::acked
    std::uint32_t first = kNone;
    std::int16_t count = 0;
    bool closed = false;
  };

  void end_attempt(Block& block, const ru::Outcome& outcome, bool gives_up);
  void link(std::uint32_t index);
  void unlink(const Block& block);
  void wait(Block& block);
  void drop_blocks(UserId user);
  void find_given_up(UserId user);
  void set_given_up(UserId user, std::uint64_t blocks);
  /// The mark passes the acknowledged blocks that it stands at. The caller has begun an edit of the window.
  void pass_acked(UserId user);

  const protocol::Settings& settings_;
  std::uint64_t payload_seed_;
  Upload upload_;
  int most_processes_;
  int most_failures_;
  UserId first_user_;
  State state_;
  UndoLog& log_;
  node::Counters& counters_;
  std::vector<Processes> processes_;
  std::vector<std::uint32_t> next_of_user_;
  std::vector<std::uint32_t> free_;
  std::vector<std::vector<Block*>> waiting_;
  std::vector<UserId> giving_up_;
  std::vector<UserId> departures_;
  std::vector<Block*> orphans_;  ///< latest first
};

}  // namespace ranpool::rig
