#include "monitor/metrics.h"

#include <absl/strings/escaping.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include "base/error.h"
#include "base/fiber.h"
#include "base/location.h"
#include "cli/arguments/source_name.h"
#include "cli/command.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

struct Options {
  std::string output;
  std::string listen;
};

ExpectedSources configuredSources(const Session& session) {
  ExpectedSources sources;
  for (const auto& [name, path] : session.configured_paths) sources[name] = "";
  // It may be given a name on the command line.
  if (const std::string only = session.configuredSourceName(); !only.empty())
    sources[only] = session.configured_name.empty() ? resolvedLocation(session.configured_source) : "";
  return sources;
}

// Asked on the web server's threads.
class LiveMetrics : public prometheus::Collectable {
 public:
  explicit LiveMetrics(Session& session)
      : access_(session.access()), typed_ledger_(session.ledger), expected_(configuredSources(session)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    try {
      runFibers([&] { families = collectMetrics([&] { return open(); }, expected_, warn); });
    } catch (const std::exception& error) {
      warn(error.what());
    }
    return families;
  }

 private:
  RepositoryAccess open() const {
    RepositoryAccess access = refreshAccess(access_);
    if (!typed_ledger_.empty()) access.ledger = typed_ledger_;
    return access;
  }

  RepositoryAccess access_;
  std::string typed_ledger_;
  ExpectedSources expected_;
};

void serve(Session& session, const std::string& address) {
  if (address.find(':') == std::string::npos) fail(Fault::kUsage, "--listen takes HOST:PORT");
  const auto metrics = std::make_shared<LiveMetrics>(session);
  std::optional<prometheus::Exposer> exposer;
  try {
    exposer.emplace(address);
  } catch (const std::exception&) {
    fail(Fault::kFailed, "cannot listen on {}: is the port free, and the address this machine's?", address);
  }
  exposer->RegisterCollectable(metrics);
  const std::string url =
      fmt::format("http://{}:{}/metrics", address.substr(0, address.rfind(':')), exposer->GetListeningPorts().at(0));
  if (session.json) {
    printJson({{"type", "listening"}, {"url", url}});
  } else {
    warn("serving " + url);
  }
  Signal().wait();
}

void printAsJson(const std::vector<prometheus::MetricFamily>& families) {
  for (const prometheus::MetricFamily& family : families) {
    for (const prometheus::ClientMetric& metric : family.metric) {
      Json labels = Json::object();
      for (const auto& [name, value] : metric.label) labels[name] = value;
      printJson({{"type", "metric"}, {"name", family.name}, {"labels", labels}, {"value", metric.gauge.value}});
    }
  }
}

Exit showMetrics(Session& session, const Options& options) {
  if (!options.listen.empty()) serve(session, options.listen);
  const std::string location = parseLocation(session.requireLocation()).absolute();
  Exit exit = Exit::kFailed;
  const auto open = [&] {
    const RepositoryAccess& access = session.access();
    exit = Exit::kComplete;
    return access;
  };
  // A file must not go on saying that all is well.
  if (options.output.empty()) open();
  auto families = collectMetrics(open, configuredSources(session), warn);
  if (!options.output.empty()) {
    // The text collector joins all files of a machine, and keeps only one of two equal series.
    for (prometheus::MetricFamily& family : families) {
      for (auto& metric : family.metric) metric.label.push_back({"repository", absl::CHexEscape(location)});
    }
    replaceFile(options.output, prometheus::TextSerializer().Serialize(families));
  } else if (session.json) {
    printAsJson(families);
  } else {
    fmt::print("{}", prometheus::TextSerializer().Serialize(families));
  }
  return exit;
}

const Command kCommand("metrics", "Print or serve Prometheus metrics", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  CLI::Option* output =
      app.add_option("-o,--output", options->output, "Replace this file in one step")->type_name("FILE");
  app.add_option("--listen", options->listen, "Serve them at HOST:PORT, fresh for each request")->excludes(output);
  return [options](Session& session) { return showMetrics(session, *options); };
});

}  // namespace
}  // namespace sheaf
