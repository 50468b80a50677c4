#pragma once

#include <functional>
#include <set>
#include <vector>

#include "phy/progress.h"

namespace ranpool::server {

/// The code blocks that have passed in any decoding of one record. They need not agree: a phone may have sent
/// another block in one attempt, and a CRC may pass wrongly. So none stands in another's way.
class Readings {
 public:
  /// Whether the block that is now in the Progress passes as a whole.
  using Check = std::function<bool()>;

  /// Takes what one decoding has passed. Returns whether that is new.
  bool add(const phy::Progress& progress, const nr::TransportFormat& format);
  /// These put blocks together in `progress` until one passes, and none twice. The first tries only the one
  /// that agrees best with the latest decoding.
  bool try_latest(const phy::Progress& progress, const Check& passes);
  bool try_all(const phy::Progress& progress, const Check& passes);

 private:
  /// For each code block, which of its versions, from 1. 0 is none.
  using Choice = std::vector<std::uint8_t>;

  Choice complete(Choice choice) const;
  bool lacks_a_code_block() const;
  /// The whole blocks that an ACK may have been for, those of the fewest decodings first.
  std::vector<Choice> overlays() const;
  bool try_one(const Choice& choice, const phy::Progress& progress, const Check& passes);

  std::vector<std::vector<std::vector<std::uint8_t>>> versions_;  ///< by code block
  std::vector<Choice> decodings_;
  std::set<Choice> tried_;
};

}  // namespace ranpool::server
