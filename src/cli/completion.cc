#include "cli/completion.h"

#include <fmt/format.h>

namespace sidewinder {
namespace {

constexpr std::string_view kScriptTemplate = R"script(_sidewinder() {{
  # Maps a command, or a command and an option that takes a value, to the words that may follow.
  local -A candidates=(
{}  )
  local command=sidewinder word option=${{COMP_WORDS[COMP_CWORD-1]}}
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ $word != -* && ${{candidates["$command $word"]+set}} ]] && command+=" $word"
  done
  [[ $option == -* && ${{candidates["$command $option"]+set}} ]] && command+=" $option"
  mapfile -t COMPREPLY < <(compgen -W "${{candidates[$command]}}" -- "${{COMP_WORDS[COMP_CWORD]}}")
}}
complete -o default -F _sidewinder sidewinder
)script";

std::string FormatCandidates(const Command& command, const std::string& path,
                             std::vector<Parameter> parameters) {
  parameters.insert(parameters.end(), command.parameters.begin(), command.parameters.end());
  std::string entries;
  std::vector<std::string> words = {"--help"};
  for (const Parameter& parameter : parameters) {
    if (!parameter.IsOption()) {
      words.insert(words.end(), parameter.choices.begin(), parameter.choices.end());
      continue;
    }
    words.push_back(parameter.name);
    if (parameter.type != ValueType::kFlag) {
      entries += fmt::format("    ['{} {}']='{}'\n", path, parameter.name, fmt::join(parameter.choices, " "));
    }
  }
  for (const Command& subcommand : command.subcommands) {
    words.push_back(subcommand.name);
    entries += FormatCandidates(subcommand, path + " " + subcommand.name, parameters);
  }
  return fmt::format("    ['{}']='{}'\n", path, fmt::join(words, " ")) + entries;
}

}  // namespace

std::string GenerateBashCompletion(const Command& root) {
  return fmt::format(kScriptTemplate, FormatCandidates(root, root.name, {}));
}

}  // namespace sidewinder
