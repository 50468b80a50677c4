#pragma once

#include "fronthaul/ecpri.h"
#include "protocol/messages.h"

/// A *reader* is a lambda that takes one entry of a message, as in `for_each_entry`. The type of its first
/// parameter says which messages it is for. The last may take `(std::uint8_t type, Bytes payload)` instead,
/// and then gets all others. A message that nobody takes is bad.
namespace ranpool::protocol {

template <typename Result, typename Lambda, typename First, typename... Rest>
std::remove_cvref_t<First> first_parameter(Result (Lambda::*)(First, Rest...) const);

/// Returns whether the message was good.
template <typename Reader, typename... Others>
bool read_message(std::uint8_t type, Bytes payload, const Reader& reader, const Others&... others) {
  using Entry = decltype(first_parameter(&Reader::operator()));
  if constexpr (std::is_same_v<Entry, std::uint8_t>) {
    static_assert(sizeof...(others) == 0);
    return reader(type, payload);
  } else if constexpr (sizeof...(others) == 0) {
    return type == Entry::kType && for_each_entry<Entry>(payload, reader);
  } else {
    return type == Entry::kType ? for_each_entry<Entry>(payload, reader)
                                : read_message(type, payload, others...);
  }
}

/// Stops at the first bad one, and returns whether all were good.
bool read_messages(Bytes messages, const auto&... readers) {
  return fronthaul::for_each_message(
      messages, [&](std::uint8_t type, Bytes payload) { return read_message(type, payload, readers...); });
}

}  // namespace ranpool::protocol
