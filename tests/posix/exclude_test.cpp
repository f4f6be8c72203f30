#include "exclude/exclude.h"

#include "base/error.h"
#include "posix/fixture.h"

namespace sheaf {
namespace {

// The rule that excludes the path or one of its ancestors, or -1. A last slash makes it a directory.
int ruleFor(const std::vector<std::string>& patterns, ByteView path) {
  const ExcludeRules rules(patterns);
  for (Bytes state = rules.rootState(); !path.empty();) {
    const size_t slash = path.find('/');
    const ByteView name = path.substr(0, slash);
    if (const auto rule = rules.match(state, name, slash != ByteView::npos)) return static_cast<int>(*rule);
    state = rules.descend(state, name);
    path.remove_prefix(std::min(path.size(), name.size() + 1));
  }
  return -1;
}

TEST(Exclude, KnowsTheNamesThatNeedAPath) {
  const ExcludeRules rules({"*.o", "/scratch", "home/*/.cache", "!**/keep/*.tmp"});
  for (const char* name : {"scratch", ".cache", "a.tmp"}) EXPECT_TRUE(rules.dependsOnPath(name)) << name;
  for (const char* name : {"a.o", "home", "keep"}) EXPECT_FALSE(rules.dependsOnPath(name)) << name;
  EXPECT_TRUE(ExcludeRules({"/tmp/**"}).dependsOnPath("anything"));
}

TEST(Exclude, FollowsGitignore) {
  const struct {
    const char *pattern, *path;
    bool excluded;
  } cases[] = {
      {"*.o", "a/b/x.o", true},     {"*.o", "x.os", false},       {"*.o", ".o", true},
      {"core", "a/core/x", true},   {"/core", "a/core", false},   {"/core", "core", true},
      {"a/***/b", "a/x/y/b", true}, {"[]a-]", "-", true},         {"tmp/", "a/tmp", false},
      {"tmp/", "a/tmp/", true},     {"a/b", "x/a/b", false},      {"a/*/c", "a/b/c", true},
      {"a/*/c", "a/b/b/c", false},  {"**/a/b", "x/a/a/b", true},  {"a/**/b", "a/b", true},
      {"a/**/b", "a/x/y/b", true},  {"a/**", "a/", false},        {"a/**", "a/x", true},
      {"a/**/", "a/x", false},      {"a/**/", "a/x/", true},      {"**", "x", true},
      {"a**b", "axb", true},        {"a**b", "a/b", false},       {"[a-c]?", "bz", true},
      {"[!a-c]?", "bz", false},     {"\\#x", "#x", true},         {"\\!x", "!x", true},
      {"a\\*", "ab", false},        {"[[:digit:]]x", "7x", true}, {"?", "\xff", true},
      {"a*a", "a", false},          {"**/**/x", "x", true},
  };
  for (const auto& [pattern, path, excluded] : cases) {
    EXPECT_EQ(ruleFor({pattern}, path) == 0, excluded) << pattern << " on " << path;
  }
}

TEST(Exclude, LastRuleDecidesAndIsReported) {
  const std::vector<std::string> patterns = {"*.log", "!keep.log", "/old/keep.log", "cache/", "!cache/x"};
  EXPECT_EQ(ruleFor(patterns, "a/b.log"), 0);
  EXPECT_EQ(ruleFor(patterns, "a/keep.log"), -1);
  EXPECT_EQ(ruleFor(patterns, "old/keep.log"), 2);
  EXPECT_EQ(ruleFor(patterns, "cache/x"), 3);
}

TEST(Exclude, StateIsEmptyWhereNoRuleIsUnderWay) {
  EXPECT_FALSE(ExcludeRules({"*.o", "**/tmp/"}).dependsOnPath());
  const ExcludeRules rules({"*.o", "a/b"});
  EXPECT_TRUE(rules.dependsOnPath());
  EXPECT_NE(rules.descend(rules.rootState(), "a"), "");
  EXPECT_EQ(rules.descend(rules.rootState(), "b"), "");
}

TEST(Exclude, RefusesWhatCouldNeverMatch) {
  for (const char* pattern : {"", "/", "!", ".", "a/../b", "a\\", "./a", "a//b", "a//", "//*", "ab[", "[]", "[a/b]",
                              "[[:typo:]]", "[[.a.]]", "[z-a]", "a**/b"})
    EXPECT_THROW(ExcludeRules({pattern}), Error) << pattern;
}

TEST(Exclude, ManyPatternsAgreeWithEachByItself) {
  std::vector<std::string> patterns;
  for (int i = 0; i < 300; ++i) {
    for (const char* shape : {"*.e{}", "a_long_common_start{}*", "*mid{}dle*", "n{}", "/home/u{}/tmp", "?[0-9]\\*{}"}) {
      patterns.push_back(fmt::format(fmt::runtime(shape), i));
    }
  }
  for (const char* path : {"x.e123", "x.e1234", "d/a_long_common_start77x", "amid250dle", "n299", "n2999",
                           "home/u200/tmp", "home/u200/x", "a1*42"}) {
    int last = -1;
    for (size_t i = 0; i < patterns.size(); ++i) last = ruleFor({patterns[i]}, path) == 0 ? static_cast<int>(i) : last;
    EXPECT_EQ(ruleFor(patterns, path), last) << path;
  }
  // Tasks carry states, so rules with a common start share it.
  const ExcludeRules rules(patterns);
  EXPECT_LT(rules.descend(rules.rootState(), "home").size(), 4);
}

using ExcludeFile = InDirectory;

POSIX_TEST(ExcludeFile, IsReadAsUsersSaveIt) {
  put("rules", "\xEF\xBB\xBF*.o  \r\n\r\n# note\r\n \t\r\nblank\\ \nIcon\r\r\nlast");
  EXPECT_EQ(readExcludeFile(root_ / "rules"), (std::vector<std::string>{"*.o", "blank\\ ", "Icon\r", "last"}));
  for (const char* invisible : {"a\t\n", "# old Mac\ra\r"}) {
    put("odd", invisible);
    EXPECT_THROW(readExcludeFile(root_ / "odd"), Error) << invisible;
  }
  put("wide", Bytes("\xFF\xFE*\0.\0o\0", 8));
  EXPECT_THROW(readExcludeFile(root_ / "wide"), Error);
  EXPECT_THROW(readExcludeFile(root_), Error);
}

}  // namespace
}  // namespace sheaf
