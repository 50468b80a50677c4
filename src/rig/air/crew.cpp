#include "rig/air/crew.h"

#include "base/spin_lock.h"
#include "protocol/composer.h"

namespace ranpool::rig {

class AirCrew::Radio final : public site::Radio {
 public:
  Radio(AirCrew& crew, Devices& devices)
      : crew_(crew), devices_(devices), own_(rig::make_radio(crew.config_, devices)) {}

  bool has_samples(const phy::Pusch& pusch, int /*symbols*/) override {
    // A narrower one is made sooner than it is handed over. Phones that share PRBs are made together.
    constexpr int kLeastAntennaPrbs = 128;
    if (pusch.pdu.rb_size * pusch.antennas < kLeastAntennaPrbs || pusch.antennas > nr::kMaxAntennas)
      return true;
    const Task* task = crew_.find(pusch);
    if (task == nullptr) task = crew_.begin(pusch, devices_.transmission(pusch));
    return task == nullptr || task->is_done;
  }

  void receive(std::span<const site::UplinkSection> sections) override {
    rest_.clear();
    for (const site::UplinkSection& section : sections) {
      const Task* task = crew_.find(section.pusch);
      if (task != nullptr && task->is_done && task->section.width == section.width &&
          section.sharing.empty() && section.to_symbol - section.from_symbol == kSymbolsPerSlot) {
        std::ranges::copy(task->section.samples, section.samples.begin());
      } else {
        rest_.push_back(section);
      }
    }
    own_->receive(rest_);
  }

  bool foresees() const override { return true; }
  bool transmit(CarrierId carrier, Slot slot, std::span<const site::DownlinkSection> sections) override {
    return own_->transmit(carrier, slot, sections);
  }

 private:
  AirCrew& crew_;
  Devices& devices_;
  std::unique_ptr<site::Radio> own_;
  std::vector<site::UplinkSection> rest_;
};

AirCrew::AirCrew(const AirConfig& config, const protocol::Settings& settings, int threads,
                 const std::function<void(int)>& settle)
    : config_(config), settings_(settings) {
  const std::size_t widest = phy::sample_bytes(nr::kMaxAntennas, settings.prbs, 16) + phy::kReadPadding;
  for (Task& task : tasks_) {
    task.radio = rig::make_radio(config, task);
    // Touched now, and not on the slot path.
    task.samples.resize(widest);
    task.block.resize(widest / 4);
  }
  for (int number = 0; number < threads; ++number) {
    threads_.emplace_back([this, settle, number](const std::stop_token& stop) {
      settle(number);
      prepare_thread_for_air(config_.phy);
      work(stop);
    });
  }
}

std::unique_ptr<site::Radio> AirCrew::make_radio(Devices& devices) {
  if (config_.time_samples || config_.phy.samples_carry_payload()) return rig::make_radio(config_, devices);
  return std::make_unique<Radio>(*this, devices);
}

AirCrew::Task* AirCrew::find(const phy::Pusch& pusch) {
  const auto found = std::ranges::find_if(tasks_, [&](const Task& task) {
    const phy::Pusch& its = task.section.pusch;
    return its.slot == pusch.slot && its.user == pusch.user && task.section.width != 0;
  });
  return found == tasks_.end() ? nullptr : &*found;
}

AirCrew::Task* AirCrew::begin(const phy::Pusch& pusch, Transmission sent) {
  Task& task = tasks_[begun_ % tasks_.size()];
  // An open slot's samples may still be asked for, and would be begun again without end.
  constexpr Slot kOpenSlots = 4;
  if (!task.is_done ||
      (task.section.width != 0 && std::abs(pusch.slot - task.section.pusch.slot) < kOpenSlots))
    return nullptr;
  const fronthaul::Section usual = protocol::uplink_section(settings_, pusch);
  task.samples.resize(std::max(task.samples.size(), usual.bytes() + phy::kReadPadding));
  task.section = {pusch, usual.width, std::span(task.samples).first(usual.bytes())};
  task.block.assign(sent.block.begin(), sent.block.end());
  task.snr_db = sent.snr_db;
  task.is_done = false;
  ++begun_;
  return &task;
}

void AirCrew::work(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::size_t next = taken_;
    if (next == begun_ || !taken_.compare_exchange_weak(next, next + 1)) {
      spin_pause();
      continue;
    }
    Task& task = tasks_[next % tasks_.size()];
    task.radio->receive({&task.section, 1});
    task.is_done = true;
  }
}

}  // namespace ranpool::rig
