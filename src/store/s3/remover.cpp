#include "store/s3/remover.h"

#include <algorithm>
#include <sstream>

#include "base/retry.h"
#include "store/key.h"
#include "store/layout.h"
#include "store/s3/checksums.h"
#include "store/s3/reply.h"

namespace sheaf {
namespace {

// S3 takes 1,000 keys in a request, but MinIO removes them one after another.
constexpr size_t kMaxDeletedKeys = 50;
constexpr size_t kDeletesAtOnce = 32;

}  // namespace

void S3Remover::remove(const std::vector<std::string>& keys) {
  for (const std::string& key : keys) checkKey(key);
  parallelFor((keys.size() + kMaxDeletedKeys - 1) / kMaxDeletedKeys, kDeletesAtOnce, [&](size_t batch) {
    const std::span rest = std::span(keys).subspan(batch * kMaxDeletedKeys);
    std::vector<ObjectVersion> objects;
    for (const std::string& key : rest.first(std::min(rest.size(), kMaxDeletedKeys))) objects.push_back({key});
    if (!ignores_denials_) return removeBatch(objects);
    tolerate(Fault::kDenied, [&] { removeBatch(objects); });
  });
}

void S3Remover::ignoreDeniedRemovals() { ignores_denials_ = true; }

bool S3Remover::purge(const std::string& key) {
  // Behind a marker it would look gone to whoever repeats a command that was cut short.
  if (keepsVersions() != false) removeVersions(key);
  remove({key});
  return keepsVersions() == false || removeVersions(key);
}

bool S3Remover::removeVersions(const std::string& key) {
  try {
    // The markers go last, since a version that stays would be current again without them.
    for (const bool markers : {false, true}) {
      std::vector<ObjectVersion> versions = versionsOf(key);
      if (std::erase_if(versions, [&](const ObjectVersion& each) { return each.is_marker != markers; }) > 0 && markers)
        return false;
      removeBatch(versions);
    }
    return versionsOf(key).empty();
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) throw;
    return false;
  }
}

std::optional<bool> S3Remover::keepsVersions() {
  const HttpResponse response = client_.send(client_.request("GET", client_.address().bucketTarget() + "?versioning="));
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  if (client_.hasSeenVersions() || *document.child("VersioningConfiguration").child_value("Status") != '\0')
    return true;
  return response.status == 200 || response.status == 501 ? std::optional(false) : std::nullopt;
}

std::vector<S3Remover::ObjectVersion> S3Remover::versionsOf(const std::string& key) {
  const std::string name = client_.address().prefix + key;
  const std::string target =
      fmt::format("{}?prefix={}&versions=", client_.address().bucketTarget(), escapeUrlPart(name));
  pugi::xml_document document;
  std::vector<ObjectVersion> versions;
  for (const pugi::xml_node entry : parseS3Answer(document, client_.send(client_.request("GET", target)),
                                                  "ListVersionsResult", "list the versions of " + key)) {
    if (entry.child_value("Key") == name)
      versions.push_back({key, entry.child_value("VersionId"), std::string_view(entry.name()) == "DeleteMarker"});
  }
  return versions;
}

void S3Remover::removeBatch(const std::vector<ObjectVersion>& objects) {
  if (objects.empty()) return;
  pugi::xml_document document;
  pugi::xml_node batch = document.append_child("Delete");
  batch.append_child("Quiet").text() = true;
  for (const auto& [key, version, is_marker] : objects) {
    pugi::xml_node object = batch.append_child("Object");
    object.append_child("Key").text() = (client_.address().prefix + key).c_str();
    if (!version.empty()) object.append_child("VersionId").text() = version.c_str();
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  const std::string body = std::move(text).str();
  HttpRequest deletion = client_.request("POST", client_.address().bucketTarget() + "?delete=", body);
  deletion.headers.push_back(md5Header({&deletion.body, 1}));
  deletion.result = "DeleteResult";
  // One that came late could remove what has since been stored under the same key.
  if (std::ranges::all_of(objects, [](const ObjectVersion& each) { return isPassingState(each.key); }))
    deletion.when_late = WhenLate::kGoesAgain;
  const HttpResponse first = client_.send(deletion);
  requireRemoved(first);
  // A member of MinIO that has just started can remove only the shards that it sees, and then takes the object for
  // gone (journal/bugs/stores/twins-that-outlive-a-removal.md). A run's states are many, and nothing reads one that
  // stays.
  if (std::ranges::all_of(objects, [](const ObjectVersion& each) { return stored::kRunStates.has(each.key); })) return;
  const auto elsewhere = [&](const HttpRequest& again) {
    return client_.service().sendElsewhere(again, first.endpoint).value_or(first);
  };
  requireRemoved(client_.signing(elsewhere)(deletion));
}

void S3Remover::requireRemoved(const HttpResponse& response) {
  pugi::xml_document document;
  for (const pugi::xml_node failed :
       parseS3Answer(document, response, "DeleteResult", "remove objects").children("Error")) {
    const S3Error error(failed);
    if (error.code != "NoSuchKey") error.raise("remove " + printable(failed.child_value("Key")));
  }
}

}  // namespace sheaf
