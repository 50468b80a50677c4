#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include <ocudu/ocudulog/logger.h>
#include <ranpool/api/du.h>

namespace ranpool::connector {

/// Counts one channel's answers by their status, and warns in OCUDU's log of each PDU that was not served.
class Tally {
 public:
  explicit Tally(const char* channel);

  void count(const du::Pdu& pdu, du::Status status, const std::string& reason);
  std::string summary() const;
  ocudulog::basic_logger& log() const { return log_; }

 private:
  const char* channel_;
  ocudulog::basic_logger& log_;
  std::array<std::atomic<std::uint64_t>, static_cast<int>(du::Status::kInvalid) + 1> counts_{};
};

}  // namespace ranpool::connector
