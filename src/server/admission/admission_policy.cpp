#include "server/admission/admission_policy.h"

#include "protocol/planted.h"
#include "server/admission/trunk_admission.h"

namespace ranpool::server {
namespace {

/// The baseline: grants all that is asked, and leaves no time for hedges.
class OpenAdmission final : public AdmissionPolicy {
 public:
  void post(const Posting& /*posting*/, std::span<Request> /*requests*/) override;
  Nanos decide(Direction direction, Nanos /*now*/, std::vector<Request>& answers) override {
    std::vector<Request>& granted = granted_[static_cast<std::size_t>(direction)];
    answers.insert(answers.end(), granted.begin(), granted.end());
    granted.clear();
    return kNever;
  }

 private:
  std::array<std::vector<Request>, 2> granted_;
};

void OpenAdmission::post(const Posting& posting, std::span<Request> requests) {
  for (const Request& request : requests)
    granted_[static_cast<std::size_t>(posting.direction)].emplace_back(request).answer =
        Request::Answer::kGranted;
}

}  // namespace

std::unique_ptr<AdmissionPolicy> make_admission_policy(const AdmissionSetup& setup) {
  if (setup.settings.policy == protocol::Policy::kFifo ||
      protocol::is_planted(setup.settings, protocol::PlantedBug::kAdmitEverything))
    return std::make_unique<OpenAdmission>();
  return std::make_unique<TrunkAdmission>(setup);
}

}  // namespace ranpool::server
