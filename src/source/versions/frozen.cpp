// Nothing changes while it is read. But a file that was written around the making of the snapshot may show other bytes
// in the next one, with the same times: see ViewAges.

#include "source/versions/times.h"

namespace sheaf::posix {
namespace {

class FrozenVersions : public TimeVersions {
 public:
  using TimeVersions::TimeVersions;

  Trust::Versions trust() const override { return Trust::Versions::kFrozen; }

  Version of(const Node& /*node*/, Status& status, Moment moment, std::optional<uint64_t> known) const override {
    Version version{.number = traits_.known ? numberOf(status) : versionOf(status)};
    if (known != version.number) view_ages_->judge(status, moment.stood_for, version);
    return version;
  }

  void beforeReading(const Node& /*file*/, const Status& /*status*/, Moment /*moment*/,
                     Version& /*version*/) const override {}
};

}  // namespace

std::unique_ptr<Versions> frozenVersions(const Volume& volume, const Making& making) {
  return std::make_unique<FrozenVersions>(volume, making);
}

}  // namespace sheaf::posix
