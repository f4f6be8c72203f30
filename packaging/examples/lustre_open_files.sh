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
# lctl may leave out an empty list. The names of the clients then show that the target has answered.
ask="${LCTL:-lctl} get_param '$targets*.exports.*.open_files' '$targets*.exports.*.uuid'"
answers=$(mktemp -d)
trap 'rm -rf "$answers"' EXIT
trap 'exit 1' INT TERM

number=0
for host; do
  number=$((number + 1))
  # Half an answer must not pass for a whole one.
  ${REMOTE_SHELL:-ssh -n -o BatchMode=yes -o ConnectTimeout=20} "$host" "$ask" >"$answers/$number" || {
    : >"$answers/$number"
    echo "$0: no list from $host" >&2
  } &
done
wait
for answer in "$answers"/*; do
  # This line keeps a server's greeting apart from the list before it.
  echo ---
  cat "$answer"
done
