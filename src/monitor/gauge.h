#pragma once

#include <string>
#include <vector>

namespace sheaf {

using Labels = std::vector<std::pair<std::string, std::string>>;

// A metric of Prometheus. All of Sheaf's are gauges, since each is read afresh from the repository.
struct Gauge {
  struct Sample {
    Labels labels;
    double value = 0;
  };

  std::string name;
  std::string help;
  std::vector<Sample> samples;
};

// In Prometheus's text format, version 0.0.4.
std::string toPrometheusText(const std::vector<Gauge>& gauges);

}  // namespace sheaf
