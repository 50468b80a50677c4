#include <cstdlib>

#include "live/path_probe.h"
#include "protocol/fingerprint.h"

namespace ranpool::live {
namespace {

constexpr NodeId kSelf = NodeId::server(0);
constexpr NodeId kPeer = NodeId::server(1);

class OneDatagram final : public Port {
 public:
  std::span<const Received> receive() override { return {&next, 1}; }
  void send(const node::Envelope& /*envelope*/, Bytes /*datagram*/) override {}
  bool has_more() const override { return false; }
  void flush() override {}
  void wait(WallNanos /*limit*/) override {}
  void discard() override {}

  Received next;
};

/// The input is probes, each behind a byte with its length. They get past the keyed check.
void play(Bytes input) {
  const protocol::Settings settings;
  node::Keyring keys;
  keys.pool.emplace();
  node::Sealer sealer(keys);
  node::Counters counters;
  OneDatagram port;
  PathProbe probe(port,
                  {.self = kSelf,
                   .peers = {kPeer},
                   .full_bytes = 1472,
                   .interval = kWallSecond,
                   .settings = protocol::values_to_compare(settings)},
                  keys, counters);
  while (!input.empty() && input[0] < input.size()) {
    std::vector<std::uint8_t> datagram(node::kEnvelopeBytes + input[0] + node::kTagBytes);
    node::write_envelope({.from = kPeer, .to = kSelf}, datagram);
    std::copy_n(input.begin() + 1, input[0], datagram.begin() + node::kEnvelopeBytes);
    input = input.subspan(1 + input[0]);
    if (!sealer.seal(datagram)) std::abort();
    port.next = {datagram};
    probe.receive();
    if (const auto stranger = probe.take_stranger();
        stranger && protocol::explain_values(settings, stranger->settings).empty())
      std::abort();
  }
  if (probe.faulty_paths().size() > 1) std::abort();
}

}  // namespace
}  // namespace ranpool::live

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ranpool::live::play({data, size});
  return 0;
}
