#include "cli/output/html.h"

#include <fmt/format.h>

#include "monitor/charts.h"

namespace sheaf {

const char* const kPageHead = R"(<!DOCTYPE html>
<html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.4 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 970px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 24px; margin: 0 } h2 { font-size: 17px; margin: 1.4em 0 .4em }
p { color: #566173; margin: .3em 0; overflow-wrap: anywhere }
.complete { color: #13753a } .partial, .incomplete, .alarm { color: #b3261e }
dl { display: flex; flex-wrap: wrap; gap: .5em 2.2em } dt { color: #566173; font-size: 13px } dd { margin: 0; font-size: 19px }
svg { width: 100% } svg text { font-size: 11px; fill: #566173 } .grid { stroke: #c9d0da; stroke-width: .5 }
.area, .dealt { fill: #3f74b5; color: #3f74b5 } .stolen { fill: #4ba596; color: #4ba596 } .taken-over { fill: #d9730d; color: #d9730d }
table { border-collapse: collapse; width: 100% } th { color: #566173; font-weight: 400; font-size: 13px }
th, td { text-align: right; padding: .15em .5em; border-bottom: 1px solid #e4e8ee; white-space: nowrap }
th:first-child, td:first-child { text-align: left; white-space: pre-wrap; overflow-wrap: anywhere; width: 55% }
#stages th:first-child, #stages td:first-child { width: 30% } tfoot { font-weight: 600 }
#projects th:first-child, #projects td:first-child { width: auto; min-width: 9em } .wide { overflow-x: auto }
#projects :is(th, td):is(:nth-child(-n+4), :last-child) { text-align: left } #projects td { vertical-align: top }
#projects :is(.unsaved, .late) td:nth-child(2) { color: #b3261e; font-weight: 600 }
#projects .in_part td:nth-child(2) { color: #9a5b00; font-weight: 600 } #projects .proved td:nth-child(2) { color: #13753a }
#concerns li { margin: .5em 0; overflow-wrap: anywhere } #concerns p { margin: 0 }
#space small { display: block; max-width: 22em; color: #566173; font-size: 12px }
#sources :is(th, td):first-child { width: auto; white-space: nowrap } #sources :is(th, td):nth-child(-n+4) { text-align: left }
#sources td:nth-child(4) { white-space: normal; min-width: 14em }
.plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(100%, 400px), 1fr)); gap: .4em 2em }
.plots svg text { font-size: 12px } .plots .title { font-size: 13px; fill: #1c2430 }
.finished { fill: #3f74b5; color: #3f74b5 } .unfinished { fill: #d9730d; color: #d9730d }
</style>
)";

std::string grouped(uint64_t number) {
  std::string digits = std::to_string(number);
  for (size_t at = digits.size(); at > 3; at -= 3) digits.insert(at - 3, ",");
  return digits;
}

std::string row(const char* cell, std::initializer_list<std::string> texts, std::string_view kind) {
  std::string html = kind.empty() ? "<tr>" : fmt::format("<tr class=\"{}\">", kind);
  for (const std::string& text : texts) html += fmt::format("<{0}>{1}</{0}>", cell, escapeMarkup(text));
  return html + "</tr>\n";
}

}  // namespace sheaf
