#pragma once

#include <optional>

#include "nr/modulation/validator.h"
#include "protocol/recovery_messages.h"
#include "protocol/settings.h"

/// The one form in which a PUSCH is planned, fetched as soft state and kept in the third copy, and the pool's
/// rules for it.
namespace ranpool::protocol {

inline phy::UplinkCarrier uplink_carrier(const Settings& settings, CarrierId id) {
  const Carrier carrier = settings.carrier(id);
  return {id, carrier.numerology(), carrier.antennas, settings.phy.form()};
}

struct PackedPusch {
  using TailMemory = std::array<std::uint8_t, PuschHead::kTailBytes>;
  PuschHead head;
  TailMemory memory{};
  Bytes tail() const { return {memory.data(), head.tail_bytes()}; }
};

/// Of a valid PUSCH. It has no tail if a short form stands for the same PDU.
PackedPusch pack(const phy::Pusch& pusch);

/// A PUSCH, or the first rule that it breaks. With a fault, nothing of `pusch` may be used.
struct CheckedPusch {
  phy::Pusch pusch = {};
  std::optional<nr::PduFault> fault = {};
};

/// These take any values, and apply the rules that hold on the widest carrier with that spacing and those
/// antennas. `transmission` is in range.
CheckedPusch check_pusch(const phy::UplinkCarrier& carrier, Slot slot, UserId user,
                         const phy::ShortPusch& form, int rv_index);
CheckedPusch check_pusch(const phy::UplinkCarrier& carrier, Slot slot, UserId user, const nr::PuschPdu& pdu,
                         int transmission);
/// The same of any bytes. They state their own spacing, since a third copy outlives a change of the
/// carrier's.
CheckedPusch unpack(phy::UplinkCarrier carrier, Slot slot, UserId user, const PuschHead& head, Bytes tail);

/// Of a PUSCH that has passed those: why its carrier cannot have it as it is configured now.
std::optional<nr::PduFault> find_carrier_fault(const Settings& settings, const phy::Pusch& pusch);
/// Both steps, for any user.
CheckedPusch unpack(const Settings& settings, Slot slot, UserId user, const PuschHead& head, Bytes tail);
/// Only the first, by what the attempt says of its carrier then.
CheckedPusch unpack(const Settings& settings, UserId user, const KeptAttempt& kept, Bytes tail);

}  // namespace ranpool::protocol
