#include "server/storage/readings.h"

namespace ranpool::server {
namespace {

// Only a decoder that passes garbage reaches the first.
constexpr std::size_t kMostVersions = 16;
constexpr std::size_t kMostDecodings = 32;
// A wrong mixture passes a standard block's CRC once in 2^24 tries.
constexpr std::size_t kMostMixtures = 256;
// Bounds the time of one search.
constexpr std::size_t kMostOverlays = 1024;

}  // namespace

bool Readings::add(const phy::Progress& progress, const nr::TransportFormat& format) {
  versions_.resize(format.code_blocks);
  Choice choice(versions_.size());
  for (int index = 0; index < format.code_blocks; ++index) {
    if (!progress.passed(index)) continue;
    const std::size_t size = format.segment_bytes();
    const Bytes bytes = progress.block().subspan(index * size, size);
    auto& known = versions_[index];
    const std::size_t version =
        std::ranges::find_if(known, [&](Bytes one) { return std::ranges::equal(one, bytes); }) -
        known.begin();
    if (version == kMostVersions) continue;
    if (version == known.size()) known.emplace_back(bytes.begin(), bytes.end());
    choice[index] = static_cast<std::uint8_t>(version + 1);
  }
  if (std::ranges::count(decodings_, choice) > 0) return false;
  // The likeliest come first.
  if (decodings_.size() == kMostDecodings) decodings_.pop_back();
  decodings_.push_back(std::move(choice));
  return true;
}

// What one decoding passes is nearly always of one block. So holes are filled from the decodings that
// contradict the least of what is there, and confirm the most.
Readings::Choice Readings::complete(Choice choice) const {
  for (;;) {
    const Choice* best = nullptr;
    std::pair<int, int> best_fit;
    for (const Choice& other : decodings_) {
      bool fills = false;
      std::pair fit(0, 0);
      for (std::size_t index = 0; index < choice.size(); ++index) {
        if (other[index] == 0) continue;
        fills |= choice[index] == 0;
        fit.first -= choice[index] != 0 && choice[index] != other[index] ? 1 : 0;
        fit.second += choice[index] == other[index] ? 1 : 0;
      }
      if (!fills || (best != nullptr && fit <= best_fit)) continue;
      best = &other;
      best_fit = fit;
    }
    for (std::size_t index = 0; index < choice.size(); ++index) {
      if (choice[index] == 0) choice[index] = best != nullptr ? (*best)[index] : 1;
    }
    if (best == nullptr) return choice;
  }
}

bool Readings::lacks_a_code_block() const {
  return std::ranges::any_of(versions_, [](const auto& known) { return known.empty(); });
}

// A server keeps each code block from the first decoding that passes it. So the block that it acknowledged is
// one decoding with its holes filled from a second, those that are left from a third, and so on.
std::vector<Readings::Choice> Readings::overlays() const {
  std::vector<Choice> all(1, Choice(versions_.size()));
  std::set<Choice> seen(all.begin(), all.end());
  for (std::size_t next = 0; next < all.size() && all.size() < kMostOverlays; ++next) {
    for (Choice filled : decodings_) {
      std::ranges::transform(all[next], filled, filled.begin(),
                             [](std::uint8_t kept, std::uint8_t later) { return kept != 0 ? kept : later; });
      if (seen.insert(filled).second) all.push_back(std::move(filled));
    }
  }
  std::erase_if(all, [](const Choice& choice) { return std::ranges::count(choice, 0) > 0; });
  return all;
}

bool Readings::try_one(const Choice& choice, const phy::Progress& progress, const Check& passes) {
  if (lacks_a_code_block() || !tried_.insert(choice).second) return false;
  for (std::size_t index = 0; index < choice.size(); ++index) {
    const Bytes bytes = versions_[index][choice[index] - 1];
    copy_bytes(bytes, progress.block().data() + index * bytes.size());
    progress.record(static_cast<int>(index), true);
  }
  return passes();
}

bool Readings::try_latest(const phy::Progress& progress, const Check& passes) {
  return try_one(complete(decodings_.back()), progress, passes);
}

bool Readings::try_all(const phy::Progress& progress, const Check& passes) {
  if (lacks_a_code_block()) return false;
  for (const Choice& decoding : decodings_) {
    if (try_one(complete(decoding), progress, passes)) return true;
  }
  const std::size_t enough = tried_.size() + kMostMixtures;
  for (const Choice& overlay : overlays()) {
    if (tried_.size() < enough && try_one(overlay, progress, passes)) return true;
  }
  Choice choice(versions_.size(), 1);
  for (std::size_t left = kMostMixtures; left > 0 && tried_.size() < enough; --left) {
    if (try_one(choice, progress, passes)) return true;
    std::size_t index = 0;
    for (; index < choice.size() && choice[index] >= versions_[index].size(); ++index) choice[index] = 1;
    if (index == choice.size()) break;
    ++choice[index];
  }
  return false;
}

}  // namespace ranpool::server
