#include "rig/sim/machine.h"

#include <stdexcept>

#include "protocol/clock_check.h"
#include "rig/assembly/assembly.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

constexpr std::uint32_t kAlarm = ~std::uint32_t{0};
constexpr std::uint64_t kDiskSeed = 0x6469736B;
constexpr std::uint32_t kFirstStart = kAlarm - 1;
// A node that asks for its next turn at once must not stop the clock.
constexpr Nanos kLeastTurnGap = 100;

}  // namespace

Machine::Machine(const World& world, NodeId id)
    : Actor(&world.lane),
      world_(world),
      id_(id),
      recorder_(world.run_dir.empty() ? history::BufferRecorder(id)
                                      : history::BufferRecorder(id, world.run_dir)),
      pages_(surviving_bytes(world.scenario, id) + 1, false),  // a server has none, and no mapping is empty
      surviving_(pages_.bytes().first(pages_.bytes().size() - 1)),
      disk_([this] { return now(); }, disk_faults(world.scenario, id),
            mix(mix(world.scenario.seed, kDiskSeed), id.raw()),
            id.kind() == NodeKind::kServer && world.scenario.settings.acks_after_disk()) {
  air_clock_.set(0, 0);
}

void Machine::start_at(Nanos time) { expect(time, kFirstStart); }

void Machine::start() {
  node_.reset();
  damaged_.reset();
  world_.map.start(counters_, folder_);
  recorder_.begin_life(++starts_);
  ++life_;
  boot_ = boot_from(mix(mix(world_.scenario.seed, id_.raw()), starts_ + (world_.serial << 32)));
  senders_.emplace();
  alive_ = true;
  clock_ = timer_ = kLongAgo;
  begin_turn();
  const protocol::Settings* settings = &world_.map.settings_at_start();
  if (world_.storage != nullptr) {
    node_ = make_sharing_upper(
        world_.scenario, id_.index(), *this, surviving_,
        std::make_shared<ModelledLedgers>(*world_.storage, disk_faults(world_.scenario, id_)), settings);
  } else {
    node_ = world_.make_node ? world_.make_node(*this)
                             : make_node(world_.scenario, id_, *this, surviving_, settings);
  }
  arm_timer();
}

// A real node saves it each second, with a margin.
void Machine::save_lead() {
  if (alive_ && now() >= lead_saved_from_ && node::AirClock::is_set(clock()))
    last_lead_ = protocol::ClockCheck::lead_to_save(-host_clock_lead(), clock());
}

void Machine::shift_clock(Nanos by) {
  constexpr Nanos kToSave = millis(5);
  save_lead();
  host_offset_ += by;
  lead_saved_from_ = now() + kToSave;
}

// The node itself goes at the next start, since a tap may kill a machine in the middle of its sending.
void Machine::kill() {
  save_lead();
  alive_ = paused_ = false;
  ++epoch_;
  alarm_ = kNever;
  socket_ = {};
  disk_.lose_power();
  counters_.end_life();
}

void Machine::reboot(const StateFolder& found) {
  node_.reset();
  world_.map.reboot();
  life_ = found.life;
  air_clock_.forget();
  if (found.folder != 0) folder_ = found.folder;
  if (found.configuration) world_.map.put_back(*found.configuration);
  if (found.known_folders) world_.map.put_back(*found.known_folders);
  if (found.spool) disk_.put_back(*found.spool);
  after_reboot(world_.scenario, id_, surviving_);
}

void Machine::pause() {
  paused_ = true;
  ++epoch_;
  alarm_ = kNever;
}

void Machine::resume() {
  paused_ = false;
  arm_timer();
  wake();
}

void Machine::receive(Arrival arrival) {
  if (!alive_) return;
  if (!enqueue(std::move(arrival))) ++socket_drops_;
  if (!paused_) wake();
}

void Machine::expect(Nanos at, std::uint32_t what) {
  world_.lane.add(at, this, std::uint64_t{epoch_} << 32 | what);
}

void Machine::happen(Happening& happening) {
  if (happening.packet)
    return receive({std::move(happening.packet), happening.at, happening.tag != Fabric::kDamaged});
  if (happening.tag >> 32 != epoch_) return;
  const auto what = static_cast<std::uint32_t>(happening.tag);
  if (what == kFirstStart) return start();
  if (what != kAlarm) return on_expected(what);
  if (happening.at != alarm_) return;
  alarm_ = kNever;
  timer_due() ? wake() : arm_timer();
}

void Machine::arm_timer() {
  const Nanos at = std::max(timer_ - clock_offset(), now() + kLeastTurnGap);
  if (timer_ >= kNever || at >= alarm_) return;
  alarm_ = at;
  expect(at, kAlarm);
}

void Machine::begin_turn() {
  clock_ = clock();
  date_events(0);
  recorder_.set_last_act(now());
}

bool Machine::lend_damaged(const Packet& packet, Buffer& memory, node::Datagram& datagram) {
  if (packet.sealed.empty() || id_.kind() != NodeKind::kServer) return false;
  if (!damaged_) damaged_.emplace(world_.scenario.settings.sites);
  return damaged_->lend(packet, memory, datagram);
}

void Machine::hand_in(const Arrival& arrival, node::Node& node) {
  counters_.add(Counter::datagrams_in);
  const Packet& packet = *arrival.packet;
  node::Datagram datagram{packet.envelope, packet.messages, arrival.at};
  Buffer memory;
  if (!packet.envelope.is_for(id_) || (!arrival.authentic && !lend_damaged(packet, memory, datagram)))
    return counters_.add(Counter::rejected_datagrams);
  using Age = live::Senders::Age;
  const Nanos arrived = clock_ - (now() - arrival.at);
  // The filter would hide a gate that cannot tell old slots from new.
  const Age age = world_.scenario.settings.planted_bug == protocol::PlantedBug::kWrappedSlot
                      ? Age::kFresh
                      : senders_->judge(datagram, arrived);
  if (age == Age::kReplay) return counters_.add(Counter::replayed_datagrams);
  datagram.envelope.is_fresh = age == Age::kFresh;
  if (datagram.envelope.is_fresh) counters_.add(Counter::fresh_datagrams);
  datagram.arrived = arrived;
  node.on_datagram(datagram, clock_);
}

void Machine::end_turn() {
  timer_ = node_->on_time(clock_);
  arm_timer();
}

void Machine::send(Bytes datagram) {
  const auto envelope = node::read_envelope(datagram);
  if (!envelope || datagram.size() + node::kTagBytes > node::kMaxDatagramBytes)
    throw std::logic_error(id_.name() + " sent a datagram that is too long or has no envelope");
  outbox_.emplace_back(new Packet(*envelope, datagram.subspan(node::kEnvelopeBytes)));
  counters_.add(Counter::datagrams_out);
  counters_.add(Counter::bytes_out, static_cast<std::int64_t>(outbox_.back()->size()));
}

}  // namespace ranpool::rig::sim
