#include "rig/scenario/forms.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "protocol/placement.h"

namespace ranpool::rig::form {
namespace {

template <typename T>
bool read_digits(std::string_view digits, T& number) {
  digits = text::trimmed(digits);
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  return error == std::errc{} && end == digits.end();
}

int nodes_of_kind(const protocol::Settings& settings, NodeKind kind) {
  const std::array counts = {settings.servers, settings.sites, settings.uppers, 1};
  return counts.at(static_cast<std::size_t>(kind));
}

}  // namespace

void Seed::read(const Value& value, std::uint64_t& field) {
  // A double would round a 64-bit seed.
  if (!read_digits(value.text(), field)) field = value.whole(0, std::int64_t{1} << 53);
}
std::string Seed::write(std::uint64_t field) { return std::to_string(field); }

void SnrRange::read(const Value& value, Traffic& field) {
  const std::vector<Value> ends = value.items();
  if (ends.empty() || ends.size() > 2) value.fail("expected [lowest, highest]");
  field.snr_low_db = ends.front().number(-20, 60);
  field.snr_high_db = ends.back().number(-20, 60);
  if (field.snr_low_db > field.snr_high_db) value.fail("the lowest comes first, as in [5, 28]");
}
std::string SnrRange::write(const Traffic& field) {
  return fmt::format("[{}, {}]", field.snr_low_db, field.snr_high_db);
}

void Text::read(const Value& value, std::string& field) { field = value.is_empty() ? "" : value.text(); }
std::string Text::write(const std::string& field) { return field.empty() ? "" : text::yaml_string(field); }

void Texts::read(const Value& value, std::vector<std::string>& field) {
  if (value.is_empty()) return;
  for (const Value& item : value.items()) field.push_back(item.text());
}
std::string Texts::write(const std::vector<std::string>& field) {
  std::vector<std::string> items;
  std::ranges::transform(field, std::back_inserter(items), text::yaml_string);
  return field.empty() ? "" : fmt::format("[{}]", fmt::join(items, ", "));
}

void Path::read(const Value& value, std::filesystem::path& field) {
  field = value.is_empty() ? "" : value.text();
}
std::string Path::write(const std::filesystem::path& field) {
  if (field.empty()) return "";
  YAML::Emitter out;
  out << YAML::DoubleQuoted << field.string();
  return out.c_str();
}

void Sites::read(const Value& value, std::vector<int>& field) const {
  const int count = settings.sites;
  std::vector<bool> chosen(count);
  for (const Value& item : value.items()) {
    std::vector<std::string> ranges;
    boost::split(ranges, item.word(), boost::is_any_of(","));
    for (const std::string_view range : ranges) {
      if (range.starts_with("server")) {
        NodeId owner;
        Nodes{settings}.read(item.with_text(std::string(range)), owner);
        const protocol::Placement placement(settings);
        for (int site = 0; site < count; ++site)
          chosen[site] = chosen[site] || placement.pair(site).owner == owner;
        continue;
      }
      int first = 0;
      int last = count - 1;
      const std::size_t dash = range.find('-');
      // Without a dash, both ends are the whole text.
      if (range != "all" && (!read_digits(range.substr(0, dash), first) ||
                             !read_digits(range.substr(dash + 1), last) || first > last)) {
        item.fail(
            fmt::format("expected a site such as 7, a range such as 100-129, server-3 for the sites that it "
                        "owns, or all; not {}",
                        text::quote(range)));
      }
      if (last >= count) item.fail(fmt::format("there is no site {}: sites are 0 to {}", last, count - 1));
      std::fill(chosen.begin() + first, chosen.begin() + last + 1, true);
    }
  }
  field.clear();
  for (int site = 0; site < count; ++site) {
    if (chosen[site]) field.push_back(site);
  }
  if (field.empty()) value.fail("names no site");
}

std::string Sites::write(const std::vector<int>& field) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < field.size(); first = ++last) {
    while (last + 1 < field.size() && field[last + 1] == field[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(field[first])
                                   : fmt::format("{}-{}", field[first], field[last]));
  }
  return ranges.size() == 1 ? ranges.front() : fmt::format("[{}]", fmt::join(ranges, ", "));
}

void Nodes::read(const Value& value, NodeId& field) const {
  const std::optional<NodeId> node = NodeId::parse(value.word());
  if (!node) {
    value.fail(
        fmt::format("expected server-N, site-N, upper-N or switch, not {}", text::quote(value.text())));
  }
  const int count = nodes_of_kind(settings, node->kind());
  if (node->index() >= count) {
    value.fail(
        fmt::format("there is no {}: the last is {}", node->name(), NodeId(node->kind(), count - 1).name()));
  }
  field = *node;
}

void Nodes::read(const Value& value, std::vector<NodeId>& field) const {
  for (const Value& item : value.items()) read(item, field.emplace_back());
  if (field.empty()) value.fail("names no node");
}

std::string Nodes::write(NodeId field) { return field.name(); }

std::string Nodes::write(const std::vector<NodeId>& field) {
  std::vector<std::string> names(field.size());
  std::ranges::transform(field, names.begin(), &NodeId::name);
  return names.empty() ? "" : fmt::format("[{}]", fmt::join(names, ", "));
}

}  // namespace ranpool::rig::form
