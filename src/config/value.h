#pragma once

#include <yaml-cpp/yaml.h>

#include <map>
#include <string>
#include <vector>

namespace ranpool::config {

/// A piece of YAML that knows its key and where it was written, so that it can say what is wrong with it.
class Value {
 public:
  /// A file's text, or with `numbered` false a command-line argument, whose line number says nothing.
  static Value parse(const std::string& yaml, std::string source, bool numbered);

  /// Throws InputError: "place: key: cause".
  [[noreturn]] void fail(std::string_view cause) const;

  const std::string& key() const { return key_; }
  Value with_key(std::string key) const;
  Value with_text(const std::string& text) const;
  std::string place() const;
  bool from_file() const { return numbered_; }
  bool is_empty() const { return node_->IsNull(); }
  bool is_list() const { return node_->IsSequence(); }

  /// A single value, without the spaces around it.
  std::string text() const;
  /// The same in lower case.
  std::string word() const;
  double number(double least, double most) const;
  std::int64_t whole(std::int64_t least, std::int64_t most) const;
  /// A list's items. A single value is a list of one.
  std::vector<Value> items() const;
  /// A mapping's values, each with its key in lower case. Nothing is a mapping of none.
  std::vector<Value> members() const;

 private:
  Value child(const YAML::Node& node, const YAML::Mark& mark) const;

  // Assigning to a YAML::Node would write through it into the document.
  std::shared_ptr<const YAML::Node> node_;
  std::string key_;
  std::string source_;
  int line_ = 1;
  bool numbered_ = true;
};

/// Values by key.
using Values = std::map<std::string, Value, std::less<>>;

/// Fails if the key is there already.
void add_once(Values& values, const Value& value);

}  // namespace ranpool::config
