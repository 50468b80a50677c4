#pragma once

#include <limits>
#include <set>
#include <utility>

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

/// One cell's blocks that have had a transmission which the pool did not serve. OCUDU goes on to the next
/// redundancy version all the same, which may not pass without the first, however good the link is.
class UnservedBlocks {
 public:
  /// Takes each `du::PuschResult` in turn, and makes such a block's later failures read as unserved too.
  template <typename Result>
  void excuse(Result& result) {
    using Status = decltype(result.status);
    const std::pair process(result.pdu.rnti, result.pdu.harq_process_id);
    if (result.pdu.new_data || result.status == Status::kOk) processes_.erase(process);
    if (result.status == Status::kOk) return;
    if (result.status != Status::kCrcFailed) {
      processes_.insert(process);
    } else if (processes_.count(process) != 0) {
      result.status = Status::kMissed;
    }
  }

 private:
  std::set<std::pair<int, int>> processes_;
};

}  // namespace ranpool::connector
