#pragma once

#include <atomic>
#include <span>

#include "base/bytes.h"
#include "protocol/settings.h"

namespace ranpool::ru {

/// What a radio unit leaves to its next life: its users' origins, its roll, and the pages of the third copy.
/// It outlives a crash at whatever instruction, but not its host's. It states its own number of pages, so it
/// opens under other carriers and antennas too.
class KeptMemory {
 public:
  static constexpr std::size_t kPageBytes = 1024;
  /// Apart from the pages, so that freeing them does not fetch them.
  struct Link {
    /// What the page starts with. Releases before 0.7.0 wrote a shorter label.
    enum class Start : std::uint32_t { kNothing, kOldLabel, kLabel };
    std::uint32_t next;
    std::atomic<Start> start;  ///< set last and cleared first
  };

  static std::size_t bytes(const protocol::Settings& settings);
  /// The same in releases before 0.7.0, which kept only pages. Their memory opens once it has grown.
  static std::size_t released_bytes(const protocol::Settings& settings);
  /// Whether memory that starts with these 64 bytes opens, if it is kept whole and has at least `bytes`.
  static bool describes_itself(const protocol::Settings& settings, Bytes memory);
  /// As zeroing it.
  static void forget(MutableBytes memory);
  /// Whether a ledger has given the MAC the users that this memory belongs with.
  static bool has_users(Bytes memory) {
    return reinterpret_cast<const Header*>(memory.data())->has_users != 0;
  }

  /// `memory` is 64-byte aligned, and zeroed or as an earlier life left it.
  KeptMemory(const protocol::Settings& settings, MutableBytes memory);

  bool has_users() const { return header_.has_users != 0; }
  void set_has_users() { header_.has_users = 1; }
  void forget_users() { header_.has_users = 0; }

  /// The run in which the place's present user attached, given its generation. Places count from the site's.
  RunId origin(std::size_t place, Generation present) const;
  /// Before the MAC goes on to the `next` generation.
  void set_origin(std::size_t place, Generation present, Generation next, RunId run);

  /// Empty unless the last run served and was not sealed.
  Bytes roll() const;
  /// As FormerLives::rolled, of the first 400 servers.
  std::span<const Life> rolled_lives() const;
  void save_roll(Bytes members, std::span<const Life> lives = {});
  void forget_roll() { header_.roll = 0; }
  /// Takes Host::memory_id. A copy loses its roll: if it served before the ledger knew of it, the original
  /// could come back and vouch for a time in which it had not been the site.
  ///
  /// `age` is Host::memory_age. Memory that is behind it was put back, and loses its users, whose later
  /// numbers it does not know. It keeps their samples. If the host has lost the age, it loses only its roll.
  void settle_in(std::uint64_t home, std::atomic<std::uint64_t>* age = nullptr);
  /// Before anything that older memory would not know of.
  void grow_older() {
    const std::uint32_t age = header_.age.load(std::memory_order_relaxed) + 1;
    header_.age.store(age, std::memory_order_relaxed);
    if (age_ != nullptr) age_->store(kHasAge | age, std::memory_order_release);
  }
  /// Once it has no roll, so that the host need not keep the age.
  void forget_age() {
    if (age_ != nullptr) *age_ = 0;
  }
  /// As protocol::Unserved, the latest first. The host's word names the latest too, until it serves, so
  /// memory that was put back from before then has none.
  std::array<RunId, 3> unserved() const;
  void note_unserved(RunId run);
  void forget_unserved() {
    if (age_ != nullptr) *age_ &= kAgeBits;
  }
  /// As in protocol::Warrant. It serves only with a roll, and is odd in memory that may not be the latest
  /// to have had it.
  std::uint32_t warrant() const { return header_.warrant; }
  void set_warrant(std::uint32_t number) { header_.warrant = number; }

  std::span<Link> links() const { return links_; }
  std::uint8_t* page(std::uint32_t index) const { return pages_ + index * kPageBytes; }
  /// The pages beyond these are room for what is already planned.
  std::size_t stated_pages() const { return stated_pages_; }
  /// No page from here on has been used.
  std::uint32_t pages_touched() const { return header_.pages_touched.load(std::memory_order_relaxed); }
  std::uint32_t touch_page();

 private:
  struct alignas(64) Header {
    std::atomic<std::uint32_t> has_users;
    std::atomic<std::uint32_t> pages_touched;
    std::array<RunId, 3> unserved;  ///< releases before 0.7.0 wrote other things here, and left the rest zero
    std::atomic<std::uint64_t> signature;
    std::atomic<std::uint32_t> pages;  ///< 0 in their layout, in which rolls and origins follow the pages
    std::atomic<std::uint32_t> roll;   ///< which of the two, from 1
    std::atomic<std::uint64_t> home;
    std::atomic<std::uint32_t> warrant;  ///< 0.7.0 left it zero, as it did the ledger's
    std::atomic<std::uint32_t> age;
  };
  static_assert(sizeof(Header) == 64);
  struct SavedRoll {
    std::uint32_t length;
    std::uint32_t life_count;  ///< 0.7.0 left it zero
    std::array<std::uint8_t, 448> members;
    std::array<Life, 400> lives;
  };
  static_assert(sizeof(SavedRoll) == 2056 &&
                sizeof(SavedRoll::members) * 8 >= protocol::Settings::kMaxServers);
  struct Origin {
    std::atomic<RunId> before;
    std::atomic<RunId> run;  ///< from this generation on
    std::atomic<Generation> generation;
  };

  static std::size_t page_count(const protocol::Settings& settings);
  /// Of the rolls and the origins.
  static std::size_t book_bytes(const protocol::Settings& settings);
  void find_parts(const protocol::Settings& settings, MutableBytes memory);

  // The host's word has the age, a bit which says so, and the top bits of a run that has not served.
  static constexpr std::uint64_t kHasAge = std::uint64_t{1} << 32;
  static constexpr std::uint64_t kAgeBits = 2 * kHasAge - 1;
  static std::uint64_t tag_of(RunId run);

  Header& header_;
  std::atomic<std::uint64_t>* age_ = nullptr;
  SavedRoll* rolls_ = nullptr;
  Origin* origins_ = nullptr;
  std::span<Link> links_;
  std::uint8_t* pages_ = nullptr;
  std::size_t stated_pages_ = 0;
};

}  // namespace ranpool::ru
