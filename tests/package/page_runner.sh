#!/usr/bin/env bash
# page.sh fails the pages that it should.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

# page STATUS TEXT MARK COMMANDS
page() {
  # shellcheck disable=SC2016
  printf '%s\n```sh\n%s\n```\n' "$3" "$4" >page.md
  expect "$1" "$2" "$here/page.sh" "$prefix" "$work/page.md"
}
page 0 '24 carriers' '' 'ranpool scenario scenarios/small.yaml'
page 1 'unknown key' '' $'ranpool scenario small --set sits=1\ntrue'
page 0 'unknown key' '' 'ranpool scenario small --set sits=1  # exits 2'
page 1 FAILED '<!-- test: as written -->' 'ranpool scenario small  # exits 1'
page 0 'not run' '<!-- test: skip, long -->' 'false; ranpool run small --out x'
page 1 'no option --outt' '<!-- test: skip, long -->' 'ranpool run small --outt x'
page 1 'no such command' '<!-- test: skip, long -->' 'build/ranpool rnu small'
page 0 'time_scale: 60' '<!-- test: slowed 3 -->' 'ranpool scenario small --set time_scale=20'
page 1 'unknown mark' '<!-- test: later -->' true
