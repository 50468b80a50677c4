#pragma once

#include "daemon/applied.h"
#include "rig/check/run_facts.h"
#include "rig/launch/deployment.h"

namespace ranpool::cli {

/// What an operator's command reads of a pool's folder. Throws InputError.
struct Pool {
  enum class Store : std::uint8_t { kNeeded, kMayBeAway, kAway };

  explicit Pool(const std::filesystem::path& folder, Store store = Store::kNeeded) {
    daemon::furnish(folder);
    config::Deployment deployment =
        !exists(folder / rig::kScenarioFile) && exists(folder / config::kDeploymentFile)
            ? config::read_deployment(folder)
            : config::Deployment{.settings = rig::read_scenario(folder).settings};
    try {
      if (store == Store::kAway) {
        daemon::take_applied(deployment, folder);
      } else {
        daemon::take_newest(deployment, folder);
      }
    } catch (const std::runtime_error&) {
      if (store != Store::kMayBeAway) throw;
      daemon::take_applied(deployment, folder);
    }
    settings = deployment.settings;
    if (!exists(folder / rig::kAddressBookFile)) return;
    book = live::read_address_book(folder / rig::kAddressBookFile);
    daemon::add_spares(book, settings);
    daemon::take_from_book(settings, book, daemon::read_dealing(folder, book.epoch));
  }

  protocol::Settings settings;
  live::AddressBook book;
};

}  // namespace ranpool::cli
