#include "format/lack.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace sheaf {
namespace {

constexpr ObjectId kId{1, 2};

TEST(Lack, EachKindOfNoteCountsTheSameBeforeAndAfterItIsStored) {
  const std::vector<std::pair<Note, Lack::Why>> kinds{
      {{.reason = Note::kBusy}, Lack::kSkipped},
      {{.reason = Note::kBusy, .error = EWOULDBLOCK}, Lack::kOutOfReach},
      {{.reason = Note::kVanished}, Lack::kSkipped},
      {{.reason = Note::kOffline}, Lack::kOutOfReach},
      {{.reason = Note::kOffline, .is_error = false}, Lack::kOutOfReach},
      {{.reason = Note::kMountPoint}, Lack::kSkipped},
      {{.reason = Note::kMountPoint, .error = EXDEV}, Lack::kOutOfReach},
      {{.reason = Note::kStillChanging}, Lack::kSkipped},
      {{.reason = Note::kUnreadable, .error = EIO}, Lack::kError},
      {{.reason = Note::kUnreadable, .error = ETIME}, Lack::kPending},
      {{.reason = Note::kUnlisted, .error = ENOENT, .is_error = false}, Lack::kSkipped},
      {{.reason = Note::kLookupFailed, .error = ETIME, .is_error = true}, Lack::kPending},
      {{.reason = Note::kHidden, .id = kId}, Lack::kSkipped},
      {{.reason = Note::kHidden, .id = kId, .error = ENOKEY}, Lack::kOutOfReach},
      {{.reason = Note::kHidden, .is_error = true}, Lack::kError},
      {{.reason = Note::kPending}, Lack::kPending},
      {{.reason = Note::kUnproved}, Lack::kUnproved},
      {{.reason = Note::kUnproved, .error = ENOENT}, Lack::kUnproved},
  };
  for (const auto& [note, why] : kinds) {
    SCOPED_TRACE(testing::Message() << lackOf(note).word << ", errno " << note.error);
    EXPECT_EQ(lackOf(note).why, why);
    EXPECT_EQ(lackOf(decode<Note>(encode(note))).why, why);
  }
}

TEST(Lack, AnErrnoThatOnlyTellsTheKindIsNoCause) {
  EXPECT_EQ(causeOf({.reason = Note::kUnproved, .error = ENOENT}), "");
  EXPECT_EQ(causeOf({.reason = Note::kHidden, .error = ENOKEY}), "");
  EXPECT_EQ(causeOf({.reason = Note::kUnlisted, .error = ENOENT}), "No such file or directory");
}

TEST(Tally, TheGravestLackGivesTheVerdict) {
  for (const Lack::Why why : {Lack::kError, Lack::kOutOfReach, Lack::kUnproved}) {
    Tally tally;
    tally.add(Lack::kSkipped, 9);
    EXPECT_EQ(tally.verdict(), Verdict::kComplete);
    tally.add(why, 1);
    EXPECT_EQ(tally.verdict(), Verdict::kPartial);
    tally.add(Lack::kPending, 1);
    EXPECT_EQ(tally.verdict(), Verdict::kIncomplete);
  }
}

}  // namespace
}  // namespace sheaf
