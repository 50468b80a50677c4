#include "ops/key_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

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

}  // namespace

KeyWatch::KeyWatch(Options options) : options_(std::move(options)) {
  for (const NodeId node : options_.nodes) {
    const NodeId owner =
        options_.has_dus && node.kind() == NodeKind::kUpper ? NodeId::site(node.index()) : node;
    sources_.push_back({node, owner, read(owner)});
  }
  for (const Source& source : sources_) record_.follow(source.taken);
  hold();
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
  if (is_for_store && !record.names_master()) record.enter(sources_.front().taken);
  return record.text();
}

bool KeyWatch::learn(const std::string& text) {
  std::unique_lock lock(mutex_);
  const KeyFile master = sources_.front().taken;
  const std::optional<KeyFile> before = record_.allowed_of(master);
  record_.merge(text);
  record_.follow(master);
  const std::optional<KeyFile> after = record_.allowed_of(master);
  lock.unlock();
  if (after != before) hold();
  return after != master;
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
  return learn(told.text());
}

void KeyWatch::hold() {
  const std::scoped_lock lock(mutex_);
  node::Keyring used;
  used.has_dus = options_.has_dus;
  node::Keyring also_accepted;
  const auto add_site = [&](int site, const KeyFile& file) {
    used.sites[site] = file.key;
    if (const auto other = file.also_accepted()) also_accepted.sites[site] = *other;
  };
  for (const Source& source : sources_) {
    if (source.owner.kind() == NodeKind::kSite) {
      add_site(source.owner.index(), source.taken);
      continue;
    }
    const std::optional<KeyFile> master = record_.allowed_of(source.taken);
    if (!master) continue;
    used.pool = node::derive_pool_key(master->key);
    if (const auto other = master->also_accepted()) also_accepted.pool = node::derive_pool_key(*other);
    for (int site = 0; site < options_.site_count; ++site) add_site(site, master->of_site(site));
  }
  held_.replace(used.bound_to(options_.epoch), also_accepted.bound_to(options_.epoch));
}

bool KeyWatch::take_if_newer(Source& source) {
  const std::filesystem::path file = key_file(options_.folder, source.owner);
  // A pipe gave its key once, and to open it again would wait for ever.
  if (std::error_code unknown; is_fifo(file, unknown)) return false;
  KeyFile found = read(source.owner);
  if (found == source.taken) return false;
  const std::scoped_lock lock(mutex_);
  const auto is_foreign = [&](const KeyFile& keys) {
    return source.owner.kind() != NodeKind::kSite && !record_.allowed_of(keys);
  };
  // Another bare key is for the next start of the whole pool. The same version mends a copy of the wrong
  // file.
  if (!source.is_unproven && !is_foreign(source.taken) &&
      (found.version == 0 || found.version < source.taken.version)) {
    throw InputError(fmt::format("{}: its version, {}, is no later", file.string(), found.version));
  }
  if (is_foreign(found)) throw InputError(file.string() + ": the map's store names another master key");
  record_.follow(found);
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
    const std::optional<KeyFile> allowed =
        source.owner.kind() == NodeKind::kSite ? source.taken : record_.allowed_of(source.taken);
    all.push_back({source.node, source.taken, allowed != source.taken || !source.refusal.empty(),
                   source.owner != source.node, allowed.value_or(source.taken).revoked});
  }
  return all;
}

}  // namespace ranpool::ops
