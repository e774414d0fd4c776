# Bash completion: subcommands and options come from the program, and anything else is a path.
_complete_exnode() {
  mapfile -t COMPREPLY < <(exnode complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _complete_exnode exnode
