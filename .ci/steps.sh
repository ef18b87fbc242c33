# shellcheck shell=bash
# Runs the steps of .ci/run and .ci/extended. A script sources this file in the repository's root, sets all_steps, defines
# "execute_step NAME", and calls select_steps with its arguments.

# With the release's build settings, the linter, the process tests and the release share their compiled packages.
GOFLAGS="$(go env GOFLAGS) -trimpath"
export GOFLAGS CGO_ENABLED=0

output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT

# select_steps [NAME...] limits the run to the named steps. Without a name, it selects all_steps.
select_steps() {
  local name
  for name in "$@"; do
    if [[ " ${all_steps[*]} " != *" $name "* ]]; then
      echo "unknown step \"$name\"; the steps are: ${all_steps[*]}" >&2
      exit 2
    fi
  done
  selected_steps=("${@:-${all_steps[@]}}")
}

# compute_thread_count GIB_PER_THREAD prints the number of cores, or fewer if the machine's memory requires that.
compute_thread_count() {
  awk -v cores="$(nproc)" -v gib="$1" '$1 == "MemTotal:" {
    count = int($2 / 2^20 / gib)
    print (count < 1 ? 1 : count < cores ? count : cores)
  }' /proc/meminfo
}

# run_steps NAME... runs those that are selected, in turn. It continues after a failure, so that one run reports them all.
run_steps() {
  local name TIMEFORMAT
  for name in "$@"; do
    [[ " ${selected_steps[*]} " == *" $name "* ]] || continue
    printf '\n== %s\n' "$name"
    TIMEFORMAT="== $name took %0R s, and %0U + %0S s of CPU time"
    if time execute_step "$name"; then
      touch "$output_directory/$name.passed"
    fi
  done
}

# start_steps THREAD_COUNT NAME... is run_steps in the background. Each line of the output begins with the first NAME.
start_steps() {
  GOMAXPROCS=$1 JOBS=$1 run_steps "${@:2}" 2>&1 | sed --unbuffered "s/^/[$2] /" &
}

# report_steps waits for the background steps, and fails unless every selected step has run and passed.
report_steps() {
  local name failed_steps=()
  wait
  for name in "${selected_steps[@]}"; do
    [[ -e $output_directory/$name.passed ]] || failed_steps+=("$name")
  done
  if ((${#failed_steps[@]})); then
    printf '\n== FAILED after %d s. To repeat the failed steps: %s %s\n' $SECONDS "$0" "${failed_steps[*]}"
    return 1
  fi
  printf '\n== passed in %d s: %s\n' $SECONDS "${selected_steps[*]}"
}

# is_race_detector_crash FILE succeeds if the test output in FILE has no failure but a crash of the race detector itself.
# Go 1.26 shares one of its contexts among the timers of a synctest bubble: see journal/bug-race-detector-crash.md.
is_race_detector_crash() {
  ! grep --quiet --extended-regexp '^ *--- FAIL|^panic:|^fatal error:|DATA RACE' "$1" &&
    grep --quiet --extended-regexp 'ThreadSanitizer: CHECK failed|^SIGSEGV: |^runtime\.\(\*timer\)\.(maybeRunChan|modify)' "$1"
}

# run_race_detector PACKAGE_COUNT PACKAGE... runs the short and long tests of PACKAGE_COUNT packages at a time.
# The fault scenarios and the check of the promises spend their time in node processes, which have no race detector.
run_race_detector() {
  local output_path packages=("${@:2}")
  local command=(env CGO_ENABLED=1 go test -race -p "$1" -timeout 60m -run . -skip '^(TestScenarios|TestPromises)$')
  output_path=$(mktemp --tmpdir="$output_directory")
  "${command[@]}" "${packages[@]}" 2>&1 | tee "$output_path" && return
  is_race_detector_crash "$output_path" || return
  mapfile -t packages < <(awk '$1 == "FAIL" && NF > 1 { print $2 }' "$output_path")
  printf '== the race detector crashed; repeating once: %s\n' "${packages[*]}"
  "${command[@]}" "${packages[@]}"
}
