#include "monitor/metrics.h"

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "base/location.h"
#include "base/retry.h"
#include "cli/command.h"
#include "cli/output/output.h"
#include "cli/output/output_file.h"
#include "monitor/server.h"

namespace sheaf {
namespace {

struct Options {
  std::string output;
  std::string listen;
};

void serve(Session& session, const std::string& address) {
  if (address.find(':') == std::string::npos) fail(Fault::kUsage, "--listen takes HOST:PORT");
  // A repository that is away is just what the metrics must tell of.
  tolerate(Fault::kNotFound, [&] { tolerate(Fault::kUnavailable, [&] { session.access(); }); });
  const auto open = [&session] {
    RepositoryAccess access = refreshAccess(session.access());
    if (!session.ledger.empty()) access.ledger = session.ledger;
    return access;
  };
  const ExpectedSources expected = session.expectedSources();
  std::unique_ptr<Listener> listener;
  try {
    listener = tcpNetwork().listen(address);
  } catch (const Error&) {
    fail(Fault::kFailed, "cannot listen on {}: is the port free, and the address this machine's?", address);
  }
  const std::string url = fmt::format("http://{}:{}/metrics", address.substr(0, address.rfind(':')), listener->port());
  if (session.json) {
    printJson({{"type", "listening"}, {"url", url}});
  } else {
    warn("serving " + url);
  }
  serveMetrics(*listener, [&] { return toPrometheusText(collectMetrics(open, expected, warn)); }, warn);
}

void printAsJson(const std::vector<Gauge>& gauges) {
  for (const Gauge& gauge : gauges) {
    for (const Gauge::Sample& sample : gauge.samples) {
      Json labels = Json::object();
      for (const auto& [name, value] : sample.labels) labels[name] = value;
      printJson({{"type", "metric"}, {"name", gauge.name}, {"labels", labels}, {"value", sample.value}});
    }
  }
}

Exit showMetrics(Session& session, const Options& options) {
  if (!options.listen.empty()) serve(session, options.listen);
  const std::string location = parseLocation(session.requireLocation()).absolute();
  Exit exit = Exit::kFailed;
  const auto open = [&] {
    const RepositoryAccess& access = session.access();
    session.requireLedgerAnswers();
    exit = Exit::kComplete;
    return access;
  };
  // A file must not go on saying that all is well.
  if (options.output.empty()) open();
  auto gauges = collectMetrics(open, session.expectedSources(), warn);
  if (!options.output.empty()) {
    // The text collector joins all files of a machine, and keeps only one of two equal series.
    for (Gauge& gauge : gauges) {
      for (Gauge::Sample& sample : gauge.samples) sample.labels.emplace_back("repository", absl::CHexEscape(location));
    }
    replaceFile(options.output, toPrometheusText(gauges), OutputFile::kForAll);
  } else if (session.json) {
    printAsJson(gauges);
  } else {
    fmt::print("{}", toPrometheusText(gauges));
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
