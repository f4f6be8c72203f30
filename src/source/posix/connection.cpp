#include "source/posix/connection.h"

#include <system_error>

#include "base/codec.h"
#include "posix/listing.h"

namespace sheaf::posix {
namespace {

bool meansOutage(int error) {
  return error == ENOTCONN || error == ESTALE || error == EIO || error == ESHUTDOWN || error == ETIMEDOUT ||
         error == EHOSTDOWN || error == ECONNABORTED;
}

}  // namespace

Connection::Connection(SourceOptions options, const Traits* traits) : options_(std::move(options)), traits_(traits) {
  if (!options_.view.path.empty()) options_.location = options_.view.path;
  bool lacks_all = false;
  bool removed = false;
  const Outcome outcome = Dispatcher::guarded([&] {
    tree_ = std::make_shared<const Tree>(options_, traits_);
    identity_ = tree_->parts().identity->source(tree_->root().node);
    removed = tree_->parts().traits().local && isRemoved(tree_->root().node);
    if (options_.view.has_entries && !removed) lacks_all = isEmpty(tree_->root().node);
  });
  if (removed) fail(Fault::kNotFound, "the directory that is mounted on {} has been deleted", options_.location);
  if (lacks_all)
    fail(Fault::kNotFound, "the view {} is empty, and the source is not: is it mounted?", options_.location);
  if (meansOutage(outcome.error)) failOutage(std::generic_category().message(outcome.error));
  if (!outcome.ok()) failSystem("cannot open the source " + options_.location, outcome.error);
  is_view_ = tree_->parts().view.has_value();
  if (is_view_) uuid_ = tree_->parts().view->uuid;
  all_local_ = tree_->parts().traits().local && !options_.cross_mounts;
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

bool Connection::isPinned(const Tree& tree) const {
  return has_shown_landmarks_ && tree_.get() == &tree && !tree.parts().canTurnBare();
}

bool Connection::requireWell(const Tree& tree, Outcome outcome) {
  const Outcome probe = dispatcher().run([&] { outcome.gone() ? tree.probe() : tree.probeFully(); });
  if (probe.ok()) return isPinned(tree) || requireLandmarks(tree);
  if (is_view_ && probe.error == ENOENT) failView("deleted");
  if (tree_.get() == &tree) tree_.reset();
  has_shown_landmarks_ = false;
  failOutage(std::generic_category().message(probe.error));
}

Bytes Connection::landmarks() {
  const std::shared_ptr<const Tree> now = tree();
  Landmarks found;
  std::ignore = run(*now, [&] { found = Landmarks::of(now->root().node, now->parts().traits()); });
  return encode(found);
}

void Connection::expect(ByteView landmarks) {
  landmarks_ = std::make_shared<const Landmarks>(decode<Landmarks>(landmarks));
  if (landmarks_->names.empty()) landmarks_.reset();
}

bool Connection::requireLandmarks(const Tree& tree) {
  const Node& root = tree.root().node;
  const Traits& traits = tree.parts().traits();
  for (bool waited = false; const std::shared_ptr<const Landmarks> expected = landmarks_; waited = true) {
    std::optional<size_t> found = last_landmark_;
    bool steady = false;
    Bytes renewed;
    // A name or a time may come from the cache, until that has been outlasted.
    const bool fresh = waited || traits.stale_for == 0s;
    const Outcome outcome = dispatcher().run([&] {
      found = expected->findIn(root, *found);
      steady = found && expected->fitsSizeOf(root);
      if (!steady && fresh && (found || expected->wereRemovedFrom(root))) renewed = encode(Landmarks::of(root, traits));
    });
    if (!outcome.ok()) failOutage(std::generic_category().message(outcome.error));
    last_landmark_ = found.value_or(0);
    if (steady && tree_.get() == &tree) has_shown_landmarks_ = true;
    if (steady) return !waited;
    if (!renewed.empty()) {
      expect(renewed);
      return false;
    }
    if (fresh) {
      fail(Fault::kFailed,
           "{} has lost the names that it had when the run began: is its disk mounted, also on its server? If it has "
           "really been replaced, run `sheaf abort`, and then give --accept-new-filesystem",
           options_.location);
    }
    sleepFor(traits.stale_for);
  }
  return true;
}

void Connection::confirmView() {
  if (!is_view_) return;
  bool same = false;
  const Outcome outcome = Dispatcher::runOnPool([&] {
    const Tree now(options_, traits_);
    const Bytes identity = now.parts().identity->source(now.root().node);
    const std::optional<ViewFacts>& view = now.parts().view;
    // Deduplication moves a btrfs snapshot's transaction too, but no ctime.
    same = identity == identity_ || (view && view->frozen && view->names && !uuid_.empty() && view->uuid == uuid_ &&
                                     isUntouchedSince(now.root().node, *view->making.ended));
  });
  if (!outcome.ok() && outcome.error != ENOENT) failOutage(std::generic_category().message(outcome.error));
  if (!same) failView("changed, replaced or removed");
}

void Connection::failView(std::string_view what) const {
  fail(Fault::kFailed, "the view {} was {} while it was read. A backup of a new one begins again", options_.location,
       what);
}

void Connection::failOutage(std::string_view cause) const {
  fail(Fault::kUnavailable, "this machine cannot reach the source {}: {}", options_.location, cause);
}

}  // namespace sheaf::posix
