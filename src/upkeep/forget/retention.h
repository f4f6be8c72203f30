#pragma once

// Which snapshots a policy keeps. The rules are restic's, and periods are in the local time zone.

#include <array>

#include "format/snapshot.h"

namespace sheaf {

enum class Period : uint8_t { kEach, kHour, kDay, kWeek, kMonth, kYear };
constexpr size_t kPeriods = 6;

// Such as "1y6m" or "36h".
struct Age {
  int years = 0;
  int months = 0;
  int days = 0;
  int hours = 0;
  bool operator==(const Age&) const = default;
};

// Throws Error(kUsage).
Age parseAge(const std::string& text);

constexpr uint64_t kUnlimited = UINT64_MAX;

// Both arrays are by Period.
struct RetentionPolicy {
  // The newest snapshot in each of so many periods that have one.
  std::array<uint64_t, kPeriods> counts{};
  // Likewise for all periods within this age of the newest snapshot.
  std::array<Age, kPeriods> within{};
  bool operator==(const RetentionPolicy&) const = default;
};

// "last" or "daily", and so on.
const char* periodName(Period period);
bool sharePeriod(Period period, const SnapshotInfo& one, const SnapshotInfo& other);

// Every project has been saved twice since then, so what had moved by then has been found.
struct Settled {
  Time time;
  uint64_t sequence = UINT64_MAX;  // of the snapshot that ended the first round: a later one's clock may be behind
};

// For the snapshots of one source, oldest first: why each is kept, or nothing. Each counts, whatever its verdict, since
// what a night cannot read or reach keeps its last version. The newest always stays. If the times fall back, it is
// unknown which clock was right, so the policy is also applied without the snapshots of the one, and without those of
// the other, and the last N that were made stay.
std::vector<std::vector<std::string>> applyPolicy(const RetentionPolicy& policy,
                                                  const std::vector<SnapshotInfo>& snapshots, Time now,
                                                  Settled settled = {});

}  // namespace sheaf
