// Layered decoding of one code block. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_LAYERS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_LAYERS_INL_H
#undef RANPOOL_NR_CODING_LAYERS_INL_H
#else
#define RANPOOL_NR_CODING_LAYERS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstring>

#include "nr/coding/checks-inl.h"
#include "nr/coding/columns-inl.h"
#include "nr/coding/workspace.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// The most that the channel alone may say of a shared bit, so that its checks can overrule it.
inline constexpr int kMaxReceived = 63;

template <class Columns>
class Layers {
 public:
  /// Takes the first beliefs from `workspace.received`.
  Layers(const Code& code, Decoder::Workspace& workspace)
      : code_(code),
        graph_(lifted_graph(code)),
        workspace_(workspace),
        columns_(code.z, message_columns(code.graph) + kCoreRows, workspace.beliefs.data()),
        last_lanes_(~std::uint64_t{0} >> (64 - (code.z - columns_.last()))) {
    const int first_parity = message_columns(code.graph);
    for (int column = 0; column < first_parity; ++column) {
      load(column, column * code.z, code.message_bits - column * code.z);
    }
    for (int row = 0; row < kCoreRows; ++row)
      load(first_parity + row, CircularBuffer(code).parity(row), code.z);
  }

  /// Runs each of `rows` once. Returns how many checks failed as their row found them.
  int iterate(std::span<const std::uint8_t> rows, bool first) {
    replies_ = workspace_.replies.data();
    first_ = first;
    int failed = 0;
    for (const int row : rows) failed += run(row);
    return failed;
  }

  /// Writes the message columns in their natural order to `workspace.soft_message`.
  void gather_message() const {
    const auto access = columns_.access();
    const int z = code_.z;
    const int last = columns_.last();
    const int bits = code_.message_bits;
    std::int8_t* to = workspace_.soft_message.data();
    for (std::uint16_t column = 0; column * z < bits; ++column, to += z) {
      const auto tap = columns_.peek({column, 0});
      for (int at = 0; at <= last; at += kLanes) hn::StoreU(access.read(tap, at), kSoft, to + at);
    }
  }

 private:
  static constexpr int kMaxDegree = 19;
  alignas(kVectorRoom) static constexpr std::array<std::int8_t, kMaxDegree * kLanes> kNoReplies{};

  /// The lanes from `known` on are filler bits, which are certainly 0.
  HWY_INLINE void load(int column, int position, int known) {
    const auto access = columns_.access();
    const auto tap = columns_.enter({static_cast<std::uint16_t>(column), 0});
    const std::int8_t* from = workspace_.received.data() + position;
    const auto belief = [&](int at) HWY_ATTR {
      const Soft value =
          hn::Clamp(hn::LoadU(kSoft, from + at), hn::Set(kSoft, -kMaxReceived), hn::Set(kSoft, kMaxReceived));
      if (known >= at + kLanes) return value;
      return hn::IfThenElse(hn::FirstN(kSoft, std::max(0, known - at)), value, hn::Set(kSoft, 127));
    };
    for (int at = columns_.last(); at > 0; at -= kLanes) access.template write<false>(tap, at, belief(at));
    access.template write<true>(tap, 0, belief(0));
  }

  HWY_INLINE int run(int row) {
    const std::span<const Edge> edges = graph_.row(row);
    if (row < kCoreRows) {
      if (edges.size() == kMaxDegree) return run<kMaxDegree, false>(edges.data(), row);
      return edges.size() == 8 ? run<8, false>(edges.data(), row) : run<10, false>(edges.data(), row);
    }
    switch (edges.size()) {
      case 2:
        return run<2, true>(edges.data(), row);
      case 3:
        return run<3, true>(edges.data(), row);
      case 4:
        return run<4, true>(edges.data(), row);
      case 5:
        return run<5, true>(edges.data(), row);
      case 6:
        return run<6, true>(edges.data(), row);
      case 7:
        return run<7, true>(edges.data(), row);
      case 8:
        return run<8, true>(edges.data(), row);
      default:
        return run<9, true>(edges.data(), row);
    }
  }

  /// An extension row's own parity bits are in no other row, so what they tell it is always what was
  /// received, and they need no reply.
  template <int kEdges, bool kExtension>
  HWY_NOINLINE HWY_FLATTEN int run(const Edge* edges, int row) {
    std::array<typename Columns::Tap, kEdges> taps;
    HWY_UNROLL(19)
    for (int i = 0; i < kEdges; ++i) taps[i] = columns_.enter(edges[i]);
    const auto access = columns_.access();
    const std::int8_t* own = workspace_.received.data() + CircularBuffer(code_).parity(row);
    std::int8_t* replies = replies_;
    const bool first = first_;
    std::uint64_t lanes = last_lanes_;
    int failed = 0;

    const auto step = [&]<bool kFirst>(int at) HWY_ATTR {
      const std::int8_t* earlier = first ? kNoReplies.data() : replies;
      std::array<Soft, kEdges + (kExtension ? 1 : 0)> told;
      HWY_UNROLL(19)
      for (int i = 0; i < kEdges; ++i) {
        told[i] = hn::SaturatedSub(access.read(taps[i], at), hn::Load(kSoft, earlier + i * kLanes));
      }
      if constexpr (kExtension) told.back() = hn::LoadU(kSoft, own + at);
      const Replies<told.size()> checks(told);
      failed += std::popcount(sign_bits(checks.parity()) & lanes);
      lanes = ~std::uint64_t{0};
      HWY_UNROLL(19)
      for (int i = 0; i < kEdges; ++i) {
        const Soft reply = checks.to(told[i]);
        hn::Store(reply, kSoft, replies + i * kLanes);
        access.template write<kFirst>(taps[i], at, hn::SaturatedAdd(told[i], reply));
      }
      replies += kEdges * kLanes;
    };
    for (int at = columns_.last(); at > 0; at -= kLanes) step.template operator()<false>(at);
    step.template operator()<true>(0);
    replies_ = replies;
    return failed;
  }

  Code code_;
  const Graph& graph_;
  Decoder::Workspace& workspace_;
  Columns columns_;
  std::uint64_t last_lanes_;  ///< those of the last vector that are below Z
  std::int8_t* replies_ = nullptr;
  bool first_ = true;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
