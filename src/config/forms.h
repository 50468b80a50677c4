#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <type_traits>

#include "base/error.h"
#include "config/inventory.h"
#include "config/text.h"
#include "config/value.h"

/// The forms that a key's value can take. Each reads a Value into a field, and writes a field as YAML, or as
/// nothing if the key is to be left out.
namespace ranpool::config::form {

struct Whole {
  std::int64_t least = 0;
  std::int64_t most = 0;

  template <typename T>
  void read(const Value& value, T& field) const {
    field = static_cast<T>(value.whole(least, most));
  }
  static std::string write(std::int64_t field) { return std::to_string(field); }
};

/// A few whole numbers, in rising order.
struct OneOf {
  std::vector<int> numbers;

  OneOf(std::initializer_list<int> list) : numbers(list) {}
  void read(const Value& value, int& field) const;
  static std::string write(int field) { return std::to_string(field); }
};

/// A number, which an integer field holds in a smaller unit: seconds as nanoseconds, say.
struct Number {
  double least = 0;
  double most = 0;
  double unit = 1;

  void read(const Value& value, double& field) const { field = value.number(least, most); }
  void read(const Value& value, std::optional<double>& field) const { field = value.number(least, most); }
  template <std::integral T>
  void read(const Value& value, T& field) const {
    field = static_cast<T>(std::llround(value.number(least, most) * unit));
  }
  template <typename T>
  std::string write(const T& field) const {
    if constexpr (std::is_arithmetic_v<T>) {
      return fmt::format("{}", static_cast<double>(field) / unit);
    } else {
      return field ? write(*field) : "";
    }
  }
};

inline constexpr double kSeconds = 1e9;
inline constexpr double kMicros = 1e3;
inline constexpr double kKilometres = 5 * kMicros;  ///< of fibre
/// Two of them still add up to less than kNever.
inline constexpr double kLongestSeconds = 1e9;
inline constexpr Number kShare{0, 1};
inline constexpr Number kGbps{0.001, 100'000};

/// Words that stand for an enum's values in order, or for false and true.
struct Choice {
  std::vector<std::string> words;

  Choice(std::initializer_list<std::string> list) : words(list) {}
  template <typename T>
  void read(const Value& value, T& field) const {
    const std::string word = value.word();
    const auto found = std::ranges::find(words, word);
    if (found == words.end()) {
      value.fail(fmt::format("unknown value {}; {}", text::quote(word), text::suggestion(word, words)));
    }
    field = static_cast<T>(found - words.begin());
  }
  template <typename T>
  std::string write(T field) const {
    return words.at(static_cast<std::size_t>(field));
  }
};

/// Another form, or a word that stands for the field's zero or empty value, or for an integer's `meaning`.
template <typename Form>
struct Or {
  std::string_view word;
  Form other;
  std::int64_t meaning = 0;

  template <typename T>
  T meant() const {
    if constexpr (std::is_integral_v<T>) return static_cast<T>(meaning);
    return T{};
  }
  template <typename T>
  void read(const Value& value, T& field) const {
    field = meant<T>();
    if (value.word() == word) return;
    try {
      other.read(value, field);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{} (or write {})", error.what(), word));
    }
  }
  template <typename T>
  std::string write(const T& field) const {
    return field == meant<T>() ? std::string(word) : other.write(field);
  }
};

struct Flag {
  static void read(const Value& value, bool& field);
  static std::string write(bool field);
};

/// A list of numbers, or `equal` for none.
struct Weights {
  static void read(const Value& value, std::vector<double>& field);
  static std::string write(const std::vector<double>& field);
};

/// A file's name, or its text. It is read last, since it takes from other keys. It is always written as text.
struct Cells {
  static void read(const Value& /*value*/, Inventory& /*field*/) {}
  static std::string write(const Inventory& field);
};

/// What `cells` is read by. It is never written, since the table is written in the documented columns.
struct CellsGuide {
  static void read(const Value& /*value*/, Inventory& /*field*/) {}
  static std::string write(const Inventory& /*field*/) { return ""; }
};

/// How the table that `cells` holds as text was once read from a sheet.
struct CellsReading {
  static void read(const Value& value, Inventory& field);
  static std::string write(const Inventory& field);
};

struct TddPattern {
  static void read(const Value& value, std::string& field);
  static std::string write(const std::string& field) { return field; }
};

/// Goes with a table of keys: a function that calls its argument with each key's name, field and form.
/// Reads the keys that `values` has.
inline auto reader(const Values& values) {
  return [&values](std::string_view name, auto& field, const auto& form) {
    if (const auto found = values.find(name); found != values.end()) form.read(found->second, field);
  };
}

/// Collects a table's names.
inline auto lister(std::vector<std::string>& names) {
  return [&names](std::string_view name, const auto& /*field*/, const auto& /*form*/) {
    names.emplace_back(name);
  };
}

using Entries = std::vector<std::pair<std::string, std::string>>;
/// Each section where its first key is.
std::string to_yaml(const Entries& entries);

/// Collects a table's names and values as YAML.
inline auto writer(Entries& entries) {
  return [&entries](std::string_view name, const auto& field, const auto& form) {
    if (std::string yaml = form.write(field); !yaml.empty()) entries.emplace_back(name, std::move(yaml));
  };
}

}  // namespace ranpool::config::form
