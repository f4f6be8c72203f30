#include "restore/id_map.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "target/nfs4_acl.h"

namespace sheaf {
namespace {

constexpr uint32_t kGroup = 0x40;
constexpr uint32_t kInheritOnly = 0x1 | 0x2 | 0x8;

Bytes mappedAcl(const Bytes& acl) {
  Attributes attributes{.xattrs = {{kNfs4Acl, acl}}};
  applyIdMaps({{{5002, 70002}, {5003, 5002}}, {{"ann", "bob"}, {"eve", "7"}, {"OWNER", "bob"}}},
              {{{5002, 9}}, {{"domain users", "staff"}}}, attributes);
  return attributes.xattrs[0].value;
}

TEST(IdMap, ALongerNumberMakesAnNfs4EntryLonger) {
  const std::string head = "000000010000000000000000001200a9";
  EXPECT_EQ(toHex(mappedAcl(fromHex(head + "0000000435303032"))), head + "000000053730303032000000");
}

TEST(IdMap, ReachesEachKindOfNfs4Entry) {
  struct Row {
    uint32_t flags;
    const char* saved;
    const char* restored;
  };
  const std::vector<Row> rows{
      {0, "OWNER@", "OWNER@"},
      {0, "5002", "70002"},
      {0, "5003", "5002"},
      {0, "5004", "5004"},
      {kInheritOnly, "5002", "70002"},
      {kGroup, "5002", "9"},
      {kGroup, "5003", "5003"},
      {0, "ann@example.org", "bob@example.org"},
      {0, "eve@example.org", "7"},
      {0, "joe@example.org", "joe@example.org"},
      {kGroup, "ann@example.org", "ann@example.org"},
      {kGroup, "domain users@example.org", "staff@example.org"},
  };
  std::vector<Nfs4Entry> saved;
  std::vector<Nfs4Entry> restored;
  for (const Row& row : rows) {
    saved.push_back({1, row.flags, 3, row.saved});
    restored.push_back({1, row.flags, 3, row.restored});
  }
  EXPECT_EQ(mappedAcl(encodeNfs4Acl(saved)), encodeNfs4Acl(restored));
}

TEST(IdMap, LeavesAnNfs4AclThatIsCutShortForTheTargetToRefuse) {
  const Bytes whole = encodeNfs4Acl({{.who = "5002"}, {.who = "OWNER@"}});
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_EQ(mappedAcl(whole.substr(0, size)), whole.substr(0, size));
}

}  // namespace
}  // namespace sheaf
