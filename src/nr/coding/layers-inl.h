// Layered decoding of one code block. Compiled once for each vector target.
#if defined(RANPOOL_NR_CODING_LAYERS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_CODING_LAYERS_INL_H
#undef RANPOOL_NR_CODING_LAYERS_INL_H
#else
#define RANPOOL_NR_CODING_LAYERS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>

#include "nr/coding/checks-inl.h"
#include "nr/coding/rotation-inl.h"
#include "nr/coding/workspace.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

/// The most that the channel alone may say of a shared bit, so that its checks can overrule it.
inline constexpr int kMaxReceived = 63;

template <class Rotation>
class Layers {
 public:
  /// For the rows whose bits are set in `rows`. Takes the first beliefs from `workspace.received`.
  Layers(const Code& code, std::uint64_t rows, Decoder::Workspace& workspace)
      : code_(code),
        workspace_(workspace),
        routes_(workspace.routes.find(code, rows, stride())),
        last_lanes_(~std::uint64_t{0} >> (64 - code.z + last_vector() * kLanes)) {
    load_beliefs();
  }

  /// Runs each row once. Returns how many checks of the last three, which are core rows, failed as their row
  /// found them.
  int iterate() {
    if (iterations_ < 2)
      rotation_.follow(routes_, iterations_ == 0 ? routes_.first_turn : routes_.turn, code_.z, workspace_);
    int failed = 0;
    const Routes::Row* counted = routes_.rows().last(3).data();
    std::size_t edge = 0;
    std::int8_t* replies = workspace_.replies.data();
    const std::size_t edge_bytes = (last_vector() + 1) * kLanes;
    for (const Routes::Row& row : routes_.rows()) {
      const int row_failed = run(row, edge, replies);
      if (&row >= counted) failed += row_failed;
      edge += row.edges;
      replies += row.edges * edge_bytes;
    }
    ++iterations_;
    return failed;
  }

  /// Calls `use(position, beliefs)` for vectors that cover the message, in an order in which the garbage past
  /// a column's end comes before the beliefs that belong there.
  template <class Use>
  HWY_INLINE void read_message(Use use) const {
    const Layers self = *this;  // which no store can alias
    const int first_exit = routes_.first_exit;
    for (int vector = self.last_vector(); vector >= 0; --vector) {
      for (int exit = first_exit, at = 0; at < self.code_.message_bits; ++exit, at += self.code_.z) {
        use(at + vector * kLanes, self.rotation_.read(self.workspace_, exit, vector));
      }
    }
  }

 private:
  static constexpr int kMaxDegree = 19;
  alignas(kVectorRoom) static constexpr std::array<std::int8_t, kMaxDegree * kLanes> kNoReplies{};

  int last_vector() const { return Rotation::vectors(code_.z) - 1; }
  int stride() const { return (last_vector() + (Rotation::kRepeatsFirstVector ? 2 : 1)) * kLanes; }

  void load_beliefs() const {
    const Code code = code_;
    const int step = stride();
    const int first_parity = message_columns(code.graph);
    for (int at = last_vector() * kLanes; at >= 0; at -= kLanes) {
      const std::int8_t* received = &workspace_.received[at];
      std::int8_t* home = &workspace_.beliefs[at];
      const auto load = [&](int position) HWY_ATTR {
        return hn::Clamp(hn::LoadU(kSoft, received + position), hn::Set(kSoft, -kMaxReceived),
                         hn::Set(kSoft, kMaxReceived));
      };
      const auto put = [&](Soft beliefs) HWY_ATTR {
        hn::Store(beliefs, kSoft, home);
        if (Rotation::kRepeatsFirstVector && at == 0) hn::StoreU(beliefs, kSoft, home + code.z);
        home += step;
      };
      int position = 0;
      for (; position + code.z <= code.message_bits; position += code.z) put(load(position));
      // Filler bits follow the message, and are certainly 0.
      for (; position < first_parity * code.z; position += code.z) {
        const int known = std::clamp(code.message_bits - position - at, 0, kLanes);
        put(hn::IfThenElse(hn::FirstN(kSoft, known), load(position), hn::Set(kSoft, 127)));
      }
      for (int row = 0; row < kCoreRows; ++row) put(load(CircularBuffer(code).parity(row)));
    }
  }

  HWY_INLINE int run(Routes::Row row, std::size_t edge, std::int8_t* replies) const {
    if (row.index < kCoreRows) {
      if (row.edges == kMaxDegree) return run<kMaxDegree, false>(edge, replies, nullptr);
      return row.edges == 8 ? run<8, false>(edge, replies, nullptr) : run<10, false>(edge, replies, nullptr);
    }
    const std::int8_t* own = &workspace_.received[CircularBuffer(code_).parity(row.index)];
    switch (row.edges) {
      case 2:
        return run<2, true>(edge, replies, own);
      case 3:
        return run<3, true>(edge, replies, own);
      case 4:
        return run<4, true>(edge, replies, own);
      case 5:
        return run<5, true>(edge, replies, own);
      case 6:
        return run<6, true>(edge, replies, own);
      case 7:
        return run<7, true>(edge, replies, own);
      case 8:
        return run<8, true>(edge, replies, own);
      default:
        return run<9, true>(edge, replies, own);
    }
  }

  /// One row. Each vector of checks hears all its bits and then replies to each. The replies to one vector
  /// are interleaved with the hearing of the next, which keeps both the loads and the stores busy.
  ///
  /// An extension row's `own` parity bits are in no other row, so they always tell it what was received, and
  /// need no reply. Their errors are never mended, so only a core row counts its failed checks.
  template <int kEdges, bool kExtension>
  HWY_NOINLINE HWY_FLATTEN int run(std::size_t edge, std::int8_t* replies, const std::int8_t* own) const {
    Decoder::Workspace& workspace = workspace_;
    const Rotation rotation = rotation_;
    const std::uint16_t* to = &routes_.to[edge];
    const std::size_t z = code_.z;
    const std::int8_t* earlier = iterations_ == 0 ? kNoReplies.data() : replies;
    const std::size_t earlier_step = iterations_ == 0 ? 0 : kEdges * kLanes;
    std::size_t vector = last_vector();
    std::uint64_t lanes = last_lanes_;
    int failed = 0;
    Checks checks;
    Soft told[kEdges];

    const auto begin = [&]() HWY_ATTR {
      checks = Checks::open();
      if constexpr (kExtension) checks.hear(hn::LoadU(kSoft, own + vector * kLanes));
    };
    const auto hear = [&](int i) HWY_ATTR {
      told[i] =
          hn::SaturatedSub(rotation.read(workspace, edge + i, vector), hn::Load(kSoft, earlier + i * kLanes));
      checks.hear(told[i]);
      if constexpr (kEdges > 10) pin(told[i]);
      pin(checks.second);
      pin(checks.parity);
    };
    const auto close = [&]() HWY_ATTR {
      if constexpr (!kExtension) failed += std::popcount(sign_bits(checks.parity) & lanes);
      lanes = ~std::uint64_t{0};
      return Replies<kEdges + (kExtension ? 1 : 0)>(checks);
    };
    const auto answer = [&](const auto& closed, int i) HWY_ATTR {
      const Soft reply = closed.to(told[i]);
      hn::Store(reply, kSoft, replies + i * kLanes);
      return hn::SaturatedAdd(told[i], reply);
    };

    // From the last vector to the first, whose repeat then covers the last one's garbage.
    begin();
    HWY_UNROLL(19)
    for (int i = 0; i < kEdges; ++i) hear(i);
    for (; vector > 0; replies += kEdges * kLanes) {
      const auto closed = close();
      std::int8_t* beliefs = &workspace.beliefs[vector-- * kLanes];
      earlier += earlier_step;
      begin();
      HWY_UNROLL(19)
      for (int i = 0; i < kEdges; ++i) {
        hn::Store(answer(closed, i), kSoft, beliefs + to[i]);
        hear(i);
      }
    }
    const auto closed = close();
    HWY_UNROLL(19)
    for (int i = 0; i < kEdges; ++i) {
      const Soft beliefs = answer(closed, i);
      std::int8_t* column = &workspace.beliefs[to[i]];
      hn::Store(beliefs, kSoft, column);
      if constexpr (Rotation::kRepeatsFirstVector) hn::StoreU(beliefs, kSoft, column + z);
    }
    return failed;
  }

  Code code_;
  Decoder::Workspace& workspace_;
  const Routes& routes_;
  Rotation rotation_;
  std::uint64_t last_lanes_;  ///< those of a column's last vector that are below Z
  int iterations_ = 0;
};

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
