#include "repository/config.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/retry.h"
#include "repository/twins.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

Json featuresJson(const Features& features) {
  return {{"read", features.to_read}, {"write", features.to_write}, {"delete", features.to_delete}};
}

// Tells a damaged config from a wrong password. It needs no secret, and stops no forger.
std::string checksumOf(const Config& config) {
  const Bytes fields = config.id + config.secret + (config.format == 1 ? "" : featuresJson(config.features).dump());
  return fmt::format("{:016x}", XXH3_64bits(fields.data(), fields.size()));
}

Config fromJson(const Json& json) {
  Config config{json.at("format")};
  if (config.format > kRepositoryFormat) {
    fail(Fault::kNewer, "the repository has format version {}, and this Sheaf reads up to {}: install a newer one",
         config.format, kRepositoryFormat);
  }
  config.id = json.at("id");
  config.encrypted = json.at("encrypted");
  const auto readSecret = [&] { config.secret = fromHex(json.at("secret").get<std::string>()); };
  if (!config.encrypted && !tolerate(Fault::kUsage, readSecret)) {
    fail(Fault::kDamaged, "the repository's config is damaged: its secret is not hexadecimal");
  }
  if (config.format != 1) {
    const Json& features = json.at("features");
    config.features = {features.at("read"), features.at("write"), features.at("delete")};
  }
  if (json.at("checksum") != checksumOf(config)) {
    fail(Fault::kDamaged, "the repository's config is damaged: its checksum is wrong");
  }
  requireFeatures(config.features, Use::kRead);
  return config;
}

Bytes textOf(const Config& config) {
  nlohmann::ordered_json json = {{"format", config.format}, {"id", config.id}, {"encrypted", config.encrypted}};
  if (!config.encrypted) json["secret"] = toHex(config.secret);
  json["features"] = featuresJson(config.features);
  json["checksum"] = checksumOf(config);
  return json.dump() + "\n";
}

}  // namespace

Config parseConfig(ByteView text) {
  try {
    return fromJson(Json::parse(text));
  } catch (const Json::exception& error) {
    fail(Fault::kDamaged, "the repository's config is damaged: {}", error.what());
  }
}

std::optional<Config> readConfig(Store& store) {
  std::optional<Config> config;
  const auto parse = [&](ByteView text) { config = parseConfig(text); };
  try {
    tolerate(Fault::kNotFound, [&] { readEither(store, stored::kConfig.key(), parse); });
  } catch (const Error& error) {
    // The version has no checksum. But the twin is never the older of the two, so one that can be read shows damage.
    const auto readTwin = [&] {
      tolerate(Fault::kNotFound, [&] { parse(store.get(twinKey(stored::kConfig.key()))); });
    };
    if (error.fault() == Fault::kNewer) tolerate(Fault::kDamaged, readTwin);
    if (!config) throw;
    warnOfTwin(stored::kConfig.key());
  }
  return config;
}

bool createConfig(Store& store, const Config& config) {
  const auto readTwin = [&] {
    Bytes text;
    const auto read = [&] { text = store.getUnlessStuck(twinKey(stored::kConfig.key())).value_or(Bytes()); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
    return text;
  };
  const Bytes earlier = readTwin();
  if (!store.putIfAbsent(stored::kConfig.key(), textOf(config))) return false;
  // A MinIO in trouble drops the condition. Then the twin still has the config that this one has replaced.
  if (const Bytes twin = readTwin(); !twin.empty() && twin != earlier && twin.find(config.id) == Bytes::npos) {
    store.put(stored::kConfig.key(), twin);
    return false;
  }
  store.put(twinKey(stored::kConfig.key()), textOf(config));
  return true;
}

void writeConfig(Store& store, const Config& config) {
  // The twin first, so that it is never the older of the two.
  for (const std::string& key : {twinKey(stored::kConfig.key()), stored::kConfig.key()}) store.put(key, textOf(config));
}

bool isSet(Store& store, const std::string& setting) {
  return readConfig(store).value_or(Config{}).features.to_write.contains(setting);
}

bool isUpgraded(Store& store) {
  const std::optional<Config> config = readConfig(store);
  return !config || config->features.to_write.contains(kUpgradedFeature);
}

}  // namespace sheaf
