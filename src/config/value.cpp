#include "config/value.h"

#include <fmt/core.h>
#include <yaml-cpp/eventhandler.h>

#include <algorithm>
#include <cmath>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "config/text.h"

namespace ranpool::config {

namespace {

/// yaml-cpp does not end a line at a lone CR, so one comment would swallow the whole file.
std::string with_line_feeds(std::string yaml) {
  if (yaml.find('\n') == std::string::npos) std::ranges::replace(yaml, '\r', '\n');
  return yaml;
}

/// Names the invisible characters that are the likely cause of a syntax error.
std::string_view syntax_hint(std::string_view yaml) {
  if (yaml.find("\n\t") != std::string_view::npos) return " (indent with spaces, not tabs)";
  if (yaml.find("\xC2\xA0") != std::string_view::npos)
    return " (replace the non-breaking spaces with plain ones)";
  return "";
}

/// At a stray token, as the comma in `{a: 1},`, yaml-cpp reads empty documents for ever without moving on.
void require_progress(const std::string& yaml) {
  struct Starts final : YAML::EventHandler {
    void OnDocumentStart(const YAML::Mark& mark) override {
      if (std::exchange(last, mark.pos) == mark.pos)
        throw YAML::ParserException(mark, "a comma or bracket is out of place");
    }
    void OnDocumentEnd() override {}
    void OnNull(const YAML::Mark& /*at*/, YAML::anchor_t /*anchor*/) override {}
    void OnAlias(const YAML::Mark& /*at*/, YAML::anchor_t /*anchor*/) override {}
    void OnScalar(const YAML::Mark& /*at*/, const std::string& /*tag*/, YAML::anchor_t /*anchor*/,
                  const std::string& /*value*/) override {}
    void OnSequenceStart(const YAML::Mark& /*at*/, const std::string& /*tag*/, YAML::anchor_t /*anchor*/,
                         YAML::EmitterStyle::value /*style*/) override {}
    void OnSequenceEnd() override {}
    void OnMapStart(const YAML::Mark& /*at*/, const std::string& /*tag*/, YAML::anchor_t /*anchor*/,
                    YAML::EmitterStyle::value /*style*/) override {}
    void OnMapEnd() override {}
    int last = -1;
  } starts;
  std::istringstream stream(yaml);
  YAML::Parser parser(stream);
  while (parser.HandleNextDocument(starts)) {
  }
}

}  // namespace

Value Value::parse(const std::string& yaml, std::string source, bool numbered) {
  Value root;
  root.node_ = std::make_shared<YAML::Node>();
  root.source_ = std::move(source);
  root.numbered_ = numbered;
  try {
    const std::string text = with_line_feeds(yaml);
    require_progress(text);
    for (const YAML::Node& document : YAML::LoadAll(text)) {
      if (document.IsNull()) continue;
      const bool second = !root.is_empty();
      root = root.child(document, document.Mark());
      if (second) root.fail("a second YAML document starts here; a file holds one scenario");
    }
  } catch (const YAML::Exception& error) {
    root.child({}, error.mark).fail(fmt::format("not valid YAML: {}{}", error.msg, syntax_hint(yaml)));
  }
  return root;
}

Value Value::child(const YAML::Node& node, const YAML::Mark& mark) const {
  Value result = *this;
  result.node_ = std::make_shared<YAML::Node>(node);
  if (!mark.is_null()) result.line_ = mark.line + 1;
  return result;
}

Value Value::with_key(std::string key) const {
  Value result = *this;
  result.key_ = std::move(key);
  return result;
}

Value Value::with_text(const std::string& text) const {
  Value copy = *this;
  copy.node_ = std::make_shared<const YAML::Node>(text);
  return copy;
}

std::string Value::place() const { return numbered_ ? fmt::format("{}:{}", source_, line_) : source_; }

void Value::fail(std::string_view cause) const {
  throw InputError(fmt::format("{}: {}{}{}", place(), key_, key_.empty() ? "" : ": ", cause));
}

std::string Value::text() const {
  if (is_empty()) fail("has no value");
  if (!node_->IsScalar()) fail(fmt::format("expected one value, not a {}", is_list() ? "list" : "mapping"));
  return std::string(text::trimmed(node_->Scalar()));
}

std::string Value::word() const { return text::lower(text()); }

double Value::number(double least, double most) const {
  const std::string typed = text();
  const std::optional<double> value = text::number(typed);
  if (!value) {
    fail(fmt::format("{} is not a finite number; write digits and a decimal point, with no unit or separator",
                     text::quote(typed)));
  }
  if (*value < least || *value > most) fail(fmt::format("{} is outside {} to {}", typed, least, most));
  return *value;
}

std::int64_t Value::whole(std::int64_t least, std::int64_t most) const {
  const double value = number(static_cast<double>(least), static_cast<double>(most));
  if (value != std::floor(value)) fail(fmt::format("{} is not a whole number", text()));
  return static_cast<std::int64_t>(value);
}

std::vector<Value> Value::items() const {
  if (is_empty()) return {};
  if (!is_list()) return {*this};
  std::vector<Value> result;
  for (const YAML::Node& item : *node_) result.push_back(child(item, item.Mark()));
  return result;
}

std::vector<Value> Value::members() const {
  if (is_empty()) return {};
  if (!node_->IsMap()) {
    fail(fmt::format("expected 'key: value' entries, with a space after each colon, not {}",
                     is_list() ? "a list" : text::quote(text())));
  }
  std::vector<Value> result;
  for (const auto& member : *node_) {
    const YAML::Mark mark = member.first.Mark();
    result.push_back(child(member.second, mark).with_key(child(member.first, mark).word()));
  }
  return result;
}

void add_once(Values& values, const Value& value) {
  const auto [earlier, added] = values.emplace(value.key(), value);
  if (!added) value.fail(fmt::format("given twice, first at {}", earlier->second.place()));
}

}  // namespace ranpool::config
