#include "server/storage/readings.h"

namespace ranpool::server {
namespace {

// Only a decoder that passes garbage reaches the first.
constexpr std::size_t kMostVersions = 16;
constexpr std::size_t kMostDecodings = 32;
// A wrong mixture passes a standard block's CRC once in 2^24 tries.
constexpr int kMostMixtures = 256;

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

bool Readings::try_one(const Choice& choice, const phy::Progress& progress, const Check& passes) {
  if (std::ranges::any_of(versions_, [](const auto& known) { return known.empty(); }) ||
      !tried_.insert(choice).second)
    return false;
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
  for (const Choice& decoding : decodings_) {
    if (try_one(complete(decoding), progress, passes)) return true;
  }
  Choice choice(versions_.size(), 1);
  for (int left = kMostMixtures; left > 0; --left) {
    if (try_one(choice, progress, passes)) return true;
    std::size_t index = 0;
    for (; index < choice.size() && choice[index] >= versions_[index].size(); ++index) choice[index] = 1;
    if (index == choice.size()) break;
    ++choice[index];
  }
  return false;
}

}  // namespace ranpool::server
