#include "repository/asides.h"

#include "repository/sealed_object.h"

namespace sheaf {
namespace {

std::string folderOf(const std::string& source) { return stored::kParameters.folder("aside-" + source); }

}  // namespace

std::string putAside(Repository& repository, const std::string& source, ByteView bytes) {
  std::string key = folderOf(source) + randomName();
  repository.store().put(key, repository.sealer().seal(key, bytes));
  return key;
}

Bytes getAside(Repository& repository, const std::string& key) {
  return repository.sealer().open(key, repository.store().get(key));
}

bool isAsideKey(std::string_view text) { return stored::kParameters.has(text) && text.find(' ') == std::string::npos; }

void removeAsides(Repository& repository, const std::string& source) {
  repository.store().remove(listKeys(repository.store(), folderOf(source)));
}

}  // namespace sheaf
