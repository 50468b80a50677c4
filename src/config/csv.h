#pragma once

#include <functional>
#include <istream>
#include <span>
#include <string>
#include <vector>

namespace ranpool::config {

/// A table as people save it: any usual separator and line end, quotes, comments, and titles above the
/// header. Throws InputError with the file and line.
class Csv {
 public:
  using Fields = std::vector<std::string_view>;

  /// A space separates too, but only in a table that has none of these.
  static constexpr std::string_view kMarks = ",;\t|";

  /// `in` outlives it.
  Csv(std::istream& in, std::string name) : in_(in), name_(std::move(name)) {}

  /// Reads up to the first line for which `lacks` names nothing. `wanted` describes a header, and one that
  /// lacks `all` is not worth mentioning. If there is none, `fault` may say more of the likeliest line.
  void find_header(const std::function<Fields(const Fields&)>& lacks, std::string_view wanted,
                   std::size_t all, const std::function<std::string(const Fields&)>& fault = {});
  /// Takes the first line that `is_header` accepts under one of `separators`. If there is none, it goes back
  /// to the start of the stream.
  bool try_header(std::string_view separators, const std::function<bool(const Fields&)>& is_header);
  /// Goes to the next row that is neither empty nor the header again, as when files are joined.
  /// A line that begins with `#` is a comment. Of those that `has_values`, `#12,100` is a row and `# 12,100`
  /// is not.
  bool next_row(const std::function<bool()>& has_values = {});
  /// The lines of the comments that had values.
  std::span<const std::int64_t> comments() const { return comments_; }

  /// Empty beyond the row's end.
  std::string_view field(std::size_t place) const { return place < fields_.size() ? fields_[place] : ""; }
  /// Whether the row leaves all of the header's other columns empty, and there are some.
  bool is_only(std::size_t place) const;
  bool begins_with_a_quote() const { return row_.starts_with('"'); }
  const Fields& fields() const { return fields_; }
  std::size_t columns() const { return header_.size(); }
  std::int64_t line() const { return line_; }
  [[noreturn]] void fail(std::string_view cause) const { fail_at(line_, cause); }
  [[noreturn]] void fail_at(std::int64_t line, std::string_view cause) const;

 private:
  bool append_line();
  bool read_line();
  bool read_title_line();
  bool skips_comment(const std::function<bool()>& has_values);
  void join_quoted_lines();
  void take_header(char separator);

  std::istream& in_;
  std::string name_;
  char separator_ = ',';
  std::vector<std::string> header_;
  std::int64_t line_ = 0;
  std::string row_;
  Fields fields_;
  std::vector<std::int64_t> comments_;
};

/// Adds a sentence to `words`, if there are such lines.
void note_left_out(std::string& words, std::string_view what, std::span<const std::int64_t> lines);

}  // namespace ranpool::config
