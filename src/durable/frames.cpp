#include "durable/frames.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/error.h"
#include "history/digest.h"

namespace ranpool::durable {
namespace {

constexpr std::size_t kAlignment = 8;

std::size_t frame_bytes(std::size_t body) {
  return sizeof(FrameHead) + (body + kAlignment - 1) / kAlignment * kAlignment;
}

std::uint64_t check_of(const FrameHead& head, std::uint64_t salt, std::uint64_t offset) {
  return history::digest(bytes_of(std::array{salt, offset, head.body_check, head.synced, head.size}));
}

FrameHead head_at(Bytes bytes, std::size_t offset) {
  FrameHead head;
  std::memcpy(&head, &bytes[offset], sizeof head);
  return head;
}

std::optional<FrameHead> checked_head_at(Bytes file, std::uint64_t salt, std::size_t offset) {
  if (offset + sizeof(FrameHead) > file.size()) return std::nullopt;
  const FrameHead head = head_at(file, offset);
  return head.check == check_of(head, salt, offset) ? std::optional(head) : std::nullopt;
}

}  // namespace

void Batch::add(Bytes first, Bytes second) {
  const FrameHead head{.size = first.size() + second.size()};
  const std::size_t end = bytes_.size() + frame_bytes(head.size);
  for (const Bytes part : {bytes_of(head), first, second})
    bytes_.insert(bytes_.end(), part.begin(), part.end());
  bytes_.resize(end);
}

void Batch::add(const Batch& more) { bytes_.insert(bytes_.end(), more.bytes_.begin(), more.bytes_.end()); }

std::size_t Batch::add_some(const Batch& from, std::size_t& at, std::size_t most) {
  const std::size_t first = at;
  std::size_t frames = 0;
  for (; frames < most && at < from.bytes(); ++frames) at += frame_bytes(head_at(from.bytes_, at).size);
  const Bytes taken = Bytes(from.bytes_).subspan(first, at - first);
  bytes_.insert(bytes_.end(), taken.begin(), taken.end());
  return frames;
}

Bytes Batch::place(std::uint64_t salt, std::uint64_t offset, std::uint64_t synced) {
  for (std::size_t at = 0; at < bytes_.size();) {
    FrameHead head = head_at(bytes_, at);
    head.body_check = history::digest(Bytes(bytes_).subspan(at + sizeof head, head.size));
    head.synced = synced;
    head.check = check_of(head, salt, offset + at);
    std::memcpy(&bytes_[at], &head, sizeof head);
    at += frame_bytes(head.size);
  }
  return bytes_;
}

void Batch::for_each(const std::function<void(Bytes body)>& visit) const {
  for (std::size_t at = 0; at < bytes_.size();) {
    const std::size_t size = head_at(bytes_, at).size;
    visit(Bytes(bytes_).subspan(at + sizeof(FrameHead), size));
    at += frame_bytes(size);
  }
}

bool is_sequel(Bytes file) {
  const Bytes magic = bytes_of(FileHead::kSequelMagic);
  return file.size() >= magic.size() && std::ranges::equal(file.first(magic.size()), magic);
}

std::vector<Bytes> read_frames(Bytes file) {
  FileHead start;
  if (file.size() < sizeof start) throw InputError(fmt::format("it is cut short at byte {}", file.size()));
  std::memcpy(&start, file.data(), sizeof start);
  if (start.magic != FileHead::kMagic && !is_sequel(file))
    throw InputError("it does not begin as a log of this release does");

  std::vector<Bytes> bodies;
  std::size_t end = sizeof start;
  while (const std::optional<FrameHead> head = checked_head_at(file, start.salt, end)) {
    const Bytes rest = file.subspan(end + sizeof *head);
    if (head->size > rest.size() || head->body_check != history::digest(rest.first(head->size))) break;
    if (head->size > 0) bodies.push_back(rest.first(head->size));
    end += frame_bytes(head->size);
  }
  if (bodies.empty()) throw InputError("its checkpoint is cut short, or fails its checksum");
  for (std::size_t at = end; at < file.size(); at += kAlignment) {
    const std::optional<FrameHead> later = checked_head_at(file, start.salt, at);
    if (later && later->synced > end)
      throw InputError(fmt::format("the record at byte {} was synced, and now fails its checksum", end));
  }
  return bodies;
}

}  // namespace ranpool::durable
