# Bash completion for pomona. Where the command has no candidate, Bash completes file names.
_complete_pomona() {
  mapfile -t COMPREPLY < <("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _complete_pomona pomona
