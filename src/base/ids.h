#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ranpool {

/// `site * carriers_per_site + index`.
using CarrierId = std::uint32_t;
/// `carrier * users_per_carrier + index`: a place on a carrier, which one user after another takes, as with
/// an RNTI.
using UserId = std::uint32_t;
/// Counts the users of one place from 0.
using Generation = std::uint32_t;
/// An uplink block's number in its place: its user's generation, above the count of that user's earlier
/// blocks. So all of an earlier user's numbers are below any of a later one's.
using Seq = std::uint64_t;
/// A node's incarnation number: it rises with each start, from 1.
using Life = std::uint32_t;
/// A nonce for each start of a node, never 0. It tells apart two starts that claim the same life, and what
/// echoes it was sent after that start.
using Boot = std::uint64_t;
constexpr Boot boot_from(std::uint64_t random) { return random == 0 ? 1 : random; }

/// A run is one spell of a site's service. Each start of the site, and each return from a drain, draws a
/// random id, so nothing that one run sends has the name of anything that another sent. What releases before
/// 0.7.0 stored is of run 0.
using RunId = std::uint64_t;

/// A block in every slot for 397 days, and 268 million users a place.
inline constexpr int kCountBits = 36;
constexpr Generation generation_of(Seq seq) { return static_cast<Generation>(seq >> kCountBits); }
constexpr Seq first_seq(Generation generation) { return Seq{generation} << kCountBits; }
constexpr Seq count_of(Seq seq) { return seq - first_seq(generation_of(seq)); }
/// The highest number that the block's user could have, which no block is given.
constexpr Seq last_seq_of(Seq seq) { return first_seq(generation_of(seq) + 1) - 1; }
/// Whether its generation has room for later ones, so that no cursor can wrap.
constexpr bool can_end(Seq seq) { return generation_of(seq) < generation_of(~Seq{0}) - 0xFFFF; }

enum class NodeKind : std::uint8_t { kServer, kSite, kUpper, kSwitch };

/// A node's address. The default value is "nobody".
class NodeId {
 public:
  static constexpr int kMaxIndex = 0x3FFE;

  constexpr NodeId() = default;
  constexpr NodeId(NodeKind kind, int index)
      : raw_(static_cast<std::uint16_t>(static_cast<int>(kind) << 14 | index)) {}
  static constexpr NodeId server(int index) { return {NodeKind::kServer, index}; }
  static constexpr NodeId site(int index) { return {NodeKind::kSite, index}; }
  static constexpr NodeId upper(int index) { return {NodeKind::kUpper, index}; }
  static constexpr NodeId the_switch() { return {NodeKind::kSwitch, 0}; }
  static constexpr NodeId from_raw(std::uint16_t raw) {
    return {static_cast<NodeKind>(raw >> 14), raw & 0x3FFF};
  }
  /// Reads `server-N`, `site-N`, `upper-N` or `switch`.
  static std::optional<NodeId> parse(std::string_view name);

  constexpr NodeKind kind() const { return static_cast<NodeKind>(raw_ >> 14); }
  constexpr int index() const { return raw_ & 0x3FFF; }
  constexpr std::uint16_t raw() const { return raw_; }
  constexpr explicit operator bool() const { return raw_ != kNobody; }
  std::string name() const;
  /// `server`, `site`, `upper` or `switch`.
  std::string kind_name() const { return name().substr(0, name().find('-')); }

  constexpr auto operator<=>(const NodeId&) const = default;

 private:
  static constexpr std::uint16_t kNobody = 0xFFFF;
  std::uint16_t raw_ = kNobody;
};

}  // namespace ranpool
