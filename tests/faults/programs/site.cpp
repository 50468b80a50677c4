// A site with a MAC and UEs of its own, which records what it sends and hears. harness/node.py explains its
// knobs.
#include <sys/mman.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "faults/programs/program.h"

namespace ranpool::faults {
namespace {

using fapi::PuschPdu;
using fapi::TbCrcStatus;

constexpr std::array<std::uint8_t, 4> kRedundancyVersions = {0, 2, 3, 1};
constexpr std::array<std::string_view, 4> kOutcomes = {"pass", "fail", "refused", "missed"};

struct Block {
  Seq seq;
  std::uint64_t salt;
  int failures;
  std::uint16_t prbs;
  std::uint8_t mcs;
  bool is_on_air;
  bool is_open;  ///< written last, since the program may be killed at any moment
};

using Ue = std::array<Block, 64>;

class Mac final : public fapi::Site {
 public:
  Mac(Program& program, const Network& network)
      : program_(program),
        network_(network),
        first_carrier_(program.whole("index") * network.carriers_per_site),
        dice_(std::random_device()()) {
    // In the host's memory, so the UEs outlive a crash and go in a reboot.
    const std::string& path = program.text("ues");
    if (program.whole("keeps_ues") == 0) std::filesystem::remove(path);
    has_kept_ues_ = std::filesystem::exists(path);
    const std::size_t places = network.carriers_per_site * network.users_per_carrier;
    const int file = checked(open(path.c_str(), O_RDWR | O_CREAT, 0644), path);
    checked(ftruncate(file, places * sizeof(Ue)), path);
    void* memory = mmap(nullptr, places * sizeof(Ue), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    checked(memory == MAP_FAILED ? -1 : 0, path);
    ues_ = {static_cast<Ue*>(memory), places};
    const auto wrong_mcs = static_cast<std::uint8_t>(program.whole("breaks_mcs"));
    for (Ue& ue : ues_) {
      for (Block& block : ue) {
        block.is_on_air = false;
        if (wrong_mcs != 0) block.mcs = wrong_mcs;
      }
    }
    program.note("start", 0, 0, has_kept_ues_ ? 1 : 0);
  }

  bool has_kept_ues() const override {
    if (gettid() != getpid()) program_.note("other_thread");
    return has_kept_ues_;
  }

  bool will_resend(UserId place, Seq seq) const override {
    const Block& block = ues_[place % ues_.size()][seq % Ue().size()];
    // One that is wider than its carrier has become will never fit.
    return block.is_open && block.seq == seq &&
           block.prbs <= network_.carrier_prbs[place / network_.users_per_carrier];
  }

  std::span<const PuschPdu> ul_tti_request(Slot slot, fapi::Ues& ues) override {
    program_.read_knobs();
    plan_.clear();
    const int users = network_.users_per_carrier;
    for (int carrier = first_carrier_; carrier < first_carrier_ + network_.carriers_per_site; ++carrier) {
      int prb = 0;
      for (int turn = 0; turn < users; ++turn) {
        const auto place = static_cast<UserId>(carrier * users + (turn + slot) % users);
        if (chance("leave") && ues.may_start(place) && leaves(place, ues)) continue;
        Block* block = next_block(place, ues, network_.carrier_prbs[carrier] - prb);
        if (block == nullptr) continue;
        block->is_on_air = true;
        const auto round = static_cast<std::uint8_t>(block->failures % kRedundancyVersions.size());
        plan_.push_back({place, block->seq, static_cast<std::uint16_t>(prb), block->prbs, block->mcs,
                         program_.whole("counts_rv_up") != 0 ? round : kRedundancyVersions[round]});
        prb += block->prbs;
        program_.note("plan", place, block->seq, digest(payload(*block)), slot);
      }
    }
    return plan_;
  }

  void receive(Slot slot, const PuschPdu& pdu, std::span<nr::Iq> samples) override {
    program_.note("receive", pdu.ue, pdu.seq, 0, slot);
    const auto clean = modulate_pusch(network_, slot, pdu, payload(block_of(pdu)));
    const bool is_faded = is_among("faded", pdu.ue) || chance("fades");
    const double sigma = 2048 / std::sqrt(2 * std::pow(10, program_.number("snr_db") / 10));
    std::normal_distribution<double> noise(0, is_faded ? 2048 : sigma);
    const auto heard = [&](int sent) {
      return static_cast<std::int16_t>(std::clamp((is_faded ? 0 : sent) + noise(dice_), -32e3, 32e3));
    };
    for (std::size_t at = 0; at < samples.size(); ++at)
      samples[at] = {heard(clean[at % clean.size()].i), heard(clean[at % clean.size()].q)};
  }

  void crc_indication(Slot slot, const PuschPdu& pdu, TbCrcStatus status) override {
    const std::string_view outcome = kOutcomes[static_cast<int>(status)];
    program_.note_or_fail(outcome, pdu.ue, pdu.seq, 0, slot);
    Block& block = block_of(pdu);
    if (block.seq != pdu.seq) return;
    block.is_on_air = false;
    if (status == TbCrcStatus::kFail ||
        (status != TbCrcStatus::kPass && program_.whole("any_nack_fails") != 0))
      ++block.failures;
    if (status == TbCrcStatus::kPass) block.is_open = false;
  }

  void error_indication(Slot slot, const PuschPdu& pdu, std::string_view reason) override {
    program_.note("error", pdu.ue, pdu.seq, 0, slot);
    std::cerr << "error_indication: " << reason << '\n';
    if (block_of(pdu).seq == pdu.seq) block_of(pdu) = {};
  }

  void ue_ended(UserId place, Seq first) override {
    program_.note_or_fail("ue_ended", place, first, 0, 0);
    ue(place) = {};
  }

  bool transmit(CarrierId carrier, Slot slot, std::span<const fapi::PdschPdu> pdus) override {
    const int own = static_cast<int>(carrier) - first_carrier_;
    const bool is_right = own >= 0 && own < network_.carriers_per_site && pdus.size() == 1 &&
                          is_downlink_of(carrier, slot, pdus[0]);
    const bool is_late = is_over_for_radio(slot);
    program_.note_or_fail(is_late ? "too_late" : "air", carrier, 0, is_right ? 1 : 0, slot);
    return !is_late;
  }

 private:
  static std::vector<std::uint8_t> payload(const Block& block) {
    return payload_of(block.salt, block.prbs, block.mcs);
  }
  /// By CLOCK_MONOTONIC, which runs on while a test has the host's other clocks stand.
  bool is_over_for_radio(Slot slot) const {
    const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
    const double slot_s = program_.number("radio_slot_s");
    return slot_s > 0 &&
           now.count() >= program_.number("radio_epoch_s") + static_cast<double>(slot + 1) * slot_s;
  }
  Ue& ue(UserId place) { return ues_[place % ues_.size()]; }
  Block& block_of(const PuschPdu& pdu) { return ue(pdu.ue)[pdu.seq % Ue().size()]; }
  bool chance(const std::string& knob) { return std::bernoulli_distribution(program_.number(knob))(dice_); }
  /// The knob has a bit for each of the site's places, and repeats after 32.
  bool is_among(const std::string& knob, UserId place) const {
    return (program_.whole(knob) >> (place % ues_.size() % 32) & 1) != 0;
  }

  bool leaves(UserId place, fapi::Ues& ues) {
    const Seq next = ues.next_seq(place);
    if (!ues.release(place)) return false;
    program_.note("left", place, next);
    ue(place) = {};
    return true;
  }

  /// The oldest that waits to be sent again, or else perhaps a new one.
  Block* next_block(UserId place, fapi::Ues& ues, int room) {
    Block* oldest = nullptr;
    int open = 0;
    const int patience = program_.whole("gives_up_after");
    const Seq ring = program_.whole("resends_by_process") != 0 ? program_.whole("processes") : 0;
    const auto rank = [&](const Block& block) { return ring != 0 ? block.seq % ring : block.seq; };
    for (Block& block : ue(place)) {
      if (!block.is_open) continue;
      ++open;
      if (block.is_on_air) continue;
      if (patience > 0 && block.failures >= patience && ues.give_up(place, block.seq)) {
        program_.note("gave_up", place, block.seq);
        block = {};
      } else if (oldest == nullptr || rank(block) < rank(*oldest)) {
        oldest = &block;
      }
    }
    if (oldest != nullptr) {
      // One that the last life made, and that the pool never heard of, is new to it.
      const Seq next = ues.next_seq(place);
      const bool may_send = oldest->seq < next || (oldest->seq == next && ues.may_start(place));
      return may_send && oldest->prbs <= room ? oldest : nullptr;
    }
    const int prbs = program_.whole("prbs");
    if (prbs > room || open >= program_.whole("processes") || !is_among("sending", place) ||
        !chance("load") || !ues.may_start(place))
      return nullptr;
    const Seq next = ues.next_seq(place);
    const Seq seq = next - std::min<Seq>(count_of(next), program_.whole("seq_behind"));
    Block& block = block_of({.ue = place, .seq = seq});
    if (block.is_open) return nullptr;
    block = {.seq = seq,
             .salt = dice_(),
             .prbs = static_cast<std::uint16_t>(prbs),
             .mcs = static_cast<std::uint8_t>(program_.whole("mcs"))};
    std::atomic_signal_fence(std::memory_order_seq_cst);
    block.is_open = true;
    return &block;
  }

  /// Under QPSK, each of a symbol's two bits is the sign of I or Q. The pilots are left out.
  bool is_downlink_of(CarrierId carrier, Slot slot, const fapi::PdschPdu& aired) const {
    const PuschPdu pdu = downlink_of(network_, carrier, slot);
    const auto wanted = modulate_pusch(network_, slot, pdu, payload_of(pdu.seq, pdu.rb_size, pdu.mcs_index));
    if (aired.rb_start != pdu.rb_start || aired.symbols.size() * 4 != wanted.size()) return false;
    for (std::size_t at = 0; at < wanted.size(); ++at) {
      const std::size_t symbol = at / (12 * pdu.rb_size);
      const int bits = aired.symbols[at / 4] >> (6 - at % 4 * 2) & 3;
      if (symbol != 2 && symbol != 11 && bits != (wanted[at].i < 0 ? 2 : 0) + (wanted[at].q < 0 ? 1 : 0))
        return false;
    }
    return true;
  }

  Program& program_;
  const Network& network_;
  int first_carrier_;
  std::mt19937_64 dice_;
  bool has_kept_ues_ = false;
  std::span<Ue> ues_;
  std::vector<PuschPdu> plan_;
};

void live(Program& program, const Pool& pool) {
  Network network = pool.network();
  Mac mac(program, network);
  if (program.whole("closes_descriptors") != 0)
    for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(number);
  pool.run_site(program.whole("index"), mac, program.options(network));
}

}  // namespace
}  // namespace ranpool::faults

int main(int argc, char** argv) { return ranpool::faults::run(argc, argv, ranpool::faults::live); }
