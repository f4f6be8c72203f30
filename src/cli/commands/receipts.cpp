#include "cli/output/restore_output.h"

namespace sheaf {
namespace {

Exit listReceipts(Session& session) {
  const std::vector<Receipt> receipts = allReceipts(session.repository());
  for (const Receipt& receipt : receipts) printReceipt(session, receipt);
  if (receipts.empty() && !session.json) writeOutput("no restore in order has handed anything over\n");
  return Exit::kComplete;
}

const Command kCommand("receipts", "List what restores in order have handed over, and when",
                       [](CLI::App& /*app*/) -> Action { return listReceipts; });

}  // namespace
}  // namespace sheaf
