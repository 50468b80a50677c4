#include "ops/key_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iomanip>

#include "base/error.h"
#include "base/shortage.h"
#include "live/ownership.h"
#include "live/system.h"

namespace ranpool::ops {
namespace {

namespace fs = std::filesystem;

constexpr int kLongestWord = 64;
// Far more steps than anyone takes, and far from an overflow.
constexpr int kMostSteps = 1'000'000'000;
// A rotation adds two. A record that has missed more rotations takes a `ranpool keys enter`.
constexpr std::size_t kMostEarlier = 128;

std::string lines_before_version(const KeyFile& file) {
  std::string text = fmt::format("key {}\n", node::to_hex(file.key));
  if (file.next) text += fmt::format("next {}\n", node::to_hex(*file.next));
  if (file.previous) text += fmt::format("previous {}\n", node::to_hex(*file.previous));
  for (const auto& [site, times] : file.revoked) text += fmt::format("revoked {} {}\n", site, times);
  for (const std::string& name : file.earlier) text += fmt::format("earlier {}\n", name);
  return text;
}

}  // namespace

std::string name_of_key(const node::Key& key, std::int64_t epoch) {
  return node::to_hex(node::derive_key(key, fmt::format("name in epoch {}", epoch)))
      .substr(0, kDigitsOfAName);
}

bool is_name_of_key(std::string_view word) {
  return word.size() == kDigitsOfAName &&
         word.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// The version comes last, so that no file that is cut short reads as one with fewer revocations. It begins
// with a word, so that a release that knows of none refuses it.
KeyFile KeyFile::read(const fs::path& file) {
  std::ifstream in(file);
  if (!in) throw_if_shortage(file.native());
  const auto refusal = [&](const char* cause) { return InputError(file.string() + ": " + cause); };
  const char* const damaged = "it is cut short or damaged: copy it again";
  const auto next_word = [&] {
    std::string word;
    in >> std::setw(kLongestWord) >> word;
    return word;
  };
  const auto key_in = [&](const std::string& word) {
    const std::optional<node::Key> found = node::key_from_hex(word);
    if (!found) throw refusal("a key is 32 hexadecimal digits");
    return *found;
  };
  const auto number_from = [&](int least) {
    int number = 0;
    if (!(in >> number) || number < least || number > kMostSteps) throw refusal(damaged);
    return number;
  };

  std::string word = next_word();
  if (word.empty()) throw refusal("cannot read the key");
  if (word != "key") return {.key = key_in(word)};
  KeyFile keys{.key = key_in(next_word())};
  word = next_word();
  if (word == "next" || word == "previous") {
    (word == "next" ? keys.next : keys.previous) = key_in(next_word());
    word = next_word();
  }
  for (; word == "revoked"; word = next_word()) {
    const int site = number_from(0);
    if (!keys.revoked.emplace(site, number_from(1)).second) throw refusal(damaged);
  }
  for (; word == "earlier"; word = next_word()) {
    if (!is_name_of_key(keys.earlier.emplace_back(next_word()))) throw refusal(damaged);
  }
  if (word != "version") throw refusal(damaged);
  keys.version = number_from(1);
  if (!next_word().empty()) throw refusal(damaged);
  return keys;
}

void KeyFile::write(const fs::path& file) const {
  const std::string text = version == 0 ? node::to_hex(key) + '\n'
                                        : fmt::format("{}version {}\n", lines_before_version(*this), version);
  const std::string what = "cannot write " + file.string();
  const fs::path draft = file.parent_path() / ".draft";
  fs::remove(draft);
  const live::Descriptor out(
      live::checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), what));
  if (struct stat old = {}; stat(file.c_str(), &old) == 0) {
    live::checked(fchown(out.number(), old.st_uid, old.st_gid), what);
    live::checked(fchmod(out.number(), old.st_mode & (S_IRWXU | S_IRWXG)), what);
  } else {
    live::hand_over(draft);
  }
  live::checked(::write(out.number(), text.data(), text.size()) == std::ssize(text) ? 0 : -1, what);
  live::checked(fsync(out.number()), what);
  fs::rename(draft, file);
}

void KeyFile::note_earlier(const std::string& name) {
  if (name.empty() || std::ranges::count(earlier, name) > 0) return;
  earlier.push_back(name);
  if (earlier.size() > kMostEarlier) earlier.erase(earlier.begin());
}

KeyFile KeyFile::of_site(int site) const {
  const int revocations = revoked.contains(site) ? revoked.at(site) : 0;
  KeyFile its{.key = node::derive_site_key(key, site, revocations), .version = version};
  if (next) its.next = node::derive_site_key(*next, site, revocations);
  if (previous) its.previous = node::derive_site_key(*previous, site, revocations);
  return its;
}

std::vector<node::Key> KeyFile::keys() const {
  if (previous) return {*previous, key};
  return next ? std::vector{key, *next} : std::vector{key};
}

std::string KeyFile::digest() const {
  return node::to_hex(node::derive_key(node::Key{}, lines_before_version(*this))).substr(0, 16);
}

}  // namespace ranpool::ops
