#include "rig/check/event_lines.h"

#include <fmt/compile.h>

#include "rig/check/user_number.h"

namespace ranpool::rig {
namespace {

constexpr std::array<std::string_view, 4> kEndNames = {"acked", "failed", "refused", "missed"};
constexpr std::array<std::string_view, 5> kStepNames = {"leave", "dismiss", "orphan", "end", "aside"};

/// Rounds down, so that no two times change places.
std::int64_t us(Nanos time) { return time / micros(1) - (time % micros(1) < 0 ? 1 : 0); }

/// Several times as fast as a format's own padding.
class Hex {
 public:
  explicit Hex(std::uint64_t value) {
    for (auto digit = digits_.rbegin(); digit != digits_.rend(); ++digit, value >>= 4) {
      *digit = "0123456789abcdef"[value & 15];
    }
  }
  std::string_view text() const { return {digits_.data(), digits_.size()}; }

 private:
  std::array<char, 16> digits_{};
};

}  // namespace

std::uint64_t EventLines::user_of(const auto& event) const {
  return user_number(settings_, event.user, event.seq);
}

void EventLines::line(std::string_view event, const auto& format, const auto&... values) {
  std::array<char, 512> text;  // the longest line, with every number at its limit, is under 400
  char* end = fmt::format_to(text.data(), FMT_COMPILE(R"({{"ev":"{}","node":"{}",)"), event, node_);
  end = fmt::format_to(end, format, values...);
  *end++ = '}';
  *end++ = '\n';
  out_.append(text.data(), end - text.data());
}

void EventLines::add(const history::StoredAttempt& event, bool with_sending) {
  std::string sent = with_sending && event.samples_sent != kNever
                         ? fmt::format(FMT_COMPILE(R"(,"sent_us":{})"), us(event.samples_sent))
                         : "";
  if (with_sending && event.stretch != 0)
    sent += fmt::format(FMT_COMPILE(R"(,"stretch_us":{})"), us(event.stretch));
  if (event.is_unanswered) sent += R"(,"unanswered":true)";
  line(
      "attempt",
      FMT_COMPILE(R"("carrier":{},"slot":{},"user":{},"seq":{},"digest":"{}","end":"{}","t_us":{},)"
                  R"("deadline_us":{},"prbs":{},"mcs":{},"layers":{},"transmission":{},"server":"{}"{}{}{})"),
      settings_.carrier_of(event.user), event.slot, user_of(event), count_of(event.seq),
      Hex(event.digest).text(), kEndNames[static_cast<std::size_t>(event.end)], us(event.t),
      us(settings_.deadline_of(event.slot) - event.clock_offset), event.prbs, event.mcs, event.layers(),
      event.transmission, event.server.name(), std::string_view(event.gives_up ? R"(,"gives_up":true)" : ""),
      std::string_view(event.held_back ? R"(,"held_back":true)" : ""), sent);
}

void EventLines::add(const history::Hold& event) {
  const std::string life = life_ == 0 ? "" : fmt::format(FMT_COMPILE(R"("life":{},)"), life_);
  line("hold", FMT_COMPILE(R"({}"user":{},"seq":{},"digest":"{}","t_us":{})"), life, user_of(event),
       count_of(event.seq), Hex(event.digest).text(), us(event.t));
}

void EventLines::add(const history::Acknowledge& event) {
  line("acknowledge", FMT_COMPILE(R"("slot":{},"user":{},"seq":{},"heard_from":"{}")"), event.slot,
       user_of(event), count_of(event.seq), event.heard_from.name());
}

void EventLines::add(const history::Takeover& event) {
  line("takeover", FMT_COMPILE(R"("slot":{},"place":{},"t_us":{})"), event.slot, event.user, us(event.t));
}

void EventLines::add(const history::Combine& event) {
  line("combine", FMT_COMPILE(R"("slot":{},"user":{},"seq":{},"wanted":{},"held":{})"), event.slot,
       user_of(event), count_of(event.seq), event.wanted, event.held);
}

void EventLines::add(const history::Deliver& event) {
  line("deliver", FMT_COMPILE(R"("user":{},"seq":{},"digest":"{}","t_us":{}{})"), user_of(event),
       count_of(event.seq), Hex(event.digest).text(), us(event.t),
       std::string_view(event.in_doubt ? R"(,"in_doubt":true)" : ""));
}

void EventLines::add(const history::Gap& event) {
  line("gap", FMT_COMPILE(R"("user":{},"seq":{},"next":{},"t_us":{}{})"), user_of(event), count_of(event.seq),
       count_of(event.next), us(event.t), std::string_view(event.is_given_up ? R"(,"given_up":true)" : ""));
}

void EventLines::add(const history::Recovered& event) {
  line("recovered",
       FMT_COMPILE(R"("user":{},"seq":{},"digest":"{}","t_us":{},"in_doubt":{},"may_repeat":{})"),
       user_of(event), count_of(event.seq), Hex(event.digest).text(), us(event.t), event.in_doubt,
       event.may_repeat);
}

void EventLines::add(const history::Noted& event) {
  line(event.is_found ? "resume" : "note", FMT_COMPILE(R"("site":{},"ledger":"{}","t_us":{})"), event.site,
       Hex(event.ledger).text(), us(event.t));
}

void EventLines::add_undo(CarrierId carrier, std::size_t calls, Nanos t) {
  line("undo", FMT_COMPILE(R"("carrier":{},"calls":{},"t_us":{})"), carrier, calls, us(t));
}

void EventLines::add(const history::Rewind& event) {
  line("rewind", FMT_COMPILE(R"("user":{},"place":{},"seq":{},"t_us":{})"), user_of(event), event.user,
       count_of(event.seq), us(event.t));
}

void EventLines::add(const history::Forgot& event) {
  line("forgot", FMT_COMPILE(R"("t_us":{})"), us(event.t));
}

void EventLines::add(const history::Ending& event) {
  line(kStepNames[static_cast<std::size_t>(event.step)],
       FMT_COMPILE(R"("user":{},"place":{},"seq":{},"t_us":{}{})"), user_of(event), event.user,
       count_of(event.seq), us(event.t), std::string_view(event.is_unsettled ? R"(,"unsettled":true)" : ""));
}

namespace {
constexpr auto kSlotFields = [] { return FMT_COMPILE(R"("carrier":{},"slot":{},"digest":"{}")"); };
}

void EventLines::add(const history::Air& event) {
  line("air", kSlotFields(), event.carrier, event.slot, Hex(event.digest).text());
}

void EventLines::add_submission(CarrierId carrier, Slot slot, std::uint64_t digest) {
  line("submit", kSlotFields(), carrier, slot, Hex(digest).text());
}

void EventLines::add(const history::Late& event) {
  const std::string whose = event.sites != 0
                                ? fmt::format(FMT_COMPILE(R"(,"first_site":{},"sites":"{}","uplink":{})"),
                                              event.first_site, Hex(event.sites).text(), event.is_uplink)
                                : "";
  line("late", FMT_COMPILE(R"("from_us":{},"to_us":{}{})"), us(event.from), us(event.to), whose);
}

void EventLines::add(const history::PlaysLoss& event) {
  line("plays_loss", FMT_COMPILE(R"("from_us":{})"), us(event.start));
}

void EventLines::add(const history::LostPacket& event) {
  line("lost_packet", FMT_COMPILE(R"("site":{},"slot":{})"), event.site, event.slot);
}

void EventLines::add(const history::Start& event) { line("start", FMT_COMPILE(R"("life":{})"), event.life); }

}  // namespace ranpool::rig
