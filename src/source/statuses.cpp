#include "source/statuses.h"

#include <mutex>

#include "posix/dispatcher.h"
#include "source/posix/tree.h"

namespace sheaf {
namespace {

class Statuses {
 public:
  explicit Statuses(SourceOptions options) : options_(std::move(options)) {}

  std::optional<Attributes> read(const Handle& handle) {
    Attributes attributes;
    const auto look = [&] {
      const std::shared_ptr<const posix::Tree> tree = this->tree();
      posix::copyStatus(tree->find(handle, FileType::kUnknown).node.status(AT_STATX_FORCE_SYNC), attributes);
    };
    try {
      const Outcome outcome = posix::Dispatcher::guarded(look);
      if (outcome.ok()) return attributes;
      if (outcome.gone()) return std::nullopt;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the mount may be back by the next call
    }
    const std::lock_guard lock(mutex_);
    tree_.reset();
    return std::nullopt;
  }

 private:
  std::shared_ptr<const posix::Tree> tree() {
    const std::lock_guard lock(mutex_);
    if (!tree_) tree_ = std::make_shared<const posix::Tree>(options_, nullptr);
    return tree_;
  }

  const SourceOptions options_;
  std::mutex mutex_;
  std::shared_ptr<const posix::Tree> tree_;
};

}  // namespace

StatusReader makeStatusReader(const SourceOptions& options) {
  return [statuses = std::make_shared<Statuses>(options)](const Handle& handle) { return statuses->read(handle); };
}

}  // namespace sheaf
