#pragma once

#include <limits>

namespace ranpool::connector {

/// The SINR that OCUDU is given with a `du::PuschResult`. It hears each one that has not passed as a wrong
/// CRC, and its outer loop then lowers the MCS, unless the SINR is infinite. NaN would count as none.
template <typename Result>
float sinr_to_report(const Result& result) {
  using Status = decltype(result.status);
  if (result.status == Status::kOk || result.status == Status::kCrcFailed) return result.sinr_db;
  // OCUDU takes a failed Msg3 with a low SINR for a false preamble, and does not have it sent again.
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  return result.pdu.is_msg3 ? kInfinity : -kInfinity;
}

}  // namespace ranpool::connector
