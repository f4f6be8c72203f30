#pragma once

// What a restore prints.

#include <set>

#include "cli/output/browsing.h"
#include "restore/preview.h"
#include "restore/receipts.h"
#include "runner/restore_ending.h"

namespace sheaf {

ShowRemarks remarkPrinter(Session& session);
// Its receipts and its summary. Returns its exit code.
Exit printOutcome(Session& session, const RestoreOutcome& outcome);

void printReceipt(const Session& session, const Receipt& receipt);

// The lines of a dry run.
class PlanPrinter {
 public:
  enum Lines : uint8_t { kActions, kObjects };

  PlanPrinter(Session& session, const RestoreParameters& parameters, Lines lines)
      : session_(session), parameters_(parameters), lines_(lines) {}
  void print(const PlannedAction& action);
  void finish();

 private:
  void addOffline(const Store::Entry& bundle);

  Session& session_;
  const RestoreParameters& parameters_;
  Lines lines_;
  LinePrinter out_;
  std::array<uint64_t, PlannedAction::kKinds> counts_{};
  uint64_t bytes_ = 0;
  std::set<std::string> offline_;
  uint64_t offline_bytes_ = 0;
};

}  // namespace sheaf
