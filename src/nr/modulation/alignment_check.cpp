#include "nr/modulation/alignment_check.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <numeric>

#include "nr/coding/circular_buffer.h"
#include "nr/coding/crc.h"
#include "nr/coding/encoder.h"

namespace ranpool::nr {
namespace {

/// A rival that was sent trails by 12 nats less than once in e^12 times.
constexpr int kClearLead = static_cast<int>(12 * kLlrScale);
/// No transmission counts for more, so a comparison can stop here.
constexpr int kFullLead = 16 * kClearLead;
/// In resource elements. Any change of the UCI can shift a block this far.
constexpr int kNear = 3;
/// The elements of UCI that may be laid out for one block's rivals. Each layout counts for 64 more.
constexpr int kMostLaidOut = 8'000;
/// The parts of a transmission, each of which is in step if two of its planes fit.
constexpr int kStretches = 4;

using Message = std::array<std::uint8_t, kMaxCodeBlockBits / 8>;
using Heard = AlignmentCheck::Heard;

/// A rival's code block is longer by less than a column in each plane.
constexpr std::size_t most_words(int layers) {
  return plane_words(8 * ((kMaxElements + 2) * layers + kMaxLiftingSize));
}

std::uint64_t first_bits(int count) { return ~std::uint64_t{0} >> std::max(0, 64 - count); }

bool bit_of(Bytes message, int at) { return (message[at / 8] >> (7 - at % 8) & 1) != 0; }

/// How far a message can move, later for a `step` of 1 and earlier for -1, and still be what turning each
/// of its columns gives, but for `most_strays` bits.
int room_to_shift(Bytes message, int z, int step, int most_strays) {
  const int bits = 8 * static_cast<int>(message.size());
  int strays = 0;
  for (int room = 0; room < std::min(z, bits); ++room) {
    if (bit_of(message, step < 0 ? room : bits - 1 - room)) return room;
    for (int at = step < 0 ? z + room : z - 1 - room; at < bits; at += z)
      strays += bit_of(message, at) ? 1 : 0;
    if (strays > most_strays) return room;
  }
  return z;
}

/// Whether it repeats itself before its CRC, or before a shorter block's. Padding need not be zeros.
bool is_padded(Bytes segment) {
  for (const std::ptrdiff_t at : {std::ssize(segment) - 4, std::ssize(segment) - 8}) {
    for (const int period : {1, 2, 4}) {
      if (at >= period && segment[at] == segment[at - period]) return true;
    }
  }
  return false;
}

/// Of a message that is not all zeros.
int trailing_zeros(Bytes message) {
  const auto last = std::find_if(message.rbegin(), message.rend(), std::identity());
  return 8 * static_cast<int>(last - message.rbegin()) + std::countr_zero(*last);
}

/// The same.
int leading_zeros(Bytes message) {
  const auto first = std::ranges::find_if(message, std::identity());
  return 8 * static_cast<int>(first - message.begin()) + std::countl_zero(*first);
}

/// In bytes. Beyond 24 and their CRC, TS 38.214 has no two sizes that are one byte apart.
int least_cut(Bytes message) { return message.size() > 26 ? 2 : 1; }

Bytes shift_later(Bytes message, int shift, Message& out) {
  const auto byte = [&](int at) { return at >= 0 && at < std::ssize(message) ? message[at] : 0; };
  for (int at = 0, from = -(shift >> 3); at < std::ssize(message); ++at, ++from)
    out[at] = static_cast<std::uint8_t>((byte(from - 1) << 8 | byte(from)) >> (shift & 7));
  return {out.data(), message.size()};
}

int displaced_elements(const PuschPdu& pdu) { return pdu.elements_of(pdu.uci.displacing_bits()); }

/// The position by which so many elements of UCI have ended, whatever their fields.
int end_of_uci(const PuschPdu& pdu, int elements) {
  int position = 0;
  for (int symbol = 0; symbol < kGridSymbols && elements > 0; ++symbol) {
    position += std::popcount(pdu.data_subcarriers(symbol)) * pdu.rb_size;
    if (symbol > std::countr_zero(pdu.dmrs_symb_pos) && !has_bit(pdu.dmrs_symb_pos, symbol))
      elements -= pdu.subcarriers();
  }
  return position;
}

/// With `gain` more elements for data. They come from one of the three fields, and then from the next.
PuschPdu with_less_uci(PuschPdu pdu, int gain, int field) {
  PuschUci& uci = pdu.uci;
  int ack = uci.ack_punctures() ? 0 : uci.g_ack;
  const std::array fields = {&ack, &uci.g_csi1, &uci.g_csi2};
  for (int bits = gain * pdu.qam_mod_order * pdu.nr_of_layers; bits != 0; ++field) {
    int& size = *fields[field % fields.size()];
    const int taken = std::min(bits, size);
    size -= taken;
    bits -= taken;
  }
  if (ack > 0 || !uci.ack_punctures()) uci = {3, ack, 0, uci.g_csi1, uci.g_csi2};
  return pdu;
}

/// A last code block's bits, as they lie among `elements` of data.
struct Laid {
  Laid(const std::uint64_t* rate_matched, int elements, int code_blocks, int of_layers)
      : bits(rate_matched),
        first(elements - divide_up(elements, code_blocks)),
        end(elements),
        layers(of_layers) {}

  int symbols() const { return (end - first) * layers; }
  int symbol_of(int element) const { return (element - first) * layers; }
  /// A plane's next 64 bits.
  std::uint64_t word(int plane, int symbol) const {
    const unsigned at = plane * symbols() + symbol;
    return bits[at / 64] >> at % 64 | bits[at / 64 + 1] << 1 << (63 - at % 64);
  }

  const std::uint64_t* bits;
  int first;
  int end;
  int layers;
};

/// Sums the soft bits in which two words differ, in favour of the one by which they were read.
class Duel {
 public:
  Duel(const SoftBits& soft, const Laid& own, const Laid& rival) : soft_(soft), own_(own), rival_(rival) {}

  int lead() const { return std::clamp(lead_, -kFullLead, kFullLead); }

  /// Of `count` resource elements, which each word numbers in its own way.
  void hear(int own_element, int rival_element, int count) {
    const int skipped = std::max({0, own_.first - own_element, rival_.first - rival_element});
    const int own_symbol = own_.symbol_of(own_element + skipped);
    const int rival_symbol = rival_.symbol_of(rival_element + skipped);
    const int symbols = (count - skipped) * own_.layers;
    // The parity is in the last planes, and tells the most.
    for (int plane = soft_.qm - 1; plane >= 0; --plane) {
      for (int at = 0; at < symbols && std::abs(lead_) < kFullLead; at += 64) {
        const std::int8_t* soft = soft_.planes + plane * soft_.stride + own_symbol + at;
        const std::uint64_t own = own_.word(plane, own_symbol + at);
        std::uint64_t differing = (own ^ rival_.word(plane, rival_symbol + at)) & first_bits(symbols - at);
        for (; differing != 0; differing &= differing - 1) {
          const int bit = std::countr_zero(differing);
          lead_ += (own >> bit & 1) != 0 ? -soft[bit] : soft[bit];
        }
      }
    }
  }

  /// Of the positions before `end` that neither word leaves to UCI.
  void hear(const UciMap& own, const UciMap& rival, int end) {
    const auto next = [end](const UciMap& uci, int passed) {
      return passed < std::ssize(uci.displaced()) ? std::min<int>(uci.displaced()[passed], end) : end;
    };
    for (int position = 0, own_passed = 0, rival_passed = 0; position < end;) {
      const int stop = std::min(next(own, own_passed), next(rival, rival_passed));
      if (stop > position) hear(position - own_passed, position - rival_passed, stop - position);
      own_passed += next(own, own_passed) == stop ? 1 : 0;
      rival_passed += next(rival, rival_passed) == stop ? 1 : 0;
      position = stop + 1;
    }
  }

 private:
  SoftBits soft_;
  Laid own_;
  Laid rival_;
  int lead_ = 0;
};

/// Another length of UCI moves each plane by another distance, so a misread word fits one plane at a time.
/// Nothing if some of the word's ones are clearly absent.
std::optional<int> stretches_in_step(const SoftBits& soft, const Laid& word) {
  std::array<int, kStretches> fitting_planes{};
  for (int plane = 0; plane < soft.qm; ++plane) {
    std::array<int, kStretches> leads{};
    int absence = 0;  // of the likeliest run of ones that ends here
    for (int at = 0; at < soft.symbols; at += 64) {
      std::uint64_t ones = word.word(plane, at) & first_bits(soft.symbols - at);
      for (; ones != 0; ones &= ones - 1) {
        const int symbol = at + std::countr_zero(ones);
        const int lead = -soft.planes[plane * soft.stride + symbol];
        leads[symbol * kStretches / soft.symbols] += lead;
        absence = std::max(absence - lead, 0);
        if (absence >= kClearLead) return std::nullopt;
      }
    }
    for (int stretch = 0; stretch < kStretches; ++stretch)
      fitting_planes[stretch] += leads[stretch] >= kClearLead ? 1 : 0;
  }
  return static_cast<int>(std::ranges::count_if(fitting_planes, [](int planes) { return planes >= 2; }));
}

}  // namespace

AlignmentCheck::AlignmentCheck(const PuschCapability& capability)
    : own_bits_(most_words(capability.layers)),
      rival_bits_(own_bits_.size()),
      own_uci_(2 * kMaxElements),
      rival_uci_(own_uci_.size()) {}

bool AlignmentCheck::stands(const TransportFormat& format, Bytes segment,
                            std::span<const Heard> transmissions) {
  const Code& code = format.code;
  // Zeros are judged with the whole block.
  if (std::none_of(segment.rbegin(), segment.rend(), std::identity())) return true;
  if (format.code_blocks == 1) {
    // With another size and another UCI at once, a block has too many rivals to try. The one can undo the
    // other's move of the parity, but not in two redundancy versions. Such a block has zeros at its ends.
    const int trailing = trailing_zeros(segment);
    const bool is_rare = trailing >= crc_bits(Crc::k16);
    const bool may_be_shorter =
        (is_padded(segment) ? leading_zeros(segment) : 0) + trailing >= 8 * least_cut(segment);
    if (may_be_shorter && !is_in_step(code, segment, transmissions, is_rare ? INT_MAX : 0)) return false;
    if (!leads_shorter_blocks(code, segment, transmissions)) return false;
    if (is_rare) return true;
  }
  // The decoder passes a word with a few checks unmet, and with more if it has two CRCs.
  // Padding fits at any offset, and can outvote any number of strays.
  const int most_strays = is_padded(segment) ? code.message_bits : format.code_blocks == 1 ? 1 : 4;
  const auto room = [&](Bytes of, int step) { return room_to_shift(of, code.z, step, most_strays); };
  if (room(segment, -1) == 0 && room(segment, 1) == 0) return true;

  Message own;
  Message shifted;
  copy_bytes(segment, own.data());
  if (format.code_blocks > 1) write_crc(code.crc, crc(code.crc, segment), &own[segment.size()]);
  const Bytes message(own.data(), code.message_bits / 8);
  int latest = room(message, 1);
  // A rival whose whole CRC is zeros, and more, is rarer than a CRC that passes by chance.
  int earliest = std::max(-room(message, -1), trailing_zeros(message) - crc_bits(Crc::k24A));
  // The block's own CRC fails if a one moves between it and the code block's.
  if (format.code_blocks > 1) {
    latest = std::min(latest, trailing_zeros(segment));
    earliest = std::max(earliest, -room(message.subspan(segment.size()), -1));
  }
  laid_out_ = 0;
  for (int shift = latest; shift >= earliest; --shift) {
    if (shift == 0) continue;
    const Bytes rival = shift_later(message, shift, shifted);
    // A column that is turned over half way is turned less far back.
    const int distance = std::min(std::abs(shift), code.z - std::abs(shift));
    int sum = 0;
    for (const Heard& heard : transmissions) sum += lead(format, message, rival, distance, heard);
    if (sum < kClearLead) return false;
  }
  const bool has_tried_all = laid_out_ <= kMostLaidOut;
  // In the one stretch in which the UCI ends, a misread word can fit one plane before and another behind.
  return has_tried_all || is_in_step(code, message, transmissions, 2);
}

bool AlignmentCheck::is_in_step(const Code& code, Bytes message, std::span<const Heard> transmissions,
                                int enough) {
  std::array<int, 4> by_version{};
  bool is_contradicted = false;
  for (const auto& [pdu, soft] : transmissions) {
    encode_code_block(code, soft.rv, message, 1, 0, soft.qm * soft.symbols, {own_bits_.data()});
    const std::optional<int> stretches = stretches_in_step(soft, {own_bits_.data(), soft.symbols, 1, 1});
    by_version[soft.rv] = std::max(by_version[soft.rv], stretches.value_or(0));
    is_contradicted |= !stretches;
  }
  return std::ranges::count(by_version, 0) <= 2 ||
         (!is_contradicted && std::reduce(by_version.begin(), by_version.end()) >= enough);
}

// Filler bits are zeros, and a CRC holds with any zeros behind it. So a message that ends in zeros is also a
// shorter block's, with the same code word. Only the place of the parity in a transmission tells them apart.
bool AlignmentCheck::leads_shorter_blocks(const Code& code, Bytes message,
                                          std::span<const Heard> transmissions) {
  // A block that is shorter still has another lifting size.
  const int most_cut = std::min(trailing_zeros(message) / 8, std::max(code.message_bits / 64, 25));
  for (int cut = least_cut(message); cut <= most_cut; ++cut) {
    Code shorter = code;
    shorter.message_bits -= 8 * cut;
    int sum = 0;
    for (const Heard& heard : transmissions) {
      const SoftBits& soft = heard.soft;
      const int bits = soft.qm * soft.symbols;
      encode_code_block(code, soft.rv, message, 1, 0, bits, {own_bits_.data()});
      encode_code_block(shorter, soft.rv, message.first(message.size() - cut), 1, 0, bits,
                        {rival_bits_.data()});
      Duel duel(soft, {own_bits_.data(), soft.symbols, 1, 1}, {rival_bits_.data(), soft.symbols, 1, 1});
      duel.hear(0, 0, soft.symbols);
      sum += duel.lead();
    }
    if (sum < kClearLead) return false;
  }
  return true;
}

int AlignmentCheck::lead(const TransportFormat& format, Bytes message, Bytes rival, int distance,
                         const Heard& heard) {
  const auto& [pdu, soft] = heard;
  const int layers = pdu->nr_of_layers;
  const int displaced = displaced_elements(*pdu);
  const int elements = pdu->elements() - displaced;
  // A gain in elements is shared among the code blocks, and each symbol of it moves a bit by one or more.
  const int furthest = (distance / layers + 1) * format.code_blocks;
  const int most_gain = std::min(furthest, displaced);
  const int least_gain = std::max(-furthest, format.code_blocks - elements);
  const auto laid = [&](const AlignedVector<std::uint64_t>& bits, int gain) {
    return Laid(bits.data(), elements + gain, format.code_blocks, layers);
  };
  const Laid own = laid(own_bits_, 0);
  encode_code_block(format.code, soft.rv, message, 1, 0, soft.qm * own.symbols(), {own_bits_.data()});
  encode_code_block(format.code, soft.rv, rival, 1, 0, soft.qm * laid(rival_bits_, most_gain).symbols(),
                    {rival_bits_.data()});

  int least = kFullLead;
  std::optional<UciMap> own_uci;
  for (int gain = least_gain; gain <= most_gain; ++gain) {
    // Behind the UCI only its length matters, and the bits of plane n have moved n + 1 times as far as the
    // first plane's. A far shift needs such a long stretch in its favour.
    const Laid other = laid(rival_bits_, gain);
    const int moved = std::abs(other.symbols() - own.symbols());
    const bool is_near = distance <= kNear * layers;
    if (!is_near && moved > 0 && (distance % moved != 0 || distance > soft.qm * moved)) continue;
    const int uci_end =
        end_of_uci(*pdu, displaced - std::min(gain, 0) + pdu->elements_of(pdu->uci.g_ack_reserved));
    Duel behind(soft, own, other);
    behind.hear(uci_end - displaced, uci_end - displaced + gain, pdu->elements() - uci_end);
    if (std::abs(behind.lead()) >= kClearLead) {
      least = std::min(least, behind.lead());
      continue;
    }
    // Within it, each field lies in its own way. One has the gain, and HARQ-ACK may have changed a little
    // too.
    const int reach = is_near ? kNear : 0;
    for (int of_ack = -reach; of_ack <= std::min(reach, displaced); ++of_ack) {
      for (int field = of_ack == 0 ? 0 : 1; field < 3; ++field) {
        laid_out_ += 64 + displaced + std::abs(gain) + pdu->elements_of(pdu->uci.g_ack_reserved);
        if (laid_out_ > kMostLaidOut) continue;
        const PuschPdu sent = with_less_uci(with_less_uci(*pdu, of_ack, 0), gain - of_ack, field);
        const UciMap sent_uci(sent, rival_uci_.data());
        if (std::ssize(sent_uci.displaced()) != displaced - gain) continue;
        if (!own_uci) own_uci.emplace(*pdu, own_uci_.data());
        Duel all = behind;
        all.hear(*own_uci, sent_uci, uci_end);
        least = std::min(least, all.lead());
      }
    }
  }
  return least;
}

}  // namespace ranpool::nr
