#include "rig/sim/modelled_disk.h"

#include <algorithm>
#include <utility>

namespace ranpool::rig::sim {
namespace {

constexpr std::size_t kSectorBytes = 512;

}  // namespace

std::map<ModelledDisk::FileNumber, std::size_t> ModelledDisk::files() {
  std::map<FileNumber, std::size_t> sizes;
  for (const auto& [number, bytes] : files_) sizes[number] = bytes.size();
  return sizes;
}

std::optional<ModelledDisk::Contents> ModelledDisk::read(FileNumber file) {
  if (!files_.contains(file)) return std::nullopt;
  Contents contents{files_.at(file)};
  if (const auto spoilt = spoilt_.extract(file)) {
    contents.bytes.resize(std::min(contents.bytes.size(), spoilt.mapped()));
    contents.is_whole = false;
  }
  return contents;
}

void ModelledDisk::start(const Order& order) {
  if (!order_.bytes.empty() && outcome_ == State::kDone) removed_.clear();
  order_ = order;
  outcome_ = State::kDone;
  ends_ = now_() + faults_.sync;
  if (order.remove) removed_.insert(files_.extract(*order.remove));
  if (recycles_ && order.remove && order.offset == 0 && !order.bytes.empty())
    files_[order.file] = removed_[*order.remove];
  if (order.bytes.empty()) return;

  ends_ += faults_.delay +
           static_cast<Nanos>(static_cast<double>(order.bytes.size()) * 1000 / faults_.megabytes_per_s);
  std::vector<std::uint8_t>& file = files_[order.file];
  const Bytes after = Bytes(file).subspan(std::min(order.offset, file.size()));
  const Bytes old = after.first(recycles_ ? std::min(after.size(), order.bytes.size()) : 0);
  overwritten_.assign(old.begin(), old.end());
  file.resize(std::max(file.size(), order.offset + order.bytes.size()));
  std::ranges::copy(order.bytes, &file[order.offset]);
  if (random_.uniform() >= faults_.errors && !faults_.is_full(now_())) return;
  outcome_ = State::kFailed;
  tear();
}

void ModelledDisk::tear() {
  std::vector<std::uint8_t>& file = files_.at(order_.file);
  // The length may have been saved before the bytes, and the sectors in any order.
  if (overwritten_.empty() && random_() % 2 == 0)
    file.resize(order_.offset + random_() % (order_.bytes.size() + 1));
  const double damaged = random_.uniform();
  for (std::size_t at = order_.offset; at < file.size(); at += kSectorBytes) {
    if (random_.uniform() >= damaged * damaged) continue;
    if (const std::size_t from = at - order_.offset; from + kSectorBytes <= overwritten_.size()) {
      std::copy_n(&overwritten_[from], kSectorBytes, &file[at]);
      continue;
    }
    const bool zeros = random_() % 2 == 0;
    std::generate_n(&file[at], std::min(kSectorBytes, file.size() - at),
                    [&] { return static_cast<std::uint8_t>(zeros ? 0 : random_()); });
  }
}

void ModelledDisk::lose_power() {
  if (state() == State::kBusy && !order_.bytes.empty()) {
    tear();
    if (order_.offset == 0 && random_() % 2 == 0) files_.erase(order_.file);
  }
  for (auto& [number, bytes] : std::exchange(removed_, {})) {
    if (random_() % 2 == 0) files_.try_emplace(number, std::move(bytes));
  }
  order_ = {};
  ends_ = kLongAgo;
}

}  // namespace ranpool::rig::sim
