#include "monitor/charts.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace sheaf {
namespace {

constexpr double kLeft = 150;
constexpr double kWidth = 790;
constexpr double kPlotTop = 10;
constexpr double kPlotHeight = 110;
constexpr size_t kBins = 158;
constexpr int kTicks = 5;

double secondsOf(Time time) { return static_cast<double>(time.seconds) + time.nanoseconds * 1e-9; }

class TimeAxis {
 public:
  explicit TimeAxis(const History& history) {
    double end = -HUGE_VAL;
    for (const WorkPeriod& period : history) {
      start_ = std::min(start_, secondsOf(period.started));
      for (const WorkPeriod::Sample& sample : period.samples) end = std::max(end, secondsOf(sample.time));
    }
    span_ = std::max(end - start_, 0.001);
  }

  double span() const { return span_; }
  // From 0 to 1.
  double share(Time time) const { return std::clamp((secondsOf(time) - start_) / span_, 0.0, 1.0); }

  // The whole picture, with the axis below `body`.
  std::string frame(std::string_view title, const std::string& body, double bottom) const {
    std::string ticks;
    const auto [unit, name] =
        span_ > 7200 ? std::pair(3600, "h") : (span_ > 300 ? std::pair(60, "min") : std::pair(1, "s"));
    for (int i = 0; i <= kTicks; ++i) {
      ticks += fmt::format(R"(<text x="{:.0f}" y="{:.0f}" text-anchor="middle">{:.3g} {}</text>)",
                           kLeft + kWidth * i / kTicks, bottom + 16, span_ * i / kTicks / unit, name);
    }
    return fmt::format(R"(<svg role="img" aria-label="{}" viewBox="0 0 {} {:.0f}">{}{}</svg>)", title,
                       kLeft + kWidth + 30, bottom + 24, body, ticks);
  }

 private:
  double start_ = HUGE_VAL;
  double span_ = 0;
};

// Spreads `amount` evenly over the bins between two shares of the run.
void spread(std::array<double, kBins>& bins, double from, double to, double amount) {
  from = std::min(from * kBins, kBins - 1e-6);
  to = std::max(to * kBins, from + 1e-7);
  for (auto bin = static_cast<size_t>(from); bin < kBins && bin < to; ++bin) {
    bins[bin] += amount * (std::min<double>(to, bin + 1) - std::max<double>(from, bin)) / (to - from);
  }
}

}  // namespace

std::string escapeMarkup(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    escaped +=
        std::string_view("<>&\"'").find(c) == std::string_view::npos ? std::string(1, c) : fmt::format("&#{};", int{c});
  }
  return escaped;
}

std::string throughputChart(const History& history, uint64_t WorkPeriod::Sample::* count,
                            std::string (*label)(uint64_t)) {
  const TimeAxis axis(history);
  std::array<double, kBins> bins{};
  for (const WorkPeriod& period : history) {
    WorkPeriod::Sample before{period.started};
    for (const WorkPeriod::Sample& sample : period.samples) {
      spread(bins, axis.share(before.time), axis.share(sample.time),
             static_cast<double>(sample.*count - before.*count));
      before = sample;
    }
  }
  const double peak = std::ranges::max(bins);
  const double bottom = kPlotTop + kPlotHeight;
  std::string body = fmt::format(R"(<path class="area" d="M{} {})", kLeft, bottom);
  for (size_t bin = 0; bin < kBins && peak > 0; ++bin) {
    body += fmt::format("V{:.1f}h{}", bottom - kPlotHeight * bins[bin] / peak, kWidth / kBins);
  }
  body += fmt::format(R"(V{}Z"/>)", bottom);
  for (const double share : {0.0, 0.5, 1.0}) {
    body += fmt::format(R"(<path class="grid" d="M{0} {1}h{2}"/><text x="{3}" y="{4}" text-anchor="end">{5}/s</text>)",
                        kLeft, bottom - share * kPlotHeight, kWidth, kLeft - 8, bottom - share * kPlotHeight + 4,
                        label(static_cast<uint64_t>(share * peak * kBins / axis.span())));
  }
  return axis.frame("Throughput over time", body, bottom);
}

std::string timelineChart(const History& history) {
  constexpr std::array kOrigins{"dealt", "stolen", "taken-over"};
  constexpr size_t kLongestLabel = 20;
  const TimeAxis axis(history);
  std::map<std::string, double> rows;
  for (const WorkPeriod& period : history) rows.emplace(period.job, 0);
  const double height = std::clamp(800.0 / static_cast<double>(rows.size()), 2.0, 20.0);
  std::string body;
  double bottom = 0;
  for (auto& [job, top] : rows) {
    top = std::exchange(bottom, bottom + height);
    if (height < 12) continue;
    body += fmt::format(R"(<text x="{}" y="{:.0f}" text-anchor="end">{}</text>)", kLeft - 8, top + height / 2 + 3,
                        escapeMarkup(job.substr(job.size() - std::min(job.size(), kLongestLabel))));
  }
  for (const WorkPeriod& period : history) {
    if (period.samples.empty()) continue;
    const double from = axis.share(period.started) * kWidth;
    const double to = axis.share(period.samples.back().time) * kWidth;
    body += fmt::format(
        R"(<rect class="{0}" x="{1:.1f}" y="{2:.1f}" width="{3:.1f}" height="{4:.1f}"><title>{5}: {6}, {0}, {7} files read</title></rect>)",
        kOrigins.at(period.origin), kLeft + from, rows.at(period.job), std::max(to - from - 0.7, 0.7), height * 0.8,
        escapeMarkup(period.job), escapeMarkup(period.phase), period.samples.back().files);
  }
  return axis.frame("Timeline of jobs", body, bottom);
}

}  // namespace sheaf
