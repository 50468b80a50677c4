#include "tally.h"

#include <ocudu/ocudulog/ocudulog.h>

namespace ranpool::connector {

Tally::Tally(const char* channel) : channel_(channel), log_(ocudulog::fetch_basic_logger("PHY", true)) {}

void Tally::count(const du::Pdu& pdu, du::Status status, const std::string& reason) {
  ++counts_[static_cast<int>(status)];
  if (status == du::Status::kOk || status == du::Status::kCrcFailed) return;
  log_.warning("ranpool: {} not served: cell={} pool_slot={} rnti={:#x} status={} {}", channel_, pdu.cell,
               pdu.slot, pdu.rnti, du::name_of(status), reason);
}

std::string Tally::summary() const {
  std::string text = channel_;
  for (std::size_t status = 0; status < counts_.size(); ++status) {
    text += fmt::format(" {}={}", du::name_of(static_cast<du::Status>(status)), counts_[status].load());
  }
  return text;
}

}  // namespace ranpool::connector
