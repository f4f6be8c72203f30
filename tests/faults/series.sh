#!/bin/bash
# This machine's part of a series of timed backups, one after the other, without churn or a restore. Each is a round of
# round.sh, and is judged; times.py compares them. Run it on every machine, with round.sh's variables, one machine in
# WATCH_HOSTS, and a source that round SOURCE_OF serves.
#
#   series.sh FIRST_ROUND CASE...
#
#   none            no fault
#   lost            the last of BACKUP_HOSTS freezes once it has work, until the run has ended
#   stuck           one of its walkers is stopped
#   slow:HOST       HOST, which has been slowed from outside, takes its place
#   slow-lead:HOST  the same, but HOST begins the run
set -euo pipefail
round=$(dirname "$(readlink -f "$0")")/round.sh
n=${1:?the number of the first round}
all=$BACKUP_HOSTS
export ONLY=backup RATE=0 CHECK="" BACKUP_HOSTS FAULTS

watch() { # CASE
  "$round" serve "$n"
  "$round" start "$n"
  FAULT=${1%:*} STRUCK=$struck "$round" note "$n"
  until grep -qs '^exit code' "$RECORDS/backup$n.judge"; do sleep 0.2; done
}

# The watcher makes each repository when it has judged the round before. The first machine is left to become the lead.
take_part() {
  local sign='"lead": *"[^"]'
  [[ $HOST != "${BACKUP_HOSTS%% *}" ]] || sign='"status"'
  until sheaf status --json 2>&1 | grep "$sign" >/dev/null; do
    if sheaf snapshots --json 2>&1 | grep '"snapshot"' >/dev/null; then return; fi # too slow to take part at all
    sleep 0.2
  done
  "$round" start "$n"
  until grep -qs '"type": "exit"' "$RECORDS/backup$n.$HOST.json"; do sleep 0.2; done
}

for case in "${@:2}"; do
  BACKUP_HOSTS=$all FAULTS="" struck=${all##* }
  case $case in
    none) ;;
    lost) [[ $HOST != "$struck" ]] || FAULTS=oversleep ;;
    stuck) [[ $HOST != "$struck" ]] || FAULTS=stop-walker ;;
    slow:*) struck=${case#*:} BACKUP_HOSTS="${all% *} $struck" ;;
    slow-lead:*) struck=${case#*:} BACKUP_HOSTS="$struck ${all% *}" ;;
    *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
  esac
  eval "$("$round" env "$n")"
  if [[ $HOST == "$WATCH_HOSTS" ]]; then
    watch "$case"
  elif [[ " $BACKUP_HOSTS " == *" $HOST "* ]]; then
    take_part
  fi
  n=$((n + 1))
done
