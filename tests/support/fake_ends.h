#pragma once

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/random.h"
#include "history/digest.h"
#include "protocol/block_check.h"
#include "protocol/messages.h"
#include "protocol/pusch_wire.h"
#include "protocol/settings.h"
#include "rig/air/air.h"
#include "ru/radio_unit.h"
#include "support/memory_application.h"
#include "upper/endpoint.h"

/// The two ends of the pool: a site's cells and the upper layers' application.
namespace ranpool::fake {

using Block = std::vector<std::uint8_t>;

inline Block random_bytes(std::uint64_t seed, std::size_t size) {
  Block bytes(size);
  history::fill_payload(seed, bytes);
  return bytes;
}

/// The one right content of a user's block, with its check.
inline Block block_of(UserId user, Seq seq, std::size_t size = 40) {
  Block block = random_bytes(mix(user, seq), size);
  protocol::write_block_check(user, seq, block);
  return block;
}

/// With the redundancy version that a short form has then.
inline void set_transmission(ru::PlannedBlock& block, std::size_t transmission) {
  block.pusch.transmission = static_cast<std::uint8_t>(transmission);
  block.pusch.pdu.rv_index = phy::kRedundancyVersions.at(transmission);
}

/// Plans what the test tells it to, and notes every outcome and every slot that goes on the air.
class Cell final : public ru::Mac, public ru::Radio, private rig::Devices {
 public:
  struct Ended {
    ru::PlannedBlock block;
    ru::Outcome outcome;
  };
  struct Aired {
    CarrierId carrier;
    Slot slot;
    Block bits;  ///< of all sections, back to back
    bool operator==(const Aired&) const = default;
  };

  explicit Cell(const protocol::Settings& settings)
      : settings_(settings), radio_(rig::make_radio({.phy = settings.phy, .prbs = settings.prbs}, *this)) {
    forget();
  }

  /// As when its host reboots.
  void forget() {
    // Unlike a vector's, these pages cost nothing until they are used.
    std::size_t room = ru::kept_memory_bytes(settings_) + 64;
    pages_.reset(std::calloc(room, 1));
    void* start = pages_.get();
    kept = {static_cast<std::uint8_t*>(std::align(64, room - 64, start, room)),
            ru::kept_memory_bytes(settings_)};
    marks.clear();
    begun.clear();
    acked_above.clear();
  }

  /// Adds a block after the last of its carrier. Users are added in order.
  ru::PlannedBlock& add(Slot slot, UserId user, Seq seq, int prbs = 4, int mcs = 10, int layers = 1) {
    std::vector<ru::PlannedBlock>& blocks = plans_[slot];
    phy::Pusch pusch = phy::make_pusch(protocol::uplink_carrier(settings_, settings_.carrier_of(user)), slot,
                                       user, {0, prbs, mcs, 0, layers});
    if (!blocks.empty() && blocks.back().pusch.carrier == pusch.carrier)
      pusch.pdu.rb_start = blocks.back().pusch.pdu.rb_start + blocks.back().pusch.pdu.rb_size;
    blocks.push_back({pusch, seq});
    return blocks.back();
  }

  std::span<const ru::PlannedBlock> plan(Slot slot) override {
    if (before_plan) before_plan(slot);
    planned += plans_[slot].size();
    for (const ru::PlannedBlock& block : plans_[slot]) {
      if (!is_barred) begun[block.pusch.user] = std::max(begun[block.pusch.user], block.seq + 1);
    }
    return plans_[slot];
  }
  void on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) override {
    ended.push_back({block, outcome});
    Seq& mark = marks[block.pusch.user];
    if (outcome.end != history::End::kAcked) return;
    if (block.seq > mark) acked_above.emplace(block.pusch.user, block.seq);
    if (block.seq == mark) ++mark;
    if (on_ack) on_ack(block);
  }
  bool is_idle(UserId user, Seq seq) const override { return idle.contains({user, seq}); }
  bool hears_in_hindsight() const override { return has_hindsight; }
  std::span<const UserId> departures() const override { return departed; }
  void on_vacancy(UserId user, Seq first, Slot /*from*/) override {
    if (first <= mark(user)) return;
    marks[user] = first;
    std::erase(departed, user);
  }
  void dismiss_users() override { has_dismissed = true; }
  void set_barred(bool barred) override { is_barred = barred; }
  bool has_open_blocks() const override { return has_open; }
  Seq mark(UserId user) const override { return marks.contains(user) ? marks.at(user) : 0; }
  Seq next_seq(UserId user) const override {
    return std::max(mark(user), begun.contains(user) ? begun.at(user) : 0);
  }
  bool is_acked(UserId user, Seq seq) const override { return acked_above.contains({user, seq}); }
  std::span<const UserId> giving_up() const override { return givers; }
  bool has_given_up(UserId user, Seq seq) const override { return given_up.contains({user, seq}); }
  Seq given_up_until(UserId user) const override {
    Seq until = mark(user);
    while (has_given_up(user, until)) ++until;
    return until;
  }
  Seq on_safe(UserId user, Seq safe) override {
    const Seq passed = std::clamp(safe, mark(user), given_up_until(user)) - mark(user);
    if (passed == 0) return 0;
    for (marks[user] += passed; acked_above.erase({user, mark(user)}) > 0;) ++marks[user];
    return passed;
  }
  void receive(std::span<const ru::UplinkSection> sections) override { radio_->receive(sections); }
  bool foresees() const override { return knows_ahead; }
  bool prepare(std::span<const ru::DownlinkSection> /*sections*/) override { return can_send; }
  bool transmit(CarrierId carrier, Slot slot, std::span<const ru::DownlinkSection> sections) override {
    if (slot < radio_slot) return false;
    Block bits;
    for (const ru::DownlinkSection& section : sections)
      bits.insert(bits.end(), section.bits.begin(), section.bits.end());
    aired.push_back({carrier, slot, std::move(bits)});
    if (on_transmit) on_transmit(sections);
    return true;
  }

  Slot radio_slot = slot_at(kLongAgo);  ///< by the radio's own clock, which refuses earlier ones
  std::function<void(Slot)> before_plan;
  std::function<void(const ru::PlannedBlock&)> on_ack;
  std::function<void(std::span<const ru::DownlinkSection>)> on_transmit;
  /// May change what a device is about to send.
  std::function<void(const ru::PlannedBlock&, Block& bytes, double& snr_db)> on_air;
  bool can_send = true;
  bool knows_ahead = false;
  bool is_barred = false;
  bool has_open = false;
  bool has_dismissed = false;
  bool has_hindsight = true;
  MutableBytes kept;
  std::map<UserId, Seq> marks;
  std::map<UserId, Seq> begun;
  std::set<std::pair<UserId, Seq>> acked_above;
  std::set<std::pair<UserId, Seq>> given_up;
  std::set<std::pair<UserId, Seq>> idle;
  std::vector<UserId> givers;
  std::vector<UserId> departed;
  std::size_t planned = 0;
  std::vector<Ended> ended;
  std::vector<Aired> aired;

 private:
  rig::Transmission transmission(const phy::Pusch& pusch) override {
    const ru::PlannedBlock& block =
        *std::ranges::find(plans_[pusch.slot], pusch.user, [](const auto& one) { return one.pusch.user; });
    sending_ = block_of(pusch.user, block.seq,
                        protocol::checked_bytes(settings_.carrier(pusch.carrier).block_check, pusch.bytes()));
    sending_.resize(pusch.bytes());
    double snr_db = 35;
    if (on_air) on_air(block, sending_, snr_db);
    return {sending_, snr_db};
  }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

  const protocol::Settings& settings_;
  std::unique_ptr<ru::Radio> radio_;
  std::map<Slot, std::vector<ru::PlannedBlock>> plans_;
  Block sending_;
  std::unique_ptr<void, decltype(&std::free)> pages_{nullptr, &std::free};
};

/// Keeps what it is given, across restarts of its endpoint, and submits what the test tells it to.
class Application final : public MemoryApplication {
 public:
  struct Delivered {
    UserId user;
    Seq seq;
    Block bytes;
    bool operator==(const Delivered&) const = default;
  };
  struct Gap {
    UserId user;
    Seq seq;
    Seq next;
    bool operator==(const Gap&) const = default;
  };

  struct Recovered {
    Delivered block;
    upper::Flags flags;
    RunId run = 0;
    bool operator==(const Recovered&) const = default;
  };
  struct End {
    UserId user;
    Generation generation;
    bool is_settled = true;
    bool operator==(const End&) const = default;
  };

  const upper::DownlinkBlock& add(CarrierId carrier, Slot slot, UserId user, int first_prb, int prbs,
                                  int mcs) {
    const Block& bytes =
        payloads_.emplace_back(random_bytes(mix(slot, user), phy::short_block_bytes(prbs, mcs)));
    std::vector<upper::DownlinkBlock>& blocks = downlink_[{carrier, slot}];
    blocks.push_back({user, static_cast<std::uint16_t>(first_prb), static_cast<std::uint16_t>(prbs),
                      static_cast<std::uint8_t>(mcs), bytes});
    return blocks.back();
  }
  const upper::DownlinkBlock& add(CarrierId carrier, Slot slot, UserId user, const phy::Pdsch& pdsch) {
    const Block& bytes = payloads_.emplace_back(random_bytes(mix(slot, user), pdsch.pdu.tb_size));
    return downlink_[{carrier, slot}].emplace_back(
        upper::DownlinkBlock{.user = user, .bytes = bytes, .pdsch = &pdschs_.emplace_back(pdsch)});
  }

  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    delivered.push_back({block.user, block.seq, {block.bytes.begin(), block.bytes.end()}});
    received.push_back(block);
    received.back().bytes = {};
    note(entry, now);
  }
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override {
    late.push_back({{block.user, block.seq, {block.bytes.begin(), block.bytes.end()}}, flags, block.run});
    note(entry, now);
  }
  void attached(const upper::User& user) override { present[user.place] = user.generation; }
  bool wants_blank_slots() const override { return blanks.has_value(); }
  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    blanks.value().emplace_back(carrier, slot, is_certain);
  }
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    in_doubt.push_back({block.user, block.seq});
    deliver(block, entry, now);
  }
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    gaps.push_back({range.user, range.seq, range.next});
    note(entry, now);
  }
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override {
    ends.push_back({user.place, user.generation, is_settled});
    note(entry, now);
  }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    const auto found = downlink_.find({carrier, slot});
    if (found == downlink_.end()) return {};
    return found->second;
  }

  void downlink_rejected(CarrierId carrier, Slot slot, std::string_view reason) override {
    rejected.emplace_back(carrier, slot, reason);
  }

  std::vector<std::tuple<CarrierId, Slot, std::string>> rejected;
  std::vector<Delivered> delivered;
  std::vector<upper::Block> received;  ///< the same, without their bytes
  std::vector<Recovered> late;
  std::optional<std::vector<std::tuple<CarrierId, Slot, bool>>> blanks;
  std::vector<End> ends;
  std::vector<protocol::BlockId> in_doubt;
  std::vector<Gap> gaps;
  std::map<UserId, Generation> present;

 private:
  std::vector<Block> payloads_;
  std::deque<phy::Pdsch> pdschs_;
  std::map<std::pair<CarrierId, Slot>, std::vector<upper::DownlinkBlock>> downlink_;
};

}  // namespace ranpool::fake
