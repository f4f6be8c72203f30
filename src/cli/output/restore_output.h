#pragma once

// What a restore prints.

#include "cli/output/browsing.h"
#include "restore/preview.h"
#include "restore/receipts.h"

namespace sheaf {

// `result` is the ended run's, and `scratch` its workspace's.
void printRemarks(Session& session, const RestoreParameters& parameters, SegmentCache& scratch, ByteView result);
void printRemarks(Session& session, const RestoreParameters& parameters, const std::vector<RestoreRemark>& remarks);

struct RestoreSummary {
  Exit exit = Exit::kComplete;
  Counters counters;
  uint64_t files_written = 0;
  double seconds = 0;
};
void printSummary(Session& session, const RestoreParameters& parameters, const RestoreSummary& summary);

void printReceipt(const Session& session, const Receipt& receipt);

// The lines of a dry run.
class PlanPrinter {
 public:
  PlanPrinter(const Session& session, const RestoreParameters& parameters)
      : session_(session), parameters_(parameters) {}
  void print(const PlannedAction& action);
  void finish();

 private:
  const Session& session_;
  const RestoreParameters& parameters_;
  LinePrinter out_;
  std::array<uint64_t, PlannedAction::kKinds> counts_{};
  uint64_t bytes_ = 0;
};

}  // namespace sheaf
