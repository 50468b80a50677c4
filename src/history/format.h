#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <tuple>

#include "base/bytes.h"
#include "history/events.h"

/// A history file: a FileHeader, a Seal, then records. A record is its kind, its length, and its fields as
/// variable-length integers. It depends on no other record, so records can be sorted without being recoded.
namespace ranpool::history {

static_assert(std::endian::native == std::endian::little);

struct FileHeader {
  static constexpr std::array<char, 8> kMagic = {'R', 'A', 'N', 'P', 'H', 'I', 'S', 'T'};
  static constexpr std::uint16_t kVersion = 5;

  std::array<char, 8> magic = kMagic;
  std::uint16_t version = kVersion;
  NodeId node;
  Life life = 0;              ///< the newest
  Nanos last_act = kLongAgo;  ///< of that life
  std::uint64_t lost = 0;     ///< events that did not fit in the ring
  std::uint64_t length = 0;   ///< bytes of records, so that a file cut between two records is noticed
};

/// An Attempt in true air time. The radio unit's deadline is by its own clock, so it moves with that clock.
struct StoredAttempt : Attempt {
  Nanos clock_offset = 0;
};

/// The records that follow are of this life.
struct Start {
  Life life = 0;
  Life previous_life = 0;
  Nanos previous_last_act = kLongAgo;
};

/// Switch: it plays the lossy event that starts at this time, and records each slot that the event hits.
struct PlaysLoss {
  Nanos start = 0;
};

/// Switch: it lost, damaged or misrouted a packet of this uplink slot of the site.
struct LostPacket {
  std::uint16_t site = 0;
  Slot slot = 0;
  auto operator<=>(const LostPacket&) const = default;
};

/// A record's kind is its place here.
using Kinds =
    std::tuple<StoredAttempt, Hold, Takeover, Combine, Deliver, Submit, Air, Late, Start, Ending, Gap, Rewind,
               Forgot, Acknowledge, Report, PlaysLoss, LostPacket, Asked, Recovered, Noted, Served>;

inline constexpr std::size_t kRecordPrefixBytes = 2;
inline constexpr std::size_t kMaxRecordBytes = 128;

// Each kind's fields in their stored order, for both writing and reading.

void fields(auto& io, StoredAttempt& e) {
  io.numbers(e.slot, e.user, e.seq, e.end, e.server, e.prbs, e.mcs, e.transmission, e.first_offer,
             e.first_try, e.clock_offset);
  io.word(e.digest);
  for (Nanos* time : {&e.t, &e.samples_sent, &e.created}) io.time_near(e.slot, *time);
  io.last_numbers(e.gives_up, e.more_layers, e.held_back, e.stretch, e.is_unanswered);
}
void fields(auto& io, Hold& e) {
  io.numbers(e.user, e.seq, e.t);
  io.word(e.digest);
}
void fields(auto& io, Acknowledge& e) { io.numbers(e.slot, e.user, e.seq, e.heard_from); }
void fields(auto& io, Report& e) { io.numbers(e.site, e.boot, e.slot); }
void fields(auto& io, Takeover& e) { io.numbers(e.slot, e.user, e.t); }
void fields(auto& io, Combine& e) { io.numbers(e.slot, e.user, e.seq, e.wanted, e.held); }
void fields(auto& io, Deliver& e) {
  io.numbers(e.user, e.seq, e.t);
  io.word(e.digest);
  io.last_flag_and_word(e.in_doubt, e.ledger, e.snr);
}
void fields(auto& io, Recovered& e) {
  io.numbers(e.user, e.seq, e.t, e.in_doubt, e.may_repeat);
  io.word(e.digest);
  io.word(e.ledger);
}
void fields(auto& io, Noted& e) {
  io.numbers(e.site, e.t, e.is_found);
  io.word(e.ledger);
}
void fields(auto& io, Gap& e) {
  io.numbers(e.user, e.seq, e.next, e.t);
  io.last_flag_and_word(e.is_given_up, e.ledger);
}
void fields(auto& io, Rewind& e) { io.numbers(e.user, e.seq, e.t); }
void fields(auto& io, Forgot& e) { io.numbers(e.t); }
void fields(auto& io, Ending& e) {
  io.numbers(e.user, e.seq, e.step, e.t);
  io.last_flag_and_word(e.is_unsettled, e.ledger);
}
void fields(auto& io, Submit& e) {
  io.numbers(e.slot, e.user, e.first_prb, e.prbs, e.mcs, e.digested);
  io.word(e.payload_seed);
  io.last_numbers(e.layers, e.bytes, e.follows, e.is_15_khz);
}
void fields(auto& io, Air& e) {
  io.numbers(e.slot, e.carrier);
  io.word(e.digest);
}
void fields(auto& io, Asked& e) { io.numbers(e.slot); }
void fields(auto& io, Served& e) { io.numbers(e.slot, e.site, e.begins); }
void fields(auto& io, Late& e) {
  io.numbers(e.from, e.to);
  io.last_numbers(e.sites, e.first_site, e.is_uplink);
}
void fields(auto& io, PlaysLoss& e) { io.numbers(e.start); }
void fields(auto& io, LostPacket& e) { io.numbers(e.site, e.slot); }
void fields(auto& io, Start& e) { io.numbers(e.life, e.previous_life, e.previous_last_act); }

namespace detail {

/// Wraps, so that any stored slot number is safe.
constexpr std::uint64_t origin_of(Slot slot) { return static_cast<std::uint64_t>(slot) * kSlotTime; }

class FieldWriter {
 public:
  explicit FieldWriter(std::uint8_t* at) : at_(at) {}
  const std::uint8_t* end() const { return at_; }

  void numbers(const auto&... values) { (number(values), ...); }
  void word(std::uint64_t value) {
    std::memcpy(at_, &value, sizeof value);
    at_ += sizeof value;
  }
  /// Takes no room unless it is set, so records from before it existed read as they are.
  void last_flag(bool set) {
    if (set) number(set);
  }
  /// The same for several, of which those at the end that are 0 take none.
  void last_numbers(auto first, auto... rest) {
    if (((first != 0) || ... || (rest != 0))) number(first);
    if constexpr (sizeof...(rest) > 0) last_numbers(rest...);
  }
  void last_flag_and_word(bool set, std::uint64_t value) {
    if (value == 0) return last_flag(set);
    number(set);
    word(value);
  }
  void last_flag_and_word(bool set, std::uint64_t value, std::uint8_t more) {
    if (more == 0) return last_flag_and_word(set, value);
    number(set);
    word(value);
    number(more);
  }
  void time_near(Slot slot, Nanos time) { number(static_cast<Nanos>(time - origin_of(slot))); }

 private:
  void number(NodeId id) { number(id.raw()); }
  void number(std::int64_t value) {
    number((static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63));
  }
  void number(auto field) {
    auto value = static_cast<std::uint64_t>(field);
    for (; value >= 0x80; value >>= 7) *at_++ = static_cast<std::uint8_t>(value | 0x80);
    *at_++ = static_cast<std::uint8_t>(value);
  }

  std::uint8_t* at_;
};

class FieldReader {
 public:
  explicit FieldReader(Bytes body) : at_(body.data()), end_(body.data() + body.size()) {}
  /// Whether the fields filled the record exactly.
  bool whole() const { return !cut_ && at_ == end_; }

  void numbers(auto&... values) { (number(values), ...); }
  void word(std::uint64_t& value) {
    cut_ = cut_ || end_ - at_ < 8;
    if (cut_) return;
    std::memcpy(&value, at_, sizeof value);
    at_ += sizeof value;
  }
  void last_flag(bool& set) {
    if (at_ != end_) number(set);
  }
  void last_numbers(auto& first, auto&... rest) {
    first = {};
    if (at_ != end_) number(first);
    if constexpr (sizeof...(rest) > 0) last_numbers(rest...);
  }
  void last_flag_and_word(bool& set, std::uint64_t& value) {
    last_flag(set);
    if (at_ != end_) word(value);
  }
  void last_flag_and_word(bool& set, std::uint64_t& value, std::uint8_t& more) {
    last_flag_and_word(set, value);
    last_numbers(more);
  }
  void time_near(Slot slot, Nanos& time) {
    number(time);
    time = static_cast<Nanos>(time + origin_of(slot));
  }

 private:
  std::uint64_t next() {
    std::uint64_t value = 0;
    for (int shift = 0; at_ != end_ && shift < 64; shift += 7) {
      const std::uint64_t byte = *at_++;
      value |= (byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    cut_ = true;
    return 0;
  }
  void number(NodeId& id) { id = NodeId::from_raw(static_cast<std::uint16_t>(next())); }
  void number(std::int64_t& value) {
    const std::uint64_t stored = next();
    value = static_cast<std::int64_t>((stored >> 1) ^ (0 - (stored & 1)));
  }
  template <typename T>
  void number(T& value) {
    value = static_cast<T>(next());
  }

  const std::uint8_t* at_;
  const std::uint8_t* end_;
  bool cut_ = false;
};

template <typename Event, std::size_t Kind = 0>
consteval std::uint8_t kind_of() {
  if constexpr (std::is_same_v<Event, std::tuple_element_t<Kind, Kinds>>) {
    return Kind;
  } else {
    return kind_of<Event, Kind + 1>();
  }
}

}  // namespace detail

template <typename Event>
Bytes encode(Event event, std::array<std::uint8_t, kMaxRecordBytes>& out) {
  detail::FieldWriter writer(&out[kRecordPrefixBytes]);
  fields(writer, event);
  out[0] = detail::kind_of<Event>();
  out[1] = static_cast<std::uint8_t>(writer.end() - out.data());
  return {out.data(), out[1]};
}

/// The record at the front of `bytes`; empty if it is not all there.
inline Bytes first_record(Bytes bytes) {
  if (bytes.size() < kRecordPrefixBytes || bytes[1] < kRecordPrefixBytes || bytes[1] > bytes.size())
    return {};
  return bytes.first(bytes[1]);
}

/// Calls `visit` with the record's event. False if the record is damaged.
template <std::size_t Kind = 0>
bool decode(Bytes record, auto&& visit) {
  if constexpr (Kind == std::tuple_size_v<Kinds>) {
    return false;
  } else {
    if (record[0] != Kind) return decode<Kind + 1>(record, visit);
    std::tuple_element_t<Kind, Kinds> event;
    detail::FieldReader reader(record.subspan(kRecordPrefixBytes));
    fields(reader, event);
    if (reader.whole()) visit(event);
    return reader.whole();
  }
}

}  // namespace ranpool::history
