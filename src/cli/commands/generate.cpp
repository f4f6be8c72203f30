// The manual page and shell completions, made from the commands' own definitions.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "cli/arguments/command_line.h"
#include "cli/arguments/help.h"

namespace sheaf {
namespace {

constexpr const char* kManualHead = R"(.TH SHEAF 1 "" "sheaf )" SHEAF_VERSION R"(" "User Commands"
.SH NAME
sheaf \- back up parallel filesystems of a billion files
.SH SYNOPSIS
.B sheaf
[\fIOPTIONS\fR] \fICOMMAND\fR [\fIARGUMENTS\fR]
.SH DESCRIPTION
Sheaf backs up a live filesystem with many jobs, on one machine or many, into one compressed and
encrypted repository. A run that is interrupted resumes with the same command.
.PP
A SOURCE or TARGET is a path or simfs://host:port/path. A SNAPSHOT is an id, a prefix of one, or
\fBlatest\fR. Paths inside a snapshot are relative to its root; an absolute path in a source means that place.
.SH OPTIONS
)";

constexpr const char* kManualTail = R"(.SH ENVIRONMENT
.TP
.B SHEAF_PASSWORD
The password, unless \-p or SHEAF_PASSWORD_FILE names a file.
.TP
.B SHEAF_NO_ENCRYPTION
If it is 1, an unencrypted repository is accepted, and init makes one unless it is given a password.
.TP
.B AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY
The credentials of an S3 repository. Without them, the profile AWS_PROFILE is read from ~/.aws.
.SH EXIT STATUS
0 complete; 1 failed; 2 wrong usage; 3 partial; 4 incomplete and resumable.
.SH SEE ALSO
The pages in /usr/share/doc/sheaf/docs.
)";

constexpr const char* kBashFunction = R"(_sheaf() {{
  local word words='{}'
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    case $word in
{}    esac
  done
  [[ ${{COMP_WORDS[COMP_CWORD]}} != -* ]] || words+=' {}'
  [[ ${{COMP_WORDS[COMP_CWORD]}} == -* ]] || words=$(printf '%s\n' $words | grep -v '^-')
  COMPREPLY=($(compgen -W "$words" -- "${{COMP_WORDS[COMP_CWORD]}}"))
}}
complete -o default -F _sheaf sheaf
)";

std::vector<const CLI::App*> commandsOf(const CLI::App& app) {
  return app.get_subcommands([](const CLI::App* each) { return !each->get_group().empty(); });
}

std::vector<const CLI::Option*> optionsOf(const CLI::App& app) {
  return app.get_options([&](const CLI::Option* each) {
    return !each->get_group().empty() && (each != app.get_help_ptr() || app.get_parent() == nullptr);
  });
}

std::string roff(std::string text) {
  boost::replace_all(text, "\\", "\\e");
  boost::replace_all(text, "-", "\\-");
  return "\\&" + text;
}

void printManualOptions(const CLI::App& app) {
  for (const CLI::Option* option : optionsOf(app)) {
    fmt::print(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}{}\n", roff(optionNames(*option)),
               option->nonpositional() ? roff(valueName(*option)) : "", roff(option->get_description()),
               option->get_envname().empty() ? "" : " ($" + option->get_envname() + ")");
  }
}

void printManualExamples(std::string_view command) {
  if (examplesOf(command).empty()) return;
  fmt::print(".PP\n.nf\n{}\n.fi\n", boost::replace_all_copy(roff(std::string(examplesOf(command))), "'", "\\(aq"));
}

void printManualCommands(const CLI::App& app, const std::string& prefix) {
  for (const CLI::App* command : commandsOf(app)) {
    const std::string name = prefix + " " + command->get_name();
    fmt::print(".SS {}\n{}.\n", roff(name), roff(command->get_description()));
    printManualOptions(*command);
    printManualExamples(command->get_name());
    printManualCommands(*command, name);
  }
}

void printManual(const CLI::App& app) {
  fmt::print("{}", kManualHead);
  printManualOptions(app);
  fmt::print(".SH COMMANDS\n");
  printManualCommands(app, "sheaf");
  fmt::print(".SH EXAMPLES\n");
  printManualExamples("");
  fmt::print("{}", kManualTail);
}

std::string wordsOf(const CLI::App& app, bool commands, bool options) {
  std::vector<std::string> words;
  for (const CLI::App* command : commandsOf(app)) {
    if (commands) words.push_back(command->get_name());
  }
  for (const CLI::Option* option : optionsOf(app)) {
    if (options && !option->get_lnames().empty()) words.push_back("--" + option->get_lnames().front());
  }
  return fmt::format("{}", fmt::join(words, " "));
}

void printBash(const CLI::App& app) {
  std::string cases;
  for (const CLI::App* command : commandsOf(app)) {
    cases += fmt::format("      {}) words='{}'; break ;;\n", command->get_name(), wordsOf(*command, true, true));
  }
  fmt::print(fmt::runtime(kBashFunction), wordsOf(app, true, false), cases, wordsOf(app, false, true));
}

const Command kCommand("generate", "Print the manual page, or completion for a shell", [](CLI::App& app) -> Action {
  auto what = std::make_shared<std::string>();
  app.add_option("WHAT", *what, "man, bash or zsh")->required()->check(CLI::IsMember({"man", "bash", "zsh"}));
  return [what](Session&) {
    Session unused;
    CommandLine command_line(unused);
    if (*what == "zsh") fmt::print("autoload -U +X bashcompinit && bashcompinit\n");
    (*what == "man" ? printManual : printBash)(command_line.app());
    return Exit::kComplete;
  };
});

}  // namespace
}  // namespace sheaf
