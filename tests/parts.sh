# shellcheck shell=bash
# Runs the parts of a test command side by side. Each part's output is printed whole when it ends, with its time.

parts_folder=$(mktemp -d)
trap 'rm -rf "$parts_folder"' EXIT
part_names=()
part_pids=()

# timed NAME COMMAND...
timed() {
  local TIMEFORMAT="==== $1 took %0R s, and %0U + %0S s of CPU"
  time "${@:2}"
}

# start_part NAME COMMAND...
start_part() {
  local log=$parts_folder/${#part_names[@]}
  (
    # As a job of its own, since `set -e` does not hold in a command whose status is tested.
    "${@:2}" >"$log" 2>&1 &
    code=0
    timed "$1" wait $! 2>>"$log" || code=$?
    flock "$parts_folder" cat "$log"
    exit "$code"
  ) &
  part_names+=("$1")
  part_pids+=($!)
}

# Fails if any part has.
await_parts() {
  local i failed=()
  # Background jobs ignore Ctrl-C.
  trap 'trap - INT; kill 0' INT
  for i in "${!part_pids[@]}"; do
    wait "${part_pids[i]}" || failed+=("${part_names[i]}")
  done
  echo
  cat "$parts_folder"/* | grep -a '^==== .* took ' | awk '!seen[$0]++'
  echo "==== ended at $SECONDS s"
  for i in "${failed[@]}"; do echo "FAILED: $i"; done
  ((${#failed[@]} == 0))
}
