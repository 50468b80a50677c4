#!/usr/bin/env bash
# Usage: page.sh PREFIX PAGE
# Runs the ```sh blocks of a Markdown page in order, shortened by shortened.sh. Blocks with sudo or ssh are skipped,
# and "# exits 1" after a command expects that status. A comment before a block changes how it is run:
#   <!-- test: as written -->    shortens nothing
#   <!-- test: add OPTIONS -->   shortens with those
#   <!-- test: slowed N -->      makes each time_scale, --start-in and sleep N times as long, against a host's stalls
#   <!-- test: skip, REASON -->  only checks its options against --help
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"
page=$1

# What a reader in a built checkout has. The scripts that this test is itself run by only show their help.
mkdir -p build scripts .shm .tmp
cp -r "$prefix"/share/ranpool/{scenarios,examples} .
cp "$here"/../../scripts/{demo,common.sh} scripts/
ln -s "$here/shortened.sh" build/ranpool
for name in build test lint; do
  printf '#!/bin/sh\nexec %q --help >/dev/null\n' "$here/../../scripts/$name" >"scripts/$name"
  chmod +x "scripts/$name"
done
# They install no make.
for name in gmake make; do ln -s /bin/false "build/$name"; done

# A test must never act as root or on another machine, even if a page has no mark.
readonly beyond='(^|[ ;|&(])(sudo|ssh|scp|rsync|systemctl|apt|apt-get|docker|sysctl|chronyc|ptp4l|etcdctl) '

translate() {
  local line
  while IFS= read -r line; do
    line=${line//\/dev\/shm\//$work/.shm/}
    line=${line// \/tmp\// $work/.tmp/}
    if [[ $line =~ ^(git\ clone\ |cd\ ranpool$) ]]; then
      continue
    elif [[ $line =~ ^(.*[^ ])\ +#\ exits\ ([0-9]+) ]]; then
      # Shortening may cut off what was to break a promise.
      printf 'status=0; %s || status=$?\n' "${BASH_REMATCH[1]}"
      # shellcheck disable=SC2016
      printf '[[ $status == %s || $SHORTEN:$status:%s == auto:0:1 ]]\n' "${BASH_REMATCH[2]}" "${BASH_REMATCH[2]}"
    else
      printf '%s\n' "$line"
    fi
  done
}

# slowed N
slowed() { N=$1 perl -pe 's/(time_scale=|--start-in |\bsleep )(\d+)/$1 . $2 * $ENV{N}/ge'; }

# take_block MARK TEXT
take_block() {
  if [[ $1 == skip* || $2 =~ $beyond ]]; then
    printf 'not run: %s\n' "${2%%$'\n'*}" >&2
    check_options <<<"$2"
    return
  fi
  case $1 in
    '') echo 'export SHORTEN=auto' ;;
    'as written') echo 'export SHORTEN=' ;;
    'slowed '*) echo 'export SHORTEN=' && set -- "$1" "$(slowed "${1#slowed }" <<<"$2")" ;;
    'add '*) printf 'export SHORTEN=%q\n' "${1#add }" ;;
    *) fail "$page: unknown mark '$1'" ;;
  esac
  translate <<<"$2"
}

mark='' block='' inside=false
while IFS= read -r line; do
  if $inside && [[ $line == '```' ]]; then
    take_block "$mark" "$block"
    mark='' block='' inside=false
  elif $inside; then
    block+=$line$'\n'
  elif [[ $line =~ ^'```'(sh|bash)$ ]]; then
    inside=true
  elif [[ $line =~ ^'<!-- test: '(.*)' -->'$ ]]; then
    mark=${BASH_REMATCH[1]}
  elif [[ -n $line ]]; then
    mark=''
  fi
done <"$page" >.commands
! $inside || fail "$page: a block does not end"

# In a shell of its own, which ends the page's background jobs whatever happens.
HOME=$work PATH=$work/build:$PATH bash -ec "$(declare -f end_jobs); trap end_jobs EXIT; set -x; source .commands" </dev/null ||
  fail "$page: the last command above"
