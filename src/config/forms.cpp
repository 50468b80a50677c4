#include "config/forms.h"

#include <boost/algorithm/string/replace.hpp>

namespace ranpool::config::form {

void OneOf::read(const Value& value, int& field) const {
  field = static_cast<int>(value.whole(numbers.front(), numbers.back()));
  if (std::ranges::count(numbers, field) == 0) {
    value.fail(fmt::format("expected {} or {}", fmt::join(numbers.begin(), numbers.end() - 1, ", "),
                           numbers.back()));
  }
}

void Flag::read(const Value& value, bool& field) {
  if (!YAML::convert<bool>::decode(YAML::Node(value.word()), field)) {
    value.fail(fmt::format("expected true or false, not {}", text::quote(value.text())));
  }
}
std::string Flag::write(bool field) { return field ? "true" : "false"; }

void Weights::read(const Value& value, std::vector<double>& field) {
  field.clear();
  if (!value.is_list() && value.word() == "equal") return;
  for (const Value& item : value.items()) field.push_back(item.number(0, 1e12));
}
std::string Weights::write(const std::vector<double>& field) {
  return field.empty() ? "equal" : fmt::format("[{}]", fmt::join(field, ", "));
}

std::string Cells::write(const Inventory& field) {
  if (field.sites.empty()) return "none";
  std::string csv = field.csv();
  csv.pop_back();
  return "|\n  " + boost::replace_all_copy(csv, "\n", "\n  ");
}

void CellsReading::read(const Value& value, Inventory& field) {
  SheetReading& reading = field.reading;
  for (const Value& member : value.members()) {
    const auto* facts = std::ranges::find(kColumns, member.key(), &ColumnFacts::name);
    if (facts != kColumns.end()) {
      reading.headings[facts->column] = member.text();
    } else if (member.key() == "file") {
      reading.file = member.text();
    } else if (member.key() == "left_out") {
      reading.left_out = member.text();
    } else if (member.key() == "ignored") {
      for (const Value& item : member.items()) reading.ignored.push_back(item.text());
    } else {
      member.fail("expected a column, file, ignored or left_out");
    }
  }
}

std::string CellsReading::write(const Inventory& field) {
  if (field.sites.empty()) return "";
  const SheetReading& reading = field.reading;
  std::vector<std::string> members;
  const auto add = [&](std::string_view name, const std::string& value) {
    if (!value.empty()) members.push_back(fmt::format("{}: {}", name, text::yaml_string(value)));
  };
  add("file", reading.file);
  for (const auto& [column, name, key] : kColumns) add(name, reading.headings[column]);
  std::vector<std::string> ignored;
  std::ranges::transform(reading.ignored, std::back_inserter(ignored), text::yaml_string);
  if (!ignored.empty()) members.push_back(fmt::format("ignored: [{}]", fmt::join(ignored, ", ")));
  add("left_out", reading.left_out);
  return fmt::format("{{{}}}", fmt::join(members, ", "));
}

void TddPattern::read(const Value& value, std::string& field) {
  constexpr std::size_t kLongest = 80;
  field = value.text();
  for (char& c : field) c = static_cast<char>(std::toupper(static_cast<unsigned char>(c)));
  if (field.empty() || field.size() > kLongest || field.find_first_not_of("DSU") != std::string::npos) {
    value.fail(fmt::format("expected 1 to {} of the letters D, S and U, as in DDDSU; not {}", kLongest,
                           text::quote(field)));
  }
}

std::string to_yaml(const Entries& entries) {
  std::vector<std::pair<std::string, std::string>> sections;
  for (const auto& [name, value] : entries) {
    const std::size_t dot = name.find('.');
    const std::string first = name.substr(0, dot);
    auto section = std::ranges::find(sections, first, &Entries::value_type::first);
    if (section == sections.end()) section = sections.emplace(section, first, "");
    section->second +=
        dot == std::string::npos ? " " + value : fmt::format("\n  {}: {}", name.substr(dot + 1), value);
  }
  std::string yaml;
  for (const auto& [name, text] : sections) yaml += fmt::format("{}:{}\n", name, text);
  return yaml;
}

}  // namespace ranpool::config::form
