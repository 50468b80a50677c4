#pragma once

#include <optional>
#include <string>
#include <vector>

#include "nr/modulation/pusch_receiver.h"
#include "nr/modulation/scrambler.h"
#include "phy/vectors/reader.h"

namespace ranpool::phy {

/// Takes whole blocks through the steps that a site and a server take, for tools and tests. It allocates.
class VectorPlayer {
 public:
  struct Options {
    /// Of block floating point, between the radio unit and the receiver.
    int width = 9;
    nr::DecodeOptions decoding;
    bool has_longer_check = false;  ///< as in Decoding
  };
  using Block = std::optional<std::vector<std::uint8_t>>;

  /// Both have a grid for each layer or port in turn. `samples` is empty without precoding.
  struct Sent {
    std::vector<nr::Level> levels;
    std::vector<nr::Iq> samples;
  };

  explicit VectorPlayer(const Options& options) : options_(options) {}

  /// The block after each transmission has been combined with those before it, if every CRC passes.
  std::vector<Block> receive(const PuschVector& transmissions);
  Sent transmit(const PdschVector& vector);

  /// The line that `ranpool codec vectors` prints. With `with_samples`, a PDSCH's has its ports' samples too.
  std::string answer(const TestVector& vector, bool with_samples);

 private:
  Options options_;
  nr::PuschReceiver receiver_{kVectorCapability};
  nr::BuiltInDecoder decoder_;
  nr::Scrambler scrambler_{nr::kMaxLayers};
  nr::Mapper mapper_{nr::kMaxLayers};
};

}  // namespace ranpool::phy
