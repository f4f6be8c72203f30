#include "base/location.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "base/error.h"

namespace sheaf {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Location, KnowsItsSchemes) {
  EXPECT_EQ(parseLocation("s3:https://a:9000/b").kind, Location::kS3);
  EXPECT_EQ(parseLocation("s3:https://a:9000/b").rest, "https://a:9000/b");
  EXPECT_EQ(parseLocation("simfs://a:1/x").kind, Location::kSimfs);
  EXPECT_FALSE(parseLocation("etcd://a:1,b:2").tls);
  EXPECT_TRUE(parseLocation("etcds://a:1,b:2").tls);
  EXPECT_EQ(parseLocation("etcds://a:1,b:2").rest, "a:1,b:2");
}

TEST(Location, PathsMayHoldColons) {
  for (const char* path : {"repo", "/a/http://b", "./sftp:host:/x", "out-2027-01-06T10:30", "10:30/x", "a/b:c"}) {
    EXPECT_TRUE(parseLocation(path).isPath()) << path;
  }
}

TEST(Location, RefusesAddressesOfOtherPrograms) {
  for (const char* text : {"sftp:host:/x", "b2:bucket", "https://a/b", "me@host.example:/x", "etcd:a:1", "S3:a/b"}) {
    EXPECT_THAT([&] { parseLocation(text); }, ThrowsMessage<Error>(HasSubstr(std::string("./") + text)));
  }
  EXPECT_THAT([] { parseLocation(""); }, ThrowsMessage<Error>(HasSubstr("empty")));
}

TEST(Location, SaysWhatARoleCanBe) {
  const auto parse = [] { parseLocation("s3:a/b", "a ledger", {Location::kPath, Location::kEtcd}); };
  EXPECT_THAT(parse, ThrowsMessage<Error>(HasSubstr("a ledger cannot be 's3:a/b': give a directory or etcd://")));
}

TEST(Location, HasOneCanonicalSpelling) {
  EXPECT_EQ(parseLocation("no/../such/").canonical(), std::filesystem::current_path() / "such");
  EXPECT_EQ(parseLocation("/").canonical(), "/");
  EXPECT_EQ(parseLocation("simfs://a:1/x//").canonical(), "simfs://a:1/x");
}

}  // namespace
}  // namespace sheaf
