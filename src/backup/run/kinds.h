#pragma once

// Every kind of task of a backup, but for the audit's (catalog/reach.h), which start at 56, and the engine's from 240
// on. Open runs store these numbers, so a new kind goes at the end of its group. A worker refuses to start with two
// kinds of one number.

#include <cstdint>

namespace sheaf {

enum class BackupTask : uint8_t {
  // walk/
  kRoot = 0,
  kList,
  kBatch,
  kFile,
  kRange,
  kDeferred,
  kCompare,
  kRemoveNames,
  kRevisit,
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

  // relist/passes
  kPassRoot = 32,
  kPassById,
  kDescend,
  kOldNames,
  kOwedFiles,
  kJudgeLosses,
  kReportLosses,
  kFindStrays,
  kTakeStrays,
  kArbitrate,
  kNameClaims,

  // keep/tidy and seal/damage
  kTidy = 48,
  kDrop,
  kMendBacklinks,
  kStoreAgain,
  kSalvageNames,
  kSuspects,
  kFindSharers,

  // catchup/. Where a table is named, the task's state is a Slice of it.
  kReadLog = 64,          // a LogRead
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
  kDoubtWays,             // kDirtyObjects
  kFindHanging = 100,     // a KeyRange
  kPlaceHanging,          // likewise
  kFindNewlyRuled = 120,  // the base's kNamesTable, within one directory

  // seal/
  kSiftNotes = 128,
  kCheckPacks,
  kCheckObjects,
  kFindLostFiles,
  kWeighHidden = 134,
  kListOlderPacks,
  kCheckOlderPacks,
  kDateView,
  kFindLinkedDrops,

  // keep/last_copies and keep/last_entries
  kFindLastCopies = 152,
  kCopyChunks,
  kFindHeirs,
  kInherit,
  kGiveBackNames,
  kDoubtMounts,

  // rolling/
  kSweepShare = 160,
  kReview,
  kJudgeShare,
  kCheckShare,

  // projects/
  kPostMarks = 168,
  kPostAll,
  kClimb,
  kWriteProjects,
  kFindTops,
  kFetchTops,

  // list/
  kCarryHints = 176,
  kResolveHints,
  kHintedNames,
  kHintedDirectories,
  kHintBelow,
  kAskForUnsaved,
  kFindPartlySaved,
  kFindLostLinks,
  kFindNameless = 112,
  kStirProjects,
  kDoubtHints,
  kFindSpellings,
  kCheckRootOfList,

  // seal/damage
  kListDamaged = 118,

  // keep/lost
  kKeepDropped = 184,
  kCarryLost,
  kLostChunks,

  // night/reread
  kVerifyBase = 192,
  kFindRereads,

  // night/turns
  kOrderTurns = 196,
  kTakeTurns,

  // The rest of night/
  kMarkTree = 200,
  kFirst,
  kPostponed,
  kQueue,
  kTurn,
  kLookOn,
  kFindOwed,
  kCopyUnlooked,
  kTakeDirectory,
  kMarkLook,
  kOweDamaged,
  kFindSlipped,
  kLoseOwed,
  kRankUnconfirmed,
  kConfirmLevel,
  kConfirm,

  // relist/proof
  kRest = 220,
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
  kGroupRestless,
  kPinProjects,
  kSweepProjects,
  kListRestless,
  kListRoot,

  // seal/twins
  kWriteTwins = 216,

  // night/unplaced_mounts
  kMarkUnplaced = 219,

  // night/older_rights
  kKeepOlderRights = 217,
};

}  // namespace sheaf
