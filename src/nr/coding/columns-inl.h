// Where the decoder keeps its beliefs, and how it rotates them. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_COLUMNS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_COLUMNS_INL_H
#undef RANPOOL_NR_CODING_COLUMNS_INL_H
#else
#define RANPOOL_NR_CODING_COLUMNS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <utility>

#include "nr/coding/graph.h"
#include "nr/coding/lanes-inl.h"

// A row works on its columns rotated by its edges' shifts, and leaves them that way, so a rotation is paid
// once, on reading. Both layouts here have one interface: `enter` a column for a row, and then `read` and
// `write` each of its vectors, from the last to the first. Lanes past Z hold garbage.

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// For any Z. A column's first vector is repeated after its end, so a rotated vector is one unaligned load.
/// A row reads one copy of a column and writes the other.
class LoadedColumns {
 public:
  struct Tap {
    const std::int8_t* from;
    std::int8_t* to;
    int wrap;  ///< the first position that is read from the column's start
  };

  LoadedColumns(int z, int columns, std::int8_t* memory) : z_(z), last_((z - 1) / kLanes * kLanes) {
    const int stride = last_ + 2 * kLanes;
    for (int i = 0; i < columns; ++i)
      states_[i] = {memory + 2 * i * stride, memory + (2 * i + 1) * stride, 0};
  }

  /// Where the last vector starts.
  int last() const { return last_; }

  Tap enter(Edge edge) {
    State& state = states_[edge.column];
    const Tap tap = peek(edge);
    std::swap(state.current, state.spare);
    state.rotation = edge.shift;
    return tap;
  }
  /// For reading only.
  Tap peek(Edge edge) const {
    const State& state = states_[edge.column];
    const int turn = edge.shift - state.rotation + (edge.shift < state.rotation ? z_ : 0);
    return {state.current + turn, state.spare, z_ - turn};
  }

  /// The accessors, by value so that they stay in registers.
  struct Access {
    int z;
    Soft read(const Tap& tap, int at) const {
      return hn::LoadU(kSoft, tap.from + (at < tap.wrap ? at : at - z));
    }
    template <bool kFirst>
    void write(const Tap& tap, int at, Soft value) const {
      hn::Store(value, kSoft, tap.to + at);
      if constexpr (kFirst) hn::StoreU(value, kSoft, tap.to + z);
    }
  };
  Access access() const { return {z_}; }

 private:
  struct State {
    std::int8_t* current;
    std::int8_t* spare;
    int rotation;
  };

  int z_;
  int last_;
  std::array<State, kMaxSharedColumns> states_;
};

#if HWY_TARGET == HWY_AVX3_DL
/// For a Z of up to one or two vectors, where a row is too short to hide the wait of an unaligned load for
/// the stores that it straddles. Here each load matches one store, and a byte permutation rotates.
template <int kVectors>
class PermutedColumns {
 public:
  struct Tap {
    const std::int8_t* from;
    std::int8_t* to;
    const std::uint8_t* lanes;
  };

  PermutedColumns(int z, int columns, std::int8_t* memory)
      : unturned_(kModulo[z].data() + z), memory_(memory) {
    for (int i = 0; i < columns; ++i) offsets_[i] = 2 * kBytes * i;
  }

  static constexpr int last() { return kBytes - kLanes; }

  Tap enter(Edge edge) {
    const Tap tap = peek(edge);
    if constexpr (kVectors > 1) offsets_[edge.column] ^= kBytes;
    rotations_[edge.column] = edge.shift;
    return tap;
  }
  Tap peek(Edge edge) const {
    const std::uint8_t* lanes = unturned_ + edge.shift - rotations_[edge.column];
    if constexpr (kVectors == 1)
      return {memory_ + edge.column * kBytes, memory_ + edge.column * kBytes, lanes};
    const std::size_t offset = offsets_[edge.column];
    return {memory_ + offset, memory_ + (offset ^ kBytes), lanes};
  }

  struct Access {
    Soft read(const Tap& tap, int at) const {
      return pick<kVectors>(tap.from, hn::LoadU(kUnsigned, tap.lanes + at));
    }
    template <bool kFirst>
    void write(const Tap& tap, int at, Soft value) const {
      hn::Store(value, kSoft, tap.to + at);
    }
  };
  static Access access() { return {}; }

 private:
  static constexpr int kBytes = kVectors * kLanes;
  /// i mod Z, for each Z.
  static constexpr auto kModulo = [] {
    std::array<std::array<std::uint8_t, 3 * kBytes>, kBytes + 1> table{};
    for (int z = 2; z <= kBytes; ++z) {
      for (int i = 0; i < 3 * kBytes; ++i) table[z][i] = i % z;
    }
    return table;
  }();

  const std::uint8_t* unturned_;
  std::int8_t* memory_;
  std::array<std::uint32_t, kMaxSharedColumns> offsets_;
  std::array<std::uint32_t, kMaxSharedColumns> rotations_{};
};
#endif

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
