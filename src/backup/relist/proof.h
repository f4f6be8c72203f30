#pragma once

// With no log and no view, `complete` needs one instant at which the entries of every directory are known. A settled
// stamp before a listing, and an equal one later, prove that listing for all the time between. Nothing weaker will do:
// if at each instant some directory is unproved, a hidden one can hop between them. A quiet pass is such a proof. After
// any other:
//
// 1. One task asks the few still-changing directories in quick rounds, and lists them in memory, until a round finds
// them all
//    unchanged. That round's start is the instant (pin.cpp).
// 2. A sweep goes down the tree of that instant, and must find all the others as the catalog has them. Any that is not
//    joins the still-changing ones. Beside it, the entries that only the first step has seen are taken in (sweep.cpp).
// 3. Each directory of that tree must now have been listed whole, and each file that is still in it read (sweep.cpp).
//
// Where ids stand for paths, a move can only be told from the listings, so the catalog itself must be that instant's.
// And the ways to the directories that were asked must have stood since (ways.cpp).
// Before each pass the run waits for young stamps to settle, so that a still tree is always proved (rest.cpp). It
// also outlasts a cache that no call gets past, and there only a quiet pass is a proof.
// A night that follows a list on a live tree starts from the last snapshot's stamps (survey.cpp).

#include "backup/relist/tasks.h"

namespace sheaf {

// Saved directories that a list has left without a name (backup/list/changed_names.h).
constexpr std::string_view kNamelessDirectoriesCounter = "list_nameless_directories";

// Whether ids stand for paths in any part of the tree.
bool goesByPath(const Planner& run);

// The rows in the table of stages, in their order.
bool hasSurveyLeft(Planner& run);
void planSurvey(Planner& run);
bool seeksInstant(Planner& run);
void planPinning(Planner& run);
void endPinning(Planner& run);
bool hasInstant(Planner& run);
void planSweep(Planner& run);
void endSweep(Planner& run);
void planCheck(Planner& run);
void endCheck(Planner& run);
bool needsWays(Planner& run);
void planFindingWays(Planner& run);
void planCheckingWays(Planner& run);
void endCheckingWays(Planner& run);
bool needsRest(Planner& run);
void planRest(Planner& run);
bool endsUnproved(Planner& run);
void planListingStillChanging(Planner& run);
void endListingStillChanging(Planner& run);
bool namedNoStillChanging(Planner& run);
void planListingRoot(Planner& run);

void addProofTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
