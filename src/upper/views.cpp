#include "upper/views.h"

#include "upper/map_record.h"

namespace ranpool::upper {

Views::Views(protocol::Context& context, Application& application)
    : known_(context.host.known_map()),
      application_(application),
      noted_(context.settings.servers),
      members_(read_map_record(application.synced_map())),
      saving_(members_),
      exist_(!application.synced_map().empty()),
      are_the_first_(!exist_) {
  tick();
}

void Views::tick() {
  const std::uint64_t read = known_.last_read();
  if (const std::uint64_t changes = known_.changes(); std::exchange(changes_, changes) != changes) {
    node::Members known = known_.members();
    store_is_behind_ = known.version < saving_.version;
    if (!store_is_behind_ && (!exist_ || known != saving_)) {
      saving_ = std::move(known);
      record_ = map_record(saving_);
      application_.save_map(record_);
    }
  }
  if (!record_.empty() && std::ranges::equal(application_.synced_map(), record_)) {
    record_.clear();
    members_ = saving_;
    exist_ = true;
    ++number_;
  }
  if (record_.empty() && !store_is_behind_) read_ = read;
}

}  // namespace ranpool::upper
