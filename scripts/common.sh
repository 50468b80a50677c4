# shellcheck shell=bash
# Sourced by the other scripts. Leaves them in the repository's root.

set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

say() { printf '== %s\n' "$*" >&2; }

die() {
  printf '%s: %s\n' "${0##*/}" "$1" >&2
  exit "${2:-3}"
}

# Prints the comment at the top of the running script if the first argument asks for it.
help_if_asked() {
  case ${1:-} in -h | --help)
    sed -n '2,/^$/s/^# \?//p' "scripts/${0##*/}"
    exit 0
    ;;
  esac
}

# install_packages NAME...: installs those of the Debian packages that are missing.
install_packages() {
  if ! command -v dpkg-query >/dev/null; then
    say "this is not Debian, so carrying on as if these were installed: $*"
    return
  fi
  local package missing=() as_root=()
  for package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0

  local advice="as root, run: apt-get update && apt-get install ${missing[*]}"
  if ((EUID != 0)); then
    command -v sudo >/dev/null || die "packages are missing and there is no sudo; $advice"
    as_root=(sudo)
  fi
  say "installing ${missing[*]}"
  local apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=120)
  "${apt[@]}" update >&2 || say "could not update the package lists; trying with the old ones"
  "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >&2 || die "could not install packages; $advice"
}

# install_listed FILE...: the same for files that name one package a line. A second word is the only
# architecture that has the package.
install_listed() {
  local packages
  mapfile -t packages < <(awk -v here="$(dpkg --print-architecture 2>/dev/null)" \
    'NF && $1 !~ /^#/ && (NF == 1 || $2 == here) { print $1 }' "$@")
  install_packages "${packages[@]}"
}

# The cores that this process may use. nproc knows of affinity, but not of a container's quota.
usable_cores() {
  local cores quota period
  cores=$(nproc)
  if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
    quota=$(((quota + period - 1) / period))
    cores=$((quota < cores ? quota : cores))
  fi
  echo "$cores"
}

# How many jobs fit in memory at 1.5 GiB each, which is what a heavy compile takes.
jobs_that_fit() {
  local mib limit
  mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    mib=$((limit >> 20 < mib ? limit >> 20 : mib))
  fi
  echo $((mib / 1536))
}

# One job a core, but no more than fit in memory.
parallel_jobs() {
  if [[ -n ${RANPOOL_JOBS:-} ]]; then
    [[ $RANPOOL_JOBS =~ ^[1-9][0-9]*$ ]] || die "RANPOOL_JOBS must be a positive number, not '$RANPOOL_JOBS'" 2
    echo "$RANPOOL_JOBS"
    return
  fi
  local cores fit
  cores=$(usable_cores)
  fit=$(jobs_that_fit)
  echo $((fit < 1 ? 1 : fit < cores ? fit : cores))
}

# configure FOLDER [CMAKE_OPTION...]
configure() {
  local folder=$1 generator=()
  shift
  # A folder that was configured by hand keeps its generator.
  [[ -f $folder/CMakeCache.txt ]] || generator=(-G Ninja)
  cmake -S . -B "$folder" "${generator[@]}" --log-level=WARNING -DCMAKE_BUILD_TYPE=Release "$@" >/dev/null
}
