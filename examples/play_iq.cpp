// Is the MAC and the radio of site 0: plays a recording into the pool, each block until it is acknowledged,
// and ends once the upper layers have all of them.
#include <algorithm>
#include <fstream>
#include <iostream>
#include <set>

#include "record_iq.h"

namespace {

using ranpool::Slot;
using ranpool::fapi::PuschPdu;
using ranpool::fapi::TbCrcStatus;
using ranpool::nr::Iq;

std::vector<Iq> read_recording(const std::string& path) {
  const std::size_t bytes = std::filesystem::file_size(path);
  if (bytes == 0 || bytes % (recording::kSamples * sizeof(Iq)) != 0)
    throw ranpool::InputError(path + " is not a whole number of blocks");
  std::vector<Iq> samples(bytes / sizeof(Iq));
  if (!std::ifstream(path, std::ios::binary)
           .read(reinterpret_cast<char*>(samples.data()), static_cast<std::streamsize>(bytes))) {
    throw ranpool::InputError("cannot read " + path);
  }
  return samples;
}

/// Or the player would wait for ever.
void require_slots(const ranpool::Network& network, std::size_t blocks) {
  // A TDD pattern repeats against the frames within this many slots, at either spacing.
  const Slot period = 2 * ranpool::kSlotsPerFrame * std::max<Slot>(1, std::ssize(network.tdd_pattern));
  for (std::size_t block = 0; block < std::min<std::size_t>(blocks, ranpool::kSlotsPerFrame); ++block) {
    bool has_slot = false;
    for (Slot slot = 0; slot < period; ++slot)
      has_slot |= recording::fits(block, slot) && network.carries(0, ranpool::Direction::kUplink, slot);
    if (!has_slot) {
      throw ranpool::InputError("carrier 0 has no uplink slot for block " + std::to_string(block) +
                                " of the recording: use FDD at 30 kHz");
    }
  }
}

class Player final : public ranpool::fapi::Site {
 public:
  explicit Player(std::vector<Iq> samples) : samples_(std::move(samples)) {}

  std::span<const PuschPdu> ul_tti_request(Slot slot, ranpool::fapi::Ues& ues) override {
    if (acked_ == blocks() && ues.is_safe(recording::kUe)) done.request_stop();
    const auto again =
        std::ranges::find_if(nacked_, [&](auto block) { return recording::fits(block, slot); });
    const std::size_t next = ues.next_seq(recording::kUe);
    if (again != nacked_.end()) {
      pdu_ = recording::pdu_of(nacked_.extract(again).value());
    } else if (next < blocks() && recording::fits(next, slot) && ues.may_start(recording::kUe)) {
      pdu_ = recording::pdu_of(next);
    } else {
      return {};
    }
    return {&pdu_, 1};
  }

  void crc_indication(Slot /*slot*/, const PuschPdu& pdu, TbCrcStatus status) override {
    ++transmissions;
    if (status != TbCrcStatus::kPass) {
      nacked_.insert(pdu.seq);
    } else {
      ++acked_;
    }
  }

  void error_indication(Slot /*slot*/, const PuschPdu& /*pdu*/, std::string_view reason) override {
    throw ranpool::InputError(std::string(reason));
  }

  // A recording is of use only if it is whole.
  bool will_resend(ranpool::UserId /*ue*/, ranpool::Seq /*seq*/) const override { return true; }

  // Each recorded block ends in a check over its number, which a later UE's would not have.
  void ue_ended(ranpool::UserId ue, ranpool::Seq /*first*/) override {
    if (ue == recording::kUe)
      throw ranpool::InputError("the recording is of a pool's first UE: start a new pool, before its slot 0");
  }

  void receive(Slot /*slot*/, const PuschPdu& pdu, std::span<Iq> samples) override {
    std::ranges::copy(std::span(samples_).subspan(pdu.seq * recording::kSamples, recording::kSamples),
                      samples.begin());
  }

  // A real radio goes by its own clock, from GNSS or PTP. This one has no antenna, and borrows the site's.
  bool transmit(ranpool::CarrierId /*carrier*/, Slot slot,
                std::span<const ranpool::fapi::PdschPdu> /*pdus*/) override {
    if (!clock || clock() >= ranpool::slot_end(slot)) return false;
    ++aired;
    return true;
  }

  std::size_t blocks() const { return samples_.size() / recording::kSamples; }

  std::stop_source done;
  std::function<ranpool::Nanos()> clock;
  int transmissions = 0;
  int aired = 0;

 private:
  std::vector<Iq> samples_;
  std::set<std::size_t> nacked_;
  std::size_t acked_ = 0;
  PuschPdu pdu_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) throw ranpool::InputError("usage: play_iq POOL_FOLDER RECORDING");
  const ranpool::Pool pool(argv[1]);
  Player player(read_recording(argv[2]));
  require_slots(pool.network(), player.blocks());
  ranpool::AttachOptions options{.stop = player.done.get_token()};
  options.lend_clock = [&](auto clock) { player.clock = std::move(clock); };
  pool.run_site(0, player, options);
  std::cerr << "play_iq: " << player.blocks() << " blocks in " << player.transmissions << " transmissions; "
            << player.aired << " downlink slots aired\n";
} catch (const std::exception& error) {
  std::cerr << "play_iq: " << error.what() << '\n';
  return 2;
}
