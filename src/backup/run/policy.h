#pragma once

// There is one walk. A first backup, a rescan, the catch-up, the passes, a list of changes and the rolling rescan
// differ only in where it starts, and in this policy.

namespace sheaf {

// How a task treats what the catalog already holds. A subdirectory inherits it, unless policyBelow() says otherwise.
struct Policy {
  bool catalog_empty = false;   // the catalog is taken to have no rows for this directory or file
  bool visit_known = false;     // an object that the catalog has is captured again, and not only given its name
  bool enter_known = false;     // a directory that the catalog has is listed again once it has been captured
  bool remove_missing = false;  // a name that a whole listing lacks is removed
  bool replace_names = true;    // if not, an object that loses a name keeps its claim to it (relist/arbitrate.cpp)
  bool skip_held = false;     // an entry that the listing shows to be what the catalog has under its name costs no call
  bool rescan_moved = false;  // a directory that is new, or has a new name, is rescanned with all below it
  bool only_compare = false;  // names that differ are reported and not mended, and so are objects that had changed
  bool by_numbers = false;    // with `skip_held`, an inode number is enough to show that, as in a pass
  bool renews_below = false;  // in a pass, a subdirectory that the catalog has is taken under kPassVisitingAll

  bool operator==(const Policy&) const = default;
};

constexpr Policy kFirstWalk{.catalog_empty = true, .visit_known = true, .enter_known = true};
// Makes the catalog match the source, reading and writing only what has changed.
constexpr Policy kRescan{.visit_known = true, .enter_known = true, .remove_missing = true};
// The same, where other tasks visit every catalogued object by its id.
constexpr Policy kRescanById{.enter_known = true, .remove_missing = true};
// A change log covers what the catalog has, so only what it lacks is captured.
constexpr Policy kAddUnknown{};
// The same in a directory that the catalog lacks: only what may have moved there is worth a lookup.
constexpr Policy kAddNew{.catalog_empty = true};
// The same in a directory that an earlier night left pending.
constexpr Policy kFillIn{.remove_missing = true};
// A pass where there is no log. It adds what the walk missed, and drops nothing.
constexpr Policy kPass{.enter_known = true, .remove_missing = true, .replace_names = false, .skip_held = true};
// For a directory that the run has kept from the last snapshot unseen, and that has now come into view. Also for one
// that has changed where there are no ids: other files, or another tree with equal stamps, may have its paths by now.
constexpr Policy kPassVisitingAll{
    .visit_known = true, .enter_known = true, .remove_missing = true, .replace_names = false};
// The names of a list of changes, and then the directories among them.
constexpr Policy kHintedEntry{.visit_known = true, .remove_missing = true, .rescan_moved = true};
constexpr Policy kListAgain{.visit_known = true, .remove_missing = true, .skip_held = true, .rescan_moved = true};
// The rolling rescan. Without `remove_missing` it ignores names.
constexpr Policy kRollingReview{.visit_known = true, .remove_missing = true, .only_compare = true};
// The same, where other tasks ask for the objects by their ids.
constexpr Policy kRollingNames{
    .visit_known = true, .remove_missing = true, .skip_held = true, .only_compare = true, .by_numbers = true};

}  // namespace sheaf
