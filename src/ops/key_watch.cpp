#include "ops/key_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "history/syncer.h"
#include "live/system.h"
#include "ops/key_files.h"

namespace ranpool::ops {
namespace {

// Few ways to copy a file sync it, and a power cut would then bring a revoked key back. A file system that
// cannot sync is no reason to go on accepting that key.
void try_to_sync(const std::filesystem::path& path) {
  const live::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.number() >= 0) history::Syncer::sync(file.number(), fsync);
}

// As one from a backup of the keys may, with a lower version.
bool revokes_more(const KeyFile& file, const KeyFile& than) {
  return file.keys() == than.keys() && file.key == than.key &&
         std::ranges::any_of(file.revoked, [&](const auto& one) {
           return !than.revoked.contains(one.first) || than.revoked.at(one.first) < one.second;
         });
}

}  // namespace

KeyWatch::KeyWatch(Options options) : options_(std::move(options)) {
  for (const NodeId node : options_.nodes) {
    const NodeId owner =
        options_.has_dus && node.kind() == NodeKind::kUpper ? NodeId::site(node.index()) : node;
    sources_.push_back({node, owner, read(owner)});
  }
  if (has_master()) record_.follow(sources_.front().taken);
  hold();
}

bool KeyWatch::has_master() const {
  return !sources_.empty() && sources_.front().owner.kind() != NodeKind::kSite;
}

std::optional<KeyFile> KeyWatch::allowed_of(const KeyFile& file) const {
  return has_master() ? record_.allowed_of(file) : record_.allowed_of_site(file);
}

std::vector<std::optional<KeyFile>> KeyWatch::allowed() const {
  std::vector<std::optional<KeyFile>> all;
  all.reserve(sources_.size());
  for (const Source& source : sources_) all.push_back(allowed_of(source.taken));
  return all;
}

KeyFile KeyWatch::read(NodeId node) const {
  const std::filesystem::path file = key_file(options_.folder, node);
  if (options_.must_be_private) require_private(file);
  return KeyFile::read(file);
}

void KeyWatch::cover(int site_count) {
  if (const std::scoped_lock lock(mutex_); std::exchange(options_.site_count, site_count) == site_count)
    return;
  hold();
}

std::string KeyWatch::record(bool is_for_store) const {
  const std::scoped_lock lock(mutex_);
  KeyRecord record = record_;
  if (is_for_store && !record.names_master()) record.propose(sources_.front().taken);
  return record.text();
}

bool KeyWatch::learn(const std::string& text, KeyRecord::From from) {
  std::unique_lock lock(mutex_);
  const std::vector<std::optional<KeyFile>> before = allowed();
  record_.merge(text, from);
  if (has_master()) record_.follow(sources_.front().taken);
  const std::vector<std::optional<KeyFile>> after = allowed();
  if (has_master() && record_.names_master()) {
    const std::pair listed(after.front(), options_.site_count);
    if (std::exchange(listed_, listed) != listed)
      record_.list_sites(sources_.front().taken, options_.site_count);
  }
  const bool is_old = !std::ranges::equal(after, sources_, {}, {},
                                          [](const Source& source) { return std::optional(source.taken); });
  lock.unlock();
  if (after != before) hold();
  return is_old;
}

KeyWatch::BySite KeyWatch::revoked() const {
  const std::scoped_lock lock(mutex_);
  return record_.allowed_of(sources_.front().taken).value_or(KeyFile{}).revoked;
}

bool KeyWatch::revoke(const BySite& sites) {
  KeyFile master = reports().front().file;
  master.revoked = sites;
  KeyRecord told(options_.epoch);
  told.follow(master);
  return learn(told.text(), KeyRecord::From::kCopy);
}

void KeyWatch::hold() {
  const std::scoped_lock lock(mutex_);
  node::Keyring used;
  used.has_dus = options_.has_dus;
  node::Keyring also_accepted;
  std::set<int> void_sites;
  const auto add_site = [&](int site, const KeyFile& file) {
    used.sites[site] = file.key;
    if (const auto other = file.also_accepted()) also_accepted.sites[site] = *other;
  };
  for (const Source& source : sources_) {
    const std::optional<KeyFile> file = allowed_of(source.taken);
    if (!has_master()) {
      add_site(source.owner.index(), file.value_or(source.taken));
      if (!file) void_sites.insert(source.owner.index());
      continue;
    }
    if (!file) continue;
    used.pool = node::derive_pool_key(file->key);
    if (const auto other = file->also_accepted()) also_accepted.pool = node::derive_pool_key(*other);
    for (int site = 0; site < options_.site_count; ++site) add_site(site, file->of_site(site));
  }
  held_.replace(used.bound_to(options_.epoch), also_accepted.bound_to(options_.epoch), void_sites);
}

bool KeyWatch::take_if_newer(Source& source) {
  const std::filesystem::path file = key_file(options_.folder, source.owner);
  // A pipe gave its key once, and to open it again would wait for ever.
  if (std::error_code unknown; is_fifo(file, unknown)) return false;
  KeyFile found = read(source.owner);
  if (found == source.taken) return false;
  const std::scoped_lock lock(mutex_);
  const auto is_foreign = [&](const KeyFile& keys) { return !allowed_of(keys); };
  // Another bare key is for the next start of the whole pool. The same version mends a copy of the wrong
  // file.
  if (!source.is_unproven && !is_foreign(source.taken) && !revokes_more(found, source.taken) &&
      (found.version == 0 || found.version < source.taken.version)) {
    throw InputError(fmt::format("{}: its version, {}, is no later", file.string(), found.version));
  }
  if (is_foreign(found)) throw InputError(file.string() + ": the map's store names another master key");
  if (has_master()) record_.follow(found);
  source.taken = std::move(found);
  source.heard.reset();
  return true;
}

void KeyWatch::note_heard(NodeId node, std::int64_t datagrams) {
  for (Source& source : sources_) {
    if (source.node != node || source.owner.kind() != NodeKind::kSite) continue;
    source.is_unproven = datagrams == source.heard;
    if (!source.heard) source.heard = datagrams;
  }
}

void KeyWatch::look(live::News& news) {
  std::vector<const Source*> changed;
  for (Source& source : sources_) {
    const std::string name = source.node.name();
    const auto exchange_refusal = [&](const char* cause) {
      const std::scoped_lock lock(mutex_);
      return std::exchange(source.refusal, cause);
    };
    try {
      if (take_if_newer(source)) changed.push_back(&source);
      exchange_refusal("");
    } catch (const std::runtime_error& error) {
      if (exchange_refusal(error.what()) == error.what()) continue;
      news.post({true, fmt::format("{} keeps version {} of its keys, and refuses {}", name,
                                   source.taken.version, source.refusal)});
    }
  }
  if (changed.empty()) return;
  // A disk that hangs must hold up only the word that the keys are safe, and not this revocation.
  hold();
  for (const Source* source : changed) {
    try_to_sync(key_file(options_.folder, source->owner));
    try_to_sync(options_.folder);
    news.post({false, fmt::format("{} has taken version {} of its keys", source->node.name(),
                                  source->taken.version)});
  }
}

std::vector<KeyReport> KeyWatch::reports() const {
  std::vector<KeyReport> all;
  all.reserve(sources_.size());
  const std::scoped_lock lock(mutex_);
  for (const Source& source : sources_) {
    const std::optional<KeyFile> file = allowed_of(source.taken);
    all.push_back({source.node, source.taken, file != source.taken || !source.refusal.empty(),
                   source.owner != source.node, file.value_or(source.taken).revoked});
  }
  return all;
}

}  // namespace ranpool::ops
