#!/bin/sh
# Prints the files that Lustre's metadata servers hold open (docs/lustre.md).
#
#   sheaf backup /lustre/home --changelog-user cl1 --open-files-command 'lustre_open_files.sh mds1 mds2'
#
# Name every server that can hold a metadata target. One that is down, or stands by, is passed over: Sheaf itself
# checks that each target has answered. REMOTE_SHELL is run as ssh is, with the host and a command. LCTL may be
# 'sudo lctl'.
set -eu
[ $# -gt 0 ] || {
  echo "usage: $0 SERVER..." >&2
  exit 2
}
targets=mdt.${SHEAF_TARGETS:+${SHEAF_TARGETS%%-MDT*}-MDT}
# lctl may leave out an empty list. So Sheaf also wants the names of the clients, and as many as the target counts.
count="'$targets*.num_exports'"
ask="${LCTL:-lctl} get_param $count '$targets*.exports.*.open_files' '$targets*.exports.*.uuid' $count"
answers=$(mktemp -d)
trap 'rm -rf "$answers"' EXIT
trap 'exit 1' INT TERM

# Half an answer must not pass for a whole one. But a server keeps the directory of a client that has left, and to read
# in it fails with ENODEV, which is 19. From Lustre 2.17 on, lctl may exit with 0 after any failed read.
ask_host() {
  code=0
  ${REMOTE_SHELL:-ssh -n -o BatchMode=yes -o ConnectTimeout=20} "$1" "$ask" >"$2.list" 2>"$2.errors" || code=$?
  grep -v ': No such device$' "$2.errors" >"$2.others" || true
  cat "$2.others" >&2
  [ $code = 0 ] || [ $code = 19 ] && ! grep -q '^error: ' "$2.others" && return
  : >"$2.list"
  echo "$0: no list from $1" >&2
}

number=0
for host; do
  number=$((number + 1))
  ask_host "$host" "$answers/$number" &
done
wait
for answer in "$answers"/*.list; do
  # This line keeps a server's greeting apart from the list before it.
  echo ---
  cat "$answer"
done
