#include "source/changes/lustre_open_files.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "posix/volume.h"

namespace sheaf::posix {
namespace {

// In pieces that end within lines.
std::vector<ObjectId> parse(ByteView text) {
  LustreOpenFiles files({"home-MDT0000", "home-MDT0001"});
  files.read([&] {
    const ByteView piece = text.substr(0, 7);
    text.remove_prefix(piece.size());
    return Bytes(piece);
  });
  return files.finish();
}

TEST(LustreOpenFiles, AreReadAsLctlAndParallelShellsPrintThem) {
  for (const char* text : {
           // lctl, with one target idle
           "mdt.home-MDT0000.exports.0@lo.open_files=\n[0x200000401:0x1:0x0]\n[0x240000402:0xab:0x0]\n"
           "mdt.home-MDT0000.exports.0@lo.uuid=\nlwp-home-MDT0000\n4e3c\nmdt.home-MDT0001.exports.0@lo.uuid=4e3c\n",
           // A single file stands beside the name. Another filesystem shares the server.
           "mdt.home-MDT0000.exports.10.0.0.7@o2ib1.open_files=[0x200000401:0x1:0x0]\n"
           "mdt.scratch-MDT0000.exports.10.0.0.7@o2ib1.open_files=\n"
           "mdt.home-MDT0001.exports.2001:db8::7@tcp.open_files=[0x240000402:0xAB:0x0]",
           // ssh -t, from a file that an editor has saved
           "\xEF\xBB\xBFmdt.home-MDT0000.exports.0@lo.open_files=\r\n[0x200000401:0x1:0x0] \r\n\r\n"
           "mdt.home-MDT0001.exports.0@lo.open_files=\r\n  [0x240000402:0xab:0x0]\r\n",
           // pdsh and clush
           "mds3: error: get_param: param_path 'mdt/*/exports/*/open_files': No such file or directory\n"
           "mds1: mdt.home-MDT0000.exports.0@lo.open_files=\nmds2: Authorized use only\n"
           "mds2: mdt.scratch-MDT0000.exports.0@lo.open_files=\nmds1: [0x200000401:0x1:0x0]\nmds1:\n"
           "mds2: mdt.home-MDT0001.exports.0@lo.open_files=[0x240000402:0xab:0x0]\n",
           // Two of ssh at once
           "mdt.home-MDT0000.exports.0@lo.open_files=\n[0x200000401:0x1:0x0]\nmdt.home-MDT0001.exports.0@lo.uuid=\n"
           "[0x240000402:0xab:0x0]\n4e3c\n",
           // clush -b and dshbak
           "---------------\nmds1\n---------------\nmdt.home-MDT0000.exports.0@lo.open_files=\n[0x200000401:0x1:0x0]\n"
           "---------------\nmds2\n---------------\nmdt.home-MDT0001.exports.0@lo.open_files=\n[0x240000402:0xab:0x0]"
           "\n",
       }) {
    EXPECT_THAT(parse(text), testing::ElementsAre(idOfFid(0x200000401, 1, 0), idOfFid(0x240000402, 0xab, 0))) << text;
  }
}

// Both targets, with no open file.
Bytes idle(int before, const char* clients, int after) {
  Bytes text;
  for (const char* target : {"mdt.home-MDT0000", "mdt.home-MDT0001"}) {
    text += fmt::format("{0}.num_exports={1}\n{0}.exports.0@lo.uuid=\n{2}{0}.num_exports={3}\n", target, before,
                        clients, after);
  }
  return text;
}

TEST(LustreOpenFiles, MayBeNoneIfAllClientsAreShownButThoseThatComeOrGo) {
  for (const auto& [before, after] : {std::pair(2, 2), std::pair(3, 2), std::pair(2, 3)})
    EXPECT_THAT(parse(idle(before, "a\nb\n", after)), testing::IsEmpty());
}

TEST(LustreOpenFiles, AreRefusedWithAReason) {
  const Bytes first = "mdt.home-MDT0000.exports.0@lo.open_files=\n";
  for (const auto& [text, reason] : std::vector<std::pair<Bytes, const char*>>{
           {"", "no answer from home-MDT0000, home-MDT0001"},
           {first + "mdt.home-MDT0001.num_exports=7\n", "no answer from home-MDT0001"},
           {"mdt.home-MDT0000.exports.0@lo.uuid=a\nmdt.home-MDT0001.exports.0@lo.uuid=a\n", "no mdt.*.exports.*.open"},
           {idle(3, "a\nb\n", 3), "only 2 of the 3 clients of home-MDT0000"},
           {idle(2, "a\n", 2) + idle(2, "a\n", 2), "only 1 of the 2 clients"},
           {"[0x200000401:0x1:0x0]\n", "line 1 has a file, but follows no name"},
           {"mds1: [0x200000401:0x1:0x0]\n", "line 1 has a file, but follows no name"},
           {first + "[0x200000401:0x1", "line 2 is no FID"},
           {first + "[0x200000401:0x100000000:0x0]", "line 2 is no FID"},
           {first + "error: get_param: Input/output error\n", "line 2 is no FID"},
           {Bytes("\xFF\xFEm\0d\0", 6), "line 1 is no line of text"},
           {Bytes(10'000, 'x'), "line 1 is no line of text"}}) {
    EXPECT_THAT([&] { parse(text); }, testing::ThrowsMessage<Error>(testing::HasSubstr(reason)));
  }
}

}  // namespace
}  // namespace sheaf::posix
