#include "source/posix/connection.h"

#include <system_error>

namespace sheaf::posix {
namespace {

bool meansOutage(int error) {
  return error == ENOTCONN || error == ESTALE || error == EIO || error == ESHUTDOWN || error == ETIMEDOUT ||
         error == EHOSTDOWN || error == ECONNABORTED;
}

}  // namespace

Connection::Connection(SourceOptions options, const Traits* traits) : options_(std::move(options)), traits_(traits) {
  if (!options_.view.path.empty()) options_.location = options_.view.path;
  const Outcome outcome = Dispatcher::guarded([&] {
    tree_ = std::make_shared<const Tree>(options_, traits_);
    identity_ = tree_->parts().identity->source(tree_->root().node);
  });
  if (meansOutage(outcome.error)) failOutage(std::generic_category().message(outcome.error));
  if (!outcome.ok()) failSystem("cannot open the source " + options_.location, outcome.error);
  dispatcher_ = Dispatcher(tree_->parts().traits().local && !options_.cross_mounts);
}

std::shared_ptr<const Tree> Connection::tree() {
  if (tree_) return tree_;
  std::shared_ptr<const Tree> tree;
  bool same = false;
  const Outcome outcome = Dispatcher::runOnPool([&] {
    tree = std::make_shared<const Tree>(options_, traits_);
    same = tree->parts().identity->source(tree->root().node) == identity_;
    if (same) tree->probeFully();
  });
  if (!outcome.ok()) failOutage(std::generic_category().message(outcome.error));
  if (!same) failOutage("it is no longer mounted");
  if (!tree_) tree_ = std::move(tree);
  return tree_;
}

void Connection::requireWell(const Tree& tree, Outcome outcome) {
  const Outcome probe = dispatcher_.run([&] { outcome.gone() ? tree.probe() : tree.probeFully(); });
  if (probe.ok()) return;
  if (tree_.get() == &tree) tree_.reset();
  failOutage(std::generic_category().message(probe.error));
}

void Connection::failOutage(std::string_view cause) const {
  fail(Fault::kUnavailable, "this machine cannot reach the source {}: {}", options_.location, cause);
}

}  // namespace sheaf::posix
