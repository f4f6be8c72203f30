#!/bin/bash
# Kills this host's member of MinIO once it is frozen, since a frozen member stalls all others and a dead one does not.
#
#   minio_watchdog.sh OWN_URL OTHER_URL...       one on each of MinIO's hosts; minio-watchdog.service runs it
#
# It kills only while every other member is up. So it never takes a second member, which could end the write quorum.
#
#   FROZEN_SECONDS   how long the member may leave a question unanswered (5)
#   KILL_COMMAND     kills it with SIGKILL (through systemd, which then starts it again)
#   CURL_CA_BUNDLE   for a site's own certificates
set -u

if (($# < 3)); then
  echo "usage: $0 OWN_URL OTHER_URL OTHER_URL..." >&2
  exit 2
fi
own=$1
others=("${@:2}")
frozen_seconds=${FROZEN_SECONDS:-5}
kill_command=${KILL_COMMAND:-systemctl kill --signal=KILL minio.service}

# MinIO answers this by itself, whatever the other members do.
ask() {
  curl --silent --fail --noproxy '*' --dump-header - --output /dev/null "${@:2}" "$1/minio/health/live"
}

# A member that is still starting answers too, and says that it is offline.
is_up() {
  local head
  head=$(ask "$1" --max-time 2) && [[ ${head,,} != *"x-minio-server-status: offline"* ]]
}

are_others_up() {
  local url
  for url in "${others[@]}"; do
    is_up "$url" || { echo "$own is frozen, but stays, since $url is not up" >&2 && return 1; }
  done
}

# The one question stays open until the kill. So two members cannot each be frozen while the other is seen to be up.
while sleep 0.5; do
  ask "$own" --max-time $((frozen_seconds + 60)) >/dev/null &
  question=$!
  for ((tenths = 0; tenths < 10 * frozen_seconds; tenths++)); do
    kill -0 $question 2>/dev/null || break
    sleep 0.1
  done
  if kill -0 $question 2>/dev/null && are_others_up && kill -0 $question 2>/dev/null; then
    echo "$own has not answered for $frozen_seconds s, and all others do: killing it" >&2
    bash -c "$kill_command"
  fi
  kill $question 2>/dev/null
  wait $question
done
