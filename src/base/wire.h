#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <tuple>
#include <type_traits>

#include "base/bytes.h"
#include "base/ids.h"

/// Big-endian fields. A field is an integer, an enum, a NodeId, a std::array of fields, or a struct whose
/// constexpr `fields()` ties its members in wire order, so that a layout is written once for both directions.
namespace ranpool {

template <typename T>
concept WireStruct = requires(T value) {
  value.fields();
};
template <typename T>
concept WireArray = requires {
  std::tuple_size<T>::value;
};

/// A field that takes only six bytes. A value beyond them is written as the nearest that fits.
struct Int48 {
  static constexpr std::size_t kBytes = 6;
  static constexpr std::int64_t kMost = (std::int64_t{1} << 47) - 1;
  std::int64_t* value;
};

template <typename T>
constexpr std::size_t wire_size() {
  if constexpr (std::is_same_v<T, Int48>) {
    return Int48::kBytes;
  } else if constexpr (WireStruct<T>) {
    T value{};
    return std::apply([](auto&&... field) { return (wire_size<std::decay_t<decltype(field)>>() + ... + 0); },
                      value.fields());
  } else if constexpr (WireArray<T>) {
    return std::tuple_size_v<T> * wire_size<typename T::value_type>();
  } else {
    return sizeof(T);
  }
}

/// Writes to memory that the caller has made sure is there.
class WireWriter {
 public:
  explicit WireWriter(std::uint8_t* at) : at_(at) {}

  template <typename... T>
  void put(T... values) {
    (put_one(values), ...);
  }
  void put_bytes(Bytes bytes) {
    if (!bytes.empty()) std::memcpy(at_, bytes.data(), bytes.size());
    at_ += bytes.size();
  }
  std::uint8_t* at() const { return at_; }

 private:
  template <typename T>
  void put_one(T value) {
    if constexpr (WireStruct<T>) {
      std::apply([this](auto&&... field) { this->put(field...); }, value.fields());
    } else if constexpr (WireArray<T>) {
      for (const auto& element : value) put_one(element);
    } else if constexpr (std::is_same_v<T, NodeId>) {
      put_one(value.raw());
    } else if constexpr (std::is_same_v<T, bool>) {
      *at_++ = value ? 1 : 0;
    } else if constexpr (std::is_same_v<T, Int48>) {
      boost::endian::store_big_s48(at_, std::clamp(*value.value, -Int48::kMost, Int48::kMost));
      at_ += Int48::kBytes;
    } else {
      boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(at_, value);
      at_ += sizeof(T);
    }
  }

  std::uint8_t* at_;
};

/// Reads untrusted bytes.
class WireReader {
 public:
  explicit WireReader(Bytes bytes) : rest_(bytes) {}

  /// Reads all of the values, or none if too few bytes are left.
  template <typename... T>
  bool get(T&... values) {
    constexpr std::size_t kSize = (wire_size<T>() + ...);
    if (rest_.size() < kSize) return false;
    (get_one(values), ...);
    return true;
  }
  bool get_bytes(std::size_t count, Bytes& bytes) {
    if (rest_.size() < count) return false;
    bytes = rest_.first(count);
    rest_ = rest_.subspan(count);
    return true;
  }
  Bytes rest() const { return rest_; }

 private:
  template <typename T>
  void get_one(T& value) {
    if constexpr (WireStruct<T>) {
      std::apply([this](auto&&... field) { (this->get_one(field), ...); }, value.fields());
    } else if constexpr (WireArray<T>) {
      for (auto& element : value) get_one(element);
    } else if constexpr (std::is_same_v<T, NodeId>) {
      std::uint16_t raw = 0;
      get_one(raw);
      value = NodeId::from_raw(raw);
    } else if constexpr (std::is_same_v<T, bool>) {
      value = rest_[0] != 0;
      rest_ = rest_.subspan(1);
    } else if constexpr (std::is_same_v<T, Int48>) {
      *value.value = boost::endian::load_big_s48(rest_.data());
      rest_ = rest_.subspan(Int48::kBytes);
    } else {
      value = boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(rest_.data());
      rest_ = rest_.subspan(sizeof(T));
    }
  }

  Bytes rest_;
};

}  // namespace ranpool
