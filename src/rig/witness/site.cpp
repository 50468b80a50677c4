#include "rig/witness/site.h"

#include <algorithm>

#include "base/random.h"
#include "daemon/ends/fapi_mac.h"
#include "daemon/ends/own_site.h"
#include "daemon/ends/owning_node.h"
#include "history/digest.h"
#include "protocol/block_check.h"
#include "rig/air/air.h"
#include "rig/scenario/carrier_mix.h"
#include "ru/kept_memory.h"
#include "ru/radio_unit.h"

namespace ranpool::rig::witness {
namespace {

using fapi::PuschPdu;
using OpenBlock = SiteMemory::OpenBlock;

constexpr std::uint16_t kPrbs = 4;
constexpr std::uint8_t kMcs = 10;
constexpr double kClearDb = 35;
constexpr double kFadedDb = -10;
// Of restarts.
constexpr double kKeepsUes = 0.85;

/// A MAC whose users send small blocks at random, and now and then leave or give one up.
class Phones final : public fapi::Site, public Devices {
 public:
  Phones(const Scenario& scenario, int site, node::Host& host, SiteMemory& memory, Record& record)
      : scenario_(scenario),
        site_(site),
        first_user_(site * scenario.settings.users_per_site()),
        boot_(host.boot()),
        memory_(memory),
        record_(record),
        random_(boot_),
        has_kept_(std::exchange(memory.has_run, true) && chance(kKeepsUes)) {
    for (std::vector<OpenBlock>& place : memory.places) {
      if (!has_kept_) place.clear();
      for (OpenBlock& block : place) block.is_on_air = false;
    }
  }

  const daemon::FapiMac* mac = nullptr;

 private:
  bool chance(double probability) { return random_.uniform() < probability; }
  std::vector<OpenBlock>& blocks_of(UserId ue) { return memory_.places[ue - first_user_]; }
  OpenBlock* find(const PuschPdu& pdu) {
    const auto found = std::ranges::find(blocks_of(pdu.ue), pdu.seq, &OpenBlock::seq);
    return found == blocks_of(pdu.ue).end() ? nullptr : &*found;
  }
  void drop(const PuschPdu& pdu) {
    std::erase_if(blocks_of(pdu.ue), [&](const OpenBlock& block) { return block.seq == pdu.seq; });
  }
  /// Leaves its bytes in `bytes_`.
  Name name_of(UserId ue, const OpenBlock& block) {
    bytes_.resize(protocol::checked_bytes(protocol::block_check_of(scenario_.settings, ue), block_bytes_));
    history::fill_payload(block.payload, bytes_);
    protocol::write_block_check(ue, block.seq, bytes_);
    return {ue, block.seq, history::digest(bytes_)};
  }

  OpenBlock* next_block(UserId ue, fapi::Ues& ues) {
    std::vector<OpenBlock>& blocks = blocks_of(ue);
    const Nanos stay = scenario_.traffic.user_stay;
    if (stay > 0 && record_.has_traffic && ues.may_start(ue) &&
        chance(static_cast<double>(kSlotTime) / static_cast<double>(stay)) && ues.release(ue))
      blocks.clear();
    const auto idle = std::ranges::find(blocks, false, &OpenBlock::is_on_air);
    if (idle != blocks.end()) return &*idle;
    if (!record_.has_traffic || !ues.may_start(ue) || std::ssize(blocks) >= scenario_.harq_processes ||
        !chance(load_in_own_slots_))
      return nullptr;
    return &blocks.emplace_back(OpenBlock{ues.next_seq(ue), random_()});
  }

  std::span<const PuschPdu> ul_tti_request(Slot slot, fapi::Ues& ues) override {
    ues_ = &ues;
    request_.clear();
    for (UserId ue = first_user_; ue - first_user_ < memory_.places.size(); ++ue) {
      const auto start = static_cast<std::uint16_t>(ue % scenario_.settings.users_per_carrier * kPrbs);
      const CarrierId carrier = scenario_.settings.carrier_of(ue);
      if (!scenario_.settings.carries(carrier, Direction::kUplink, slot)) continue;
      OpenBlock* block = start + kPrbs <= scenario_.settings.prbs_of(carrier) ? next_block(ue, ues) : nullptr;
      if (block == nullptr) continue;
      block->is_on_air = true;
      request_.push_back({ue, block->seq, start, kPrbs, kMcs,
                          static_cast<std::uint8_t>(phy::kRedundancyVersions.at(block->transmission))});
    }
    return request_;
  }

  void crc_indication(Slot slot, const PuschPdu& pdu, fapi::TbCrcStatus status) override {
    OpenBlock* block = find(pdu);
    if (block == nullptr) return;
    block->is_on_air = false;
    if (status == fapi::TbCrcStatus::kPass) {
      record_.acked.emplace(name_of(pdu.ue, *block),
                            Ack{record_.runs[boot_], slot_start(slot), memory_.spell});
      record_.last_ack[site_] = slot_start(slot);
      return drop(pdu);
    }
    if (status == fapi::TbCrcStatus::kFail)
      block->transmission = (block->transmission + 1) % phy::kMaxTransmissions;
    // On average after that many, and also when the pool holds a copy whose ACK was lost.
    const int most = scenario_.harq_max_transmissions;
    // A MAC with no patience for a block has none for a user that has never got through.
    if (most == 1 && count_of(pdu.seq) == 0 && status != fapi::TbCrcStatus::kRefused && ues_->release(pdu.ue))
      return blocks_of(pdu.ue).clear();
    if (most > 0 && status != fapi::TbCrcStatus::kRefused && chance(1.0 / most) &&
        ues_->give_up(pdu.ue, pdu.seq))
      drop(pdu);
  }
  void error_indication(Slot /*slot*/, const PuschPdu& pdu, std::string_view /*reason*/) override {
    drop(pdu);
  }
  void ue_ended(UserId ue, Seq /*first*/) override { blocks_of(ue).clear(); }
  bool will_resend(UserId ue, Seq seq) const override {
    return std::ranges::count(memory_.places[ue - first_user_], seq, &OpenBlock::seq) > 0;
  }
  bool has_kept_ues() const override { return has_kept_; }

  Transmission transmission(const phy::Pusch& pusch) override {
    const OpenBlock* block = find(mac->pdu_at(pusch));
    if (block == nullptr) return {};
    record_.sent.insert(name_of(pusch.user, *block));
    return {Bytes(bytes_).first(block_bytes_), chance(scenario_.traffic.target_bler) ? kFadedDb : kClearDb};
  }

  // The rig's radio asks `transmission` instead, and there is no downlink.
  void receive(Slot /*slot*/, const PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

  const Scenario& scenario_;
  double load_in_own_slots_ =
      scenario_.traffic.uplink_load / slot_share(scenario_.settings, Direction::kUplink);
  int site_;
  UserId first_user_;
  Boot boot_;
  SiteMemory& memory_;
  Record& record_;
  Random random_;
  bool has_kept_;
  fapi::Ues* ues_ = nullptr;
  std::vector<PuschPdu> request_;
  std::size_t block_bytes_ = phy::short_block_bytes(kPrbs, kMcs);
  std::vector<std::uint8_t> bytes_;
};

struct SiteParts {
  SiteParts(const Scenario& scenario, int index, node::Host& host, SiteMemory& memory, Record& record)
      : phones(scenario, index, host, memory, record),
        state(scenario.settings, daemon::SurvivingLayout(memory.bytes())),
        kept(memory.bytes().subspan(state.size)),
        log(state.log.front(), host.history()),
        mac(scenario, index, state, log, host.counters(), phones, ru::KeptMemory::has_users(kept)),
        radio(make_radio({scenario.settings.phy, scenario.settings.prbs, false, scenario.seed}, phones)),
        product(ru::make_radio_unit(scenario.settings, index, host, mac, *radio, kept)) {
    phones.mac = &mac;
  }

  void after_turn() {}

  Phones phones;
  daemon::FapiMac::State state;
  MutableBytes kept;
  daemon::UndoLog log;
  daemon::FapiMac mac;
  std::unique_ptr<ru::Radio> radio;
  std::unique_ptr<node::Node> product;
};

}  // namespace

SiteMemory::SiteMemory(const protocol::Settings& settings)
    : places(settings.users_per_site()), pages_(daemon::own_site_bytes(settings), false) {}

SiteMemory::SiteMemory(const SiteMemory& other)
    : places(other.places), has_run(other.has_run), pages_(other.bytes().size(), false) {
  copy_bytes(other.bytes(), bytes().data());
}

bool SiteMemory::has_open_blocks() const {
  return !std::ranges::all_of(places, &std::vector<OpenBlock>::empty);
}

std::unique_ptr<node::Node> make_site(const Scenario& scenario, int index, node::Host& host,
                                      SiteMemory& memory, Record& record) {
  return std::make_unique<daemon::OwningNode<SiteParts>>(scenario, index, host, memory, record);
}

}  // namespace ranpool::rig::witness
