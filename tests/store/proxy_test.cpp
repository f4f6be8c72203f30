#include "store/http/proxy.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

using Lists = std::initializer_list<const char*>;

void expectExempt(const std::string& endpoint, Lists by, Lists not_by) {
  for (const char* list : by) EXPECT_TRUE(isExemptFromProxy(endpoint, list)) << list;
  for (const char* list : not_by) EXPECT_FALSE(isExemptFromProxy(endpoint, list)) << list;
}

TEST(NoProxy, CoversNames) {
  expectExempt(
      "https://S3.site.test",
      {"*", "a,*", "s3.site.test", "site.test", ".site.test", "*.site.test", "*site.test", "s3.*", "SITE.test.",
       "s3.site.test:443", "*.site.test:443", "https://s3.site.test/", "a, site.test", "a site.test", "a;site.test",
       "\"a,site.test\"", "site.test\r"},
      {"", ",", ".", ":", "/", "[", "ite.test", "s3", "s3.site", "*.s3.site.test", "site.test:80", "0.0.0.0/0"});
}

TEST(NoProxy, CoversAddresses) {
  expectExempt("http://10.1.130.4:9000",
               {"10.1.130.4", "10.1.130.4:9000", "10.0.0.0/8", "10.1.128.0/17", "10.1.*", "*"},
               {"10.1.130.40", "10.1.130.4:80", "10.1.0.0/17", "10.0.0.0/x", "::/0", "110.*"});
  expectExempt("http://[fd00::7]:9000", {"fd00::7", "FD00:0::7", "[fd00::7]", "[fd00::7]:9000", "fd00::/8"},
               {"fd00::8", "[fd00::7]:80", "fe00::/8", "0.0.0.0/0"});
}

TEST(Proxy, IsNamedWithoutItsPassword) {
  EXPECT_EQ(throughProxy("http://user:p@ss@gate:3128"), " through the proxy gate:3128");
  EXPECT_EQ(throughProxy("http://gate:3128"), " through the proxy gate:3128");
  EXPECT_EQ(throughProxy(""), "");
}

}  // namespace
}  // namespace sheaf
