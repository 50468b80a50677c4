#pragma once

#include "base/random.h"
#include "protocol/outbox.h"

namespace ranpool::fuzz {

/// Makes entries of any type, each of whose fields is at an edge of its range or one of a few true values.
class ExtremeEntries {
 public:
  template <typename... Values>
  explicit ExtremeEntries(Random& random, Values... true_values)
      : random_(random), true_values_{static_cast<std::uint64_t>(true_values)...} {}

  template <typename Entry>
  void add_to(protocol::Outbox& outbox) {
    Entry entry;
    fill(entry);
    if constexpr (requires { entry.length; }) {
      std::vector<std::uint8_t> bytes(random_() % 64);
      for (std::uint8_t& byte : bytes) fill(byte);
      outbox.add_with(entry, bytes);
    } else {
      outbox.add(entry);
    }
  }

 private:
  std::uint64_t value_of(std::size_t bytes) {
    const std::uint64_t half = std::uint64_t{1} << (8 * bytes - 1);
    const std::array<std::uint64_t, 6> edges = {0, 1, half - 1, half, 2 * half - 2, 2 * half - 1};
    if (random_() % 2 == 0) return edges.at(random_() % edges.size());
    for (;;) {
      if (const std::uint64_t value = true_values_[random_() % true_values_.size()]; value <= edges.back())
        return value;
    }
  }

  template <typename Field>
  void fill(Field& field) {
    if constexpr (std::is_same_v<Field, Int48>) {
      fill(*field.value);
    } else if constexpr (WireStruct<Field>) {
      std::apply([&](auto&&... each) { (fill(each), ...); }, field.fields());
    } else if constexpr (WireArray<Field>) {
      for (auto& each : field) fill(each);
    } else if constexpr (std::is_same_v<Field, NodeId>) {
      field = NodeId::from_raw(static_cast<std::uint16_t>(value_of(sizeof field)));
    } else {
      field = static_cast<Field>(value_of(sizeof field));
    }
  }

  Random& random_;
  std::vector<std::uint64_t> true_values_;  ///< of which one fits a byte
};

}  // namespace ranpool::fuzz
