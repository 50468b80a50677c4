#include "rig/launch/shared_ledgers.h"

#include "api/logs.h"
#include "base/error.h"

namespace ranpool::rig {
namespace {

/// The reference application keeps nothing but its ledgers.
class Discarder final : public Receiver {
 public:
  void restore(Bytes /*checkpoint*/) override {}
  void take(const Record& /*record*/) override {}
  std::vector<std::uint8_t> checkpoint() override { return {}; }
};

}  // namespace

std::optional<SharedLedgers> SharedLedgers::find(const daemon::NodeOptions& options,
                                                 const protocol::Settings& settings) {
  const std::filesystem::path folder = options.folder / "shared-ledgers";
  if (options.node.kind() != NodeKind::kUpper || options.supervised ||
      !(is_symlink(folder) || exists(folder)))
    return std::nullopt;
  if (!is_directory(folder)) throw InputError(folder.string() + " is no folder. Is it mounted?");
  return SharedLedgers(folder, settings, options.node.index());
}

SharedLedgers::SharedLedgers(std::filesystem::path folder, const protocol::Settings& settings, int upper)
    : folder_(std::move(folder)), storage_(std::make_shared<DurableApplication>(folder_, [](int /*site*/) {
        return std::make_unique<Discarder>();
      })) {
  for (int site = 0; site < settings.sites; ++site) {
    if (settings.upper_of_site(site) == upper && !durable::has_site_log(folder_, site))
      lacking_.push_back(site);
  }
}

void SharedLedgers::carry_over(upper::Application& own) const {
  for (const int site : lacking_) {
    own.claim(site);
    const std::optional<std::vector<upper::Entry>> entries = own.ledger(site);
    if (!entries) {
      throw std::runtime_error("cannot write to the spool folder, whose ledgers are to be copied to " +
                               folder_.string());
    }
    if (!entries->empty()) durable::begin_site_log(folder_, site, *entries, {});
  }
}

}  // namespace ranpool::rig
