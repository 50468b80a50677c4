#include "upper/lines.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/error.h"
#include "base/random.h"

namespace ranpool::upper {
namespace {

constexpr std::size_t kChecked = sizeof(Entry::value) - sizeof(std::uint64_t);

std::uint64_t checksum_of(const Entry& entry) {
  return XXH3_64bits_withSeed(entry.value.data(), kChecked, mix(entry.site, entry.key));
}

template <std::size_t Index = 0>
std::optional<Line> read(std::size_t index, WireReader& reader) {
  if constexpr (Index < std::variant_size_v<Line>) {
    if (index != Index) return read<Index + 1>(index, reader);
    std::variant_alternative_t<Index, Line> line;
    static_assert(1 + wire_size<decltype(line)>() <= kChecked);
    reader.get(line);
    return line;
  }
  return std::nullopt;
}

std::optional<Line> intact_line_of(const Entry& entry) {
  std::uint64_t checksum = 0;
  WireReader(Bytes(entry.value).subspan(kChecked)).get(checksum);
  WireReader reader(Bytes(entry.value).subspan(1));
  return checksum == checksum_of(entry) ? read(entry.value[0] - 1U, reader) : std::nullopt;
}

}  // namespace

Entry entry_of(int site, std::uint32_t key, const Line& line) {
  Entry entry{static_cast<std::uint32_t>(site), key};
  WireWriter writer(entry.value.data());
  writer.put(static_cast<std::uint8_t>(line.index() + 1));
  std::visit([&](const auto& fields) { writer.put(fields); }, line);
  WireWriter(&entry.value[kChecked]).put(checksum_of(entry));
  return entry;
}

Line line_of(int site, const Entry& entry) {
  const std::optional<Line> line = intact_line_of(entry);
  if (line && entry.site == static_cast<std::uint32_t>(site)) return *line;
  throw InputError(
      fmt::format("entry {} of site-{}'s ledger is not as the application was given it. Restore the "
                  "application's storage",
                  entry.key, site));
}

bool shows_turn(const Entry& entry) {
  const std::optional<Line> line = intact_line_of(entry);
  const Head* head = line ? std::get_if<Head>(&*line) : nullptr;
  return head != nullptr && (head->last_turn != 0 || head->next_turn != 0);
}

bool shows_restore(const Entry& entry) {
  const std::optional<Line> line = intact_line_of(entry);
  const Head* head = line ? std::get_if<Head>(&*line) : nullptr;
  const Writer* writer = line ? std::get_if<Writer>(&*line) : nullptr;
  return (head != nullptr && head->behind != Head::Behind::kNo) ||
         (writer != nullptr && writer->follows_a_restore);
}

bool is_signature(const Entry& entry) {
  const std::optional<Line> line = intact_line_of(entry);
  return line && std::holds_alternative<Writer>(*line);
}

}  // namespace ranpool::upper
