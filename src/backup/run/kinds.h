#pragma once

// Every kind of task of a backup, but for the audit's and the engine's. Open runs store their numbers, so a change of
// their order takes a new revision of backup runs (engine/run.cpp).

#include "catalog/reach.h"

namespace sheaf {

enum class BackupTask : uint8_t {
  // walk/
  kRoot = kFirstOwnTask,
  kList,
  kBatch,
  kFile,
  kRange,
  kDeferred,
  kCompare,
  kRemoveNames,
  kById,
  kRound,
  kFindUnlisted,
  kBelowUnlisted,
  kInstant,
  kMarkRoot,
  kMarkAll,
  kTakePassed,
  kDoubts,
  kFindUnsure,
  kJudgeNames,
  kCopyChunks,
  kAskPool,

  // night/
  kVerifyBase,
  kFindRereads,
  kOrderTurns,
  kTakeTurns,
  kMarkTree,
  kFirst,
  kPostponed,
  kQueue,
  kTurn,
  kContinueRescan,
  kFindOutstanding,
  kCopyUnscanned,
  kTakeDirectory,
  kMarkRescan,
  kLeaveOutstandingDamaged,
  kFindSlipped,
  kLoseOutstanding,
  kRankUnconfirmed,
  kConfirmLevel,
  kConfirm,
  kMarkUnplaced,
  kKeepOlderRights,

  // keep/
  kTidy,
  kDrop,
  kMendBacklinks,
  kSalvageNames,
  kFindLastCopies,
  kFindHeirs,
  kInherit,
  kGiveBackNames,
  kDoubtMounts,
  kKeepDropped,
  kCarryLost,
  kLostChunks,

  // relist/
  kRevisit,
  kPassRoot,
  kPassById,
  kDescend,
  kOldNames,
  kOutstandingFiles,
  kJudgeLosses,
  kReportLosses,
  kFindStrays,
  kTakeStrays,
  kArbitrate,
  kNameClaims,
  kRest,
  kOutlastCache,
  kPin,
  kSweepRoot,
  kSweep,
  kTakeIn,
  kCheckPinned,
  kCheckLosses,
  kSurveyRoot,
  kSurvey,
  kFindWays,
  kCheckLevel,
  kCheckWays,
  kGroupStillChanging,
  kPinProjects,
  kSweepProjects,
  kListStillChanging,
  kListRoot,

  // catchup/. Where a table is named, the task's state is a Slice of it.
  kReadLog,               // a LogRead
  kJoinObjects,           // kDirtyObjects
  kJoinNames,             // kDirtyPlaces
  kCapture,               // some DirtyObjects
  kLookUp,                // some DirtyPlaces
  kFollow,                // kLateMarks
  kFindMoved,             // kMovedDirectories
  kApplyRules,            // kNamesTable, within one directory
  kRankPlaces,            // kLateMarks
  kCheckPlaces,           // kContestedDirectories
  kArbitrateDirectories,  // kCheckedDirectories, all of it
  kArbitrateFiles,        // kContestedFiles
  kJoinMigrations,        // kMigrations
  kMarkOldEntries,        // a Migration
  kOfferOldContents,      // a Migration
  kCountLateMigrations,   // kLateMigrations
  kGiveFirstPlaces,       // kContestedDirectories
  kCountStranded,         // kLateMarks
  kGuard,                 // kSuspects
  kSumWriters,            // kKnownWriters
  kMarkOpenFiles,         // the index of one of OpenFiles::parts
  kDoubtWays,             // kDirtyObjects
  kFindHanging,           // a KeyRange
  kPlaceHanging,          // likewise
  kFindNewlyRuled,        // the base's kNamesTable, within one directory
  kNoteWanted,            // a Stretch

  // list/
  kCarryHints,
  kResolveHints,
  kHintedNames,
  kHintedDirectories,
  kHintBelow,
  kAskForUnsaved,
  kFindPartlySaved,
  kFindLostLinks,
  kFindNameless,
  kMarkChangedProjects,
  kDoubtHints,
  kFindSpellings,
  kCheckRootOfList,

  // rolling/
  kSweepShare,
  kReview,
  kJudgeShare,
  kCheckShare,
  kHashSavedNames,
  kHashListedNames,
  kStrikeFindings,
  kStrikeNames,

  // projects/
  kPostMarks,
  kPostAll,
  kClimb,
  kWriteProjects,
  kFindTops,
  kFetchTops,

  // seal/
  kStoreAgain,
  kSuspects,
  kFindSharers,
  kSiftNotes,
  kCheckPacks,
  kCheckObjects,
  kFindLostFiles,
  kWeighHidden,
  kListOlderPacks,
  kCheckOlderPacks,
  kDateView,
  kFindLinkedDrops,
  kListDamaged,
  kListLateLoss,
  kWriteTwins,
  kAuditSegments,
  kWithhold,
  kWithdrawCopies,

  kEnd,
};

static_assert(static_cast<uint8_t>(BackupTask::kEnd) <= kFirstEngineKind);

}  // namespace sheaf
