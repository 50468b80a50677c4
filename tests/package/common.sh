# shellcheck shell=bash
# Sourced by tests whose first argument is an installation. Leaves them in an empty folder, with it on the PATH.

set -euo pipefail
here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
prefix=$(readlink -f "$1")
shift
work=$(mktemp -d)
export here prefix work PATH=$prefix/bin:$PATH CMAKE_PREFIX_PATH=$prefix
cd "$work"

end_jobs() {
  local job
  for job in $(jobs -p); do kill "$job" 2>/dev/null || true; done
  wait
}
trap 'end_jobs; rm -rf "$work"' EXIT

fail() {
  printf 'FAILED: %s\n' "$*" >&2
  exit 1
}

# expect STATUS TEXT COMMAND...: it ends so, and prints the text.
expect() {
  local status=0 output
  output=$("${@:3}" 2>&1) || status=$?
  [[ $status == "$1" && $output == *"$2"* ]] || fail "${*:3}: wanted $1 and '$2', but got $status:"$'\n'"$output"
}

# subcommands [COMMAND...]
subcommands() { ranpool "$@" --help | awk '/^Subcommands:/ { on = 1; next } !NF { on = 0 } on && /^  [a-z]/ { print $1 }'; }

# Fails unless each line of the input that calls ranpool names a command and options that it has.
check_options() {
  local line word words command help
  while read -r line; do
    read -ra words <<<"${line#*ranpool }"
    command=()
    for word in "${words[@]}"; do
      grep -qxFe "$word" <<<"$(subcommands "${command[@]}")" || break
      command+=("$word")
    done
    [[ ${#command[@]} != 0 || ${words[0]} == --* ]] || fail "no such command: $line"
    help=$(ranpool "${command[@]}" --help)
    for word in "${words[@]}"; do
      [[ $word != --[a-z]* ]] || grep -qwFe "${word%%=*}" <<<"$help" || fail "no option $word: $line"
    done
  done < <(sed -e :a -e '/\\$/{N;s/\\\n//;ba}' | sed 's/\(^\| \)# .*//' | grep -oP '(^\s*|[/;&|] *|do )\Kranpool [-a-z][^;&|"'\'']*')
}
