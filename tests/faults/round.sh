#!/bin/bash
# This machine's part of round N on separate machines: a backup under churn and a restore, side by side, recorded
# and then judged. Run it on every machine, beside the MinIO and etcd of bench/site.sh. Rounds may overlap: each has
# its own source, target and repository. Faults come from outside, or from the recorder.
#
#   round.sh COMMAND N
#
#   serve    starts the round's simfs servers, or starts them again: FILES of some SIZES and SHAPE, and an empty target
#   start    starts or resumes the backup, and the restore of the snapshot of round BASE (0). FAULTS are the recorder's;
#            ONLY is backup or restore; RATE is the churn's; JOB, RESTORE, JUDGE and CHECK are options.
#   judge    judges again
#   note     notes in both records that FAULT (lose-machine) is about to strike the machines STRUCK
#   stop     kills what the round runs on this machine
#   env      prints the variables for sheaf, and SOURCE
#
# With SOURCE_OF=M the round uses round M's source. With NIGHT_OF=M it uses its repository too, and so is an incremental
# from the change log, without a restore; `serve` then changes CHANGES files. Only these rounds may have an N over 19.
#
# With MOUNTED=1 the source is a FUSE mount without a log, on every machine. tests/mounts/witness.py fills it, changes it
# and judges each night; start a round when backupM.judge ends in "ready". The fault lose-mount strikes at half of FILES.
#
# It needs site.sh's variables; TARGET_HOSTS, BACKUP_HOSTS, RESTORE_HOSTS and WATCH_HOSTS, which take no faults and one
# round each in turn; HOST, this machine's name; and the folders WORK, and RECORDS for check.py.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
site=$here/../../bench/site.sh
n=${2:?the number of the round}
: "${HOST:?}" "${WORK:?}"
work=$WORK/round$n
source_round=${NIGHT_OF:-${SOURCE_OF:-$n}}
source_port=$((7000 + 400 * source_round)) target_port=$((7200 + 400 * n))
read -ra watchers <<<"$WATCH_HOSTS"
watcher=${watchers[(${MOUNTED:-0} ? source_round : n) % ${#watchers[@]}]}
read -ra job <<<"${JOB:-}"
read -ra restore_options <<<"${RESTORE:-}"
read -ra judge_options <<<"${JUDGE:-}"
read -ra check_options <<<"${CHECK---read-data}"
read -ra shape <<<"${SHAPE:-}"

[[ -z ${NIGHT_OF:-}${MOUNTED:-} ]] || ONLY=backup
export MOUNT=$WORK/round$source_round/mount
eval "$(PORT=$((7000 + 400 * ${BASE:-0})) "$site" env "round${BASE:-0}")"
base_repository=$SHEAF_REPOSITORY base_source=$SOURCE
variables=$(PORT=$source_port "$site" env "round${NIGHT_OF:-$n}")
eval "$variables"
target=simfs://${TARGET_HOSTS%% *}:$target_port
scratch=(--scratch "$SHEAF_REPOSITORY-scratch")

among() { [[ " $1 " == *" $HOST "* ]]; }
wanted() { [[ ${ONLY:-$1} == "$1" ]]; }

# record KIND ARGUMENT...
record() { python3 -B "$here/record.py" --clock-ahead "${AHEAD:-0}" "${@:2}" >>"$RECORDS/$1$n.$HOST.json"; }

# take_part KIND HOSTS PORT FIRST_COMMAND... -- SHARED_OPTION...
take_part() {
  local kind=$1 hosts=$2 port=$3 command=() strikes=() fault
  shift 3
  while [[ $1 != -- ]]; do command+=("$1") && shift; done
  [[ $HOST == "${hosts%% *}" ]] || command=(join --wait)
  for fault in ${FAULTS:-}; do strikes+=("--fault=$fault"); done
  record "$kind" run "${strikes[@]}" "${command[@]}" "${@:2}" "${job[@]}" --listen "$HOST:$port"
}

judge_backup() {
  simfs judge "$SOURCE" --from "$(cat "$work/from")" --to "$(cat "$work/to")" && sheaf check "${check_options[@]}" --json
}

judge_restore() {
  SHEAF_REPOSITORY=$base_repository simfs judge "$base_source" --restored "$target" --restored-only "${judge_options[@]}"
}

judge() {
  local code=0
  "judge_$1" >>"$RECORDS/$1$n.judge" 2>&1 || code=$?
  echo "exit code $code" >>"$RECORDS/$1$n.judge"
}

watch_backup() {
  [[ -s $work/from ]] || simfs mark "$SOURCE" >"$work/from"
  record backup watch &
  local watching=$! churn=
  while kill -0 $watching; do # churn ends when a server is down for long
    if [[ ${RATE:-} != 0 ]] && ! kill -0 "$churn"; then
      simfs churn "$SOURCE" --seconds 900 --rate "${RATE:-5000}" --seed "$n$SECONDS" >>"$RECORDS/churn$n.log" 2>&1 &
      churn=$!
    fi
    sleep 0.2
  done 2>/dev/null
  simfs mark "$SOURCE" >"$work/to"
  kill "$churn" 2>/dev/null || true
  judge backup
}

watch_restore() {
  SHEAF_REPOSITORY=$base_repository record restore watch "${scratch[@]}"
  sleep 15 # for machines that wake late
  judge restore
}

note() { # KIND HOSTS
  local host
  for host in $STRUCK; do
    if ! wanted "$1" || ! HOST=$host among "$2"; then continue; fi
    echo "{\"at\": $(date +%s.%N), \"type\": \"fault\", \"fault\": \"${FAULT:-lose-machine}\"," \
      "\"job\": \"$host-\"}" >>"$RECORDS/$1$n.notes.json"
  done
}

mount_source() {
  if ! among "$BACKUP_HOSTS $watcher" || mountpoint -q "$MOUNT"; then return; fi
  mkdir -p "$MOUNT"
  until simfs stats "$SOURCE" >/dev/null; do sleep 1; done
  simfs mount --foreground "$SOURCE" "$MOUNT" &
  echo $! >"$MOUNT.pid"
  until mountpoint -q "$MOUNT"; do sleep 0.2; done
}

serve_mounted() {
  if ((source_round == n)) && among "$SIMFS_HOSTS"; then
    PORT=$source_port "$site" simfs "$HOST" "$work/source" --preset empty --change-log off
  fi
  mount_source
  if ((source_round == n)) && among "$watcher" && [[ ! -e $work/made ]]; then
    sheaf init && touch "$work/made"
    python3 -B "$here/../mounts/witness.py" "$SOURCE" "$MOUNT" --files "$FILES" --rate "${RATE:-200}" \
      >>"$RECORDS/backup$n.judge" 2>&1 &
  fi
}

start_mounted() {
  among "$watcher" && record backup watch &
  among "$BACKUP_HOSTS" && MOUNT_PID=$(cat "$MOUNT.pid") LOSE_MOUNT_AT=$((FILES / 2)) \
    take_part backup "$BACKUP_HOSTS" $((3000 + 20 * n)) backup "$MOUNT/source" -- &
}

serve() {
  if [[ -n ${NIGHT_OF:-} ]]; then
    if among "$watcher"; then simfs churn "$SOURCE" --files "$CHANGES" --seed "$n" & fi
    return
  fi
  if ((source_round == n)) && among "$SIMFS_HOSTS"; then
    PORT=$source_port "$site" simfs "$HOST" "$work/source" --files "$FILES" --sizes "${SIZES:-tiny}" --seed $((n + 1)) \
      "${shape[@]}"
  fi
  if wanted restore && among "$TARGET_HOSTS"; then
    SIMFS_HOSTS=$TARGET_HOSTS PORT=$target_port "$site" simfs "$HOST" "$work/target" --preset empty
  fi
  if among "$watcher" && [[ ! -e $work/made ]]; then sheaf init && touch "$work/made"; fi
}

start() {
  if wanted backup; then
    among "$watcher" && watch_backup &
    among "$BACKUP_HOSTS" && take_part backup "$BACKUP_HOSTS" $((3000 + 20 * n)) backup "$SOURCE" -- &
  fi
  if wanted restore; then
    among "$watcher" && watch_restore &
    among "$RESTORE_HOSTS" && SHEAF_REPOSITORY=$base_repository take_part restore "$RESTORE_HOSTS" $((3010 + 20 * n)) \
      restore latest "$target" "${restore_options[@]}" -- "${scratch[@]}" &
  fi
}

mkdir -p "$work"
case $1 in
  serve | start) setsid "$0" "in-session" "$n" "$1${MOUNTED:+_mounted}" >>"$RECORDS/round$n.$HOST.log" 2>&1 </dev/null ;;
  in-session) echo $$ >>"$work/sessions" && "$3" ;;
  judge) for kind in backup restore; do if among "$watcher" && wanted $kind; then judge $kind; fi; done ;;
  note) if among "$watcher"; then note backup "$BACKUP_HOSTS" && note restore "$RESTORE_HOSTS"; fi ;;
  env) echo "$variables" ;;
  stop)
    touch "$work/sessions"
    ps -o pid= --sid "$(paste -sd, "$work/sessions")" 2>/dev/null | xargs -r kill -KILL || true
    rm "$work/sessions"
    ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
