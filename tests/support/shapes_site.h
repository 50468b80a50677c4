#pragma once

#include <gtest/gtest.h>

#include <atomic>

#include "ru/fapi.h"
#include "support/fake_ends.h"
#include "support/standard_shapes.h"

namespace ranpool::shapes {

/// Has a UE for each shape, which sends one block at a time. A carrier has one PDU in a slot.
class ShapesSite : public fapi::Site {
 public:
  static constexpr int kUsersPerCarrier = 24;

  struct Ue {
    Shape shape;
    UserId place = 0;
    std::optional<Seq> open = {};
    std::size_t failures = 0;  ///< of its latest block
    bool is_on_air = false;
    std::vector<Seq> passed = {};

    const nr::PuschPdu& pdu() const { return shape.transmissions[failures % shape.transmissions.size()]; }
    bool is_at_its_last() const { return failures + 1 == shape.transmissions.size(); }
    fake::Block block(Seq seq) const { return fake::block_of(place, seq, pdu().tb_size); }
  };

  ShapesSite() {
    for (const Shape& shape : standard_shapes())
      ues.push_back({shape, static_cast<UserId>(shape.carrier * kUsersPerCarrier + ues.size())});
  }

  std::span<const fapi::PuschPdu> ul_tti_request(Slot slot, fapi::Ues& numbers) override {
    is_all_safe = std::ranges::all_of(ues, [&](const Ue& ue) { return numbers.is_safe(ue.place); });
    request_.clear();
    for (CarrierId carrier = 0; carrier < kCarriers.size(); ++carrier) {
      const auto ue = std::ranges::find_if(ues, [&](const Ue& one) {
        return one.shape.carrier == carrier && !one.is_on_air && one.passed.size() < blocks_each &&
               numbers.may_start(one.place) && !(holds_the_last && one.is_at_its_last());
      });
      if (ue == ues.end() || !kCarriers[carrier].names_a_slot(Direction::kUplink, slot)) continue;
      if (!ue->open) {
        ue->open = numbers.next_seq(ue->place);
        ue->failures = 0;
      }
      ue->is_on_air = has_sent_ = true;
      request_.push_back({.ue = ue->place, .seq = *ue->open, .whole = ue->pdu()});
    }
    return request_;
  }
  void crc_indication(Slot /*slot*/, const fapi::PuschPdu& pdu, fapi::TbCrcStatus status) override {
    Ue& ue = ue_of(pdu);
    ue.is_on_air = false;
    if (status == fapi::TbCrcStatus::kFail) ++ue.failures;
    if (status != fapi::TbCrcStatus::kPass) return;
    ue.open.reset();
    ue.passed.push_back(pdu.seq);
    is_all_safe = false;
    ++passes;
  }
  void error_indication(Slot /*slot*/, const fapi::PuschPdu& pdu, std::string_view reason) override {
    ADD_FAILURE() << ue_of(pdu).shape.name << ": " << reason;
  }
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return true; }
  bool has_kept_ues() const override { return has_sent_; }
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }

  void expect_each_delivered_once(const fake::Application& application) const {
    for (const Ue& ue : ues) {
      EXPECT_EQ(ue.passed.size(), blocks_each) << ue.shape.name;
      for (const Seq seq : ue.passed) {
        const fake::Application::Delivered block{ue.place, seq, ue.block(seq)};
        EXPECT_EQ(std::ranges::count(application.delivered, block), 1) << ue.shape.name;
      }
    }
    EXPECT_EQ(application.delivered.size(), passes);
  }

  std::vector<Ue> ues;
  /// Each UE stops before the transmission that will pass.
  bool holds_the_last = false;
  // Another thread may use these three.
  std::atomic<std::size_t> blocks_each = 1;
  std::atomic<std::size_t> passes = 0;
  std::atomic<bool> is_all_safe = false;

 protected:
  Ue& ue_of(const fapi::PuschPdu& pdu) { return ues.at(pdu.ue % kUsersPerCarrier); }

 private:
  std::vector<fapi::PuschPdu> request_;
  bool has_sent_ = false;
};

}  // namespace ranpool::shapes
