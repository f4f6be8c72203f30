#include "target/posix/creation.h"

#include "model/project_id.h"
#include "posix/layouts.h"
#include "posix/project_ids.h"
#include "target/posix/attributes.h"
#include "target/posix/moves.h"
#include "target/xattrs.h"

namespace sheaf::posix {
namespace {

mode_t formatOf(FileType type) {
  for (const mode_t format : {S_IFREG, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK}) {
    if (typeOf(format) == type) return format;
  }
  refuseErrno(EINVAL);
}

// False sets errno.
bool makeNode(const Node& directory, const Bytes& name, const Attributes& is) {
  return (is.type == FileType::kSymlink
              ? ::symlinkat(is.link_target.c_str(), directory.fd(), name.c_str())
              : ::mknodat(directory.fd(), name.c_str(), formatOf(is.type) | modeToMake(is.mode), is.device)) == 0;
}

}  // namespace

int makeDirectory(const Node& parent, const Volume& volume, const Bytes& name, const Attributes& attributes,
                  const TargetOptions& options) {
  const LayoutFormat* format = options.layouts ? volume.traits().layouts : nullptr;
  if (format == nullptr) return errorOf(::mkdirat(parent.fd(), name.c_str(), attributes.mode));
  return format->makeDirectory(parent, name, attributes.mode, attributes.layout);
}

void completeDirectory(const Node& made, const Attributes& attributes) {
  // The umask or a default ACL may have shut its owner out.
  const uint32_t mode = made.status(AT_STATX_DONT_SYNC).stx_mode & ALLPERMS;
  const bool as_made = (mode & ~(S_IRWXU | S_ISGID)) == (attributes.mode & ~S_IRWXU);
  if (as_made && (mode & S_IRWXU) != S_IRWXU) made.setMode(mode | S_IRWXU);
  // bindfs makes none with the sticky bit, by which a later attempt knows its own.
  if ((attributes.mode & S_ISVTX) != 0 && (mode & ~S_ISGID) == (attributes.mode & ~S_ISVTX))
    made.setMode(mode | S_ISVTX);
  if (const std::optional<Bytes> mark = markOf(attributes)) markUnfinished(made, *mark);
}

bool onlyInheritsProject(const Traits& traits, FileType type) {
  return isSpecial(type) && givesProjectToSpecial(traits) && !reachesProjectOfSpecial(traits);
}

// NOLINTNEXTLINE(misc-no-recursion): once
NewFile FileMaker::make(const Bytes& name, const Attributes& attributes) const {
  const bool is_regular = attributes.type == FileType::kRegular;
  const bool laid_out = is_regular && attributes.layout != Layout{} && volume_.traits().layouts != nullptr;
  const bool inherits = is_regular && offered_ != nullptr && offerDefault(attributes.layout);
  NewFile made;
  if (options_.layouts && onlyInheritsProject(volume_.traits(), attributes.type))
    made.project = projectPassedOnBy(directory_);
  if (is_regular && (inherits || !laid_out)) {
    made.node = directory_.open(name.c_str(), kNewFileFlags, modeToMake(attributes.mode));
    if (made.node && laid_out && withoutServers(layoutOf(made.node)) != withoutServers(attributes.layout)) {
      made.node = Node();
      checked(::unlinkat(directory_.fd(), name.c_str(), 0));
      return FileMaker(directory_, volume_, options_, nullptr).make(name, attributes);
    }
  } else if (made.project == 0 && makeInProject(name, attributes)) {
    made.node = checked(directory_.open(name.c_str(), O_PATH));
    made.project = attributes.project;
  } else if (makeNode(directory_, name, attributes)) {
    made.node = checked(directory_.open(name.c_str(), O_PATH));
    // Opening a file first would give it a layout for good.
    if (laid_out) made.layout_error = requestLayout(made.node, volume_, attributes, options_);
    if (laid_out) made.node = directory_.open(name.c_str(), O_WRONLY);
  }
  if (!made.node && errno != EEXIST) refuseErrno();
  made.bare = made.node && inherits && passesOnNothing();
  return made;
}

bool FileMaker::offerDefault(const Layout& saved) const {
  const LayoutFormat* format = volume_.traits().layouts;
  if (format == nullptr || !format->inheritsExactly() || (saved.extents.empty() && !saved.native.empty())) return false;
  Layout layout = options_.any_servers ? withoutServers(saved) : saved;
  if (layout == offered_->layout) return true;
  if (format->write(directory_, FileType::kRegular, layout) != 0) return false;
  offered_->layout = std::move(layout);
  return true;
}

bool FileMaker::passesOnNothing() const {
  if (!offered_->passes_on_nothing) {
    Attributes own{.type = FileType::kDirectory};
    readProject(checked(directory_.reopen(O_RDONLY)), volume_.traits(), own);
    offered_->passes_on_nothing = own.project == 0 && !directory_.xattr(kDefaultAcl);
  }
  return *offered_->passes_on_nothing;
}

Layout FileMaker::layoutOf(const Node& file) const {
  Layout layout;
  volume_.readLayout(file, FileType::kRegular, layout);
  return layout;
}

// Makes a special file in a temporary directory that passes its project on, and moves it here. If that fails, it can
// still be made without.
bool FileMaker::makeInProject(const Bytes& name, const Attributes& attributes) const {
  if (attributes.project == 0 || attributes.project == kUnknownProject) return false;
  const Bytes temporary = name + "-project";
  if (::mkdirat(directory_.fd(), temporary.c_str(), S_IRWXU) != 0) return false;
  const Node inner = directory_.open(temporary.c_str(), O_RDONLY | O_DIRECTORY);
  const bool made = inner && setProject(inner, volume_.traits(), attributes.project, /*passes_on=*/true) == 0 &&
                    makeNode(inner, name, attributes);
  const bool moved = made && moveIfFree(inner, name.c_str(), directory_, name.c_str()) == 0;
  if (made && !moved) ::unlinkat(inner.fd(), name.c_str(), 0);
  ::unlinkat(directory_.fd(), temporary.c_str(), AT_REMOVEDIR);
  return moved;
}

}  // namespace sheaf::posix
