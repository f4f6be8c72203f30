#!/bin/sh
# install-units [FOLDER]: copies Sheaf's units to FOLDER, or to /etc/systemd/system, with the path of this tree's
# program in them. systemd itself looks for a program only below /usr and /usr/local.
set -eu
tree=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
folder=${1:-/etc/systemd/system}
case $tree in
  *[!A-Za-z0-9_./+@,:=~\ -]*)
    echo "install-units: a unit cannot hold the path $tree. Run this through a symlink with a plainer name." >&2
    exit 1
    ;;
esac
for unit in "$tree"/lib/systemd/system/sheaf-*; do
  text=$(sed -E "/^ExecStart=/ s#([= ])sheaf( |\$)#\\1\"$tree/bin/sheaf\"\\2#" "$unit")
  printf '%s\n' "$text" >"$folder/${unit##*/}"
done
echo "The units in $folder run $tree/bin/sheaf. Next: systemctl daemon-reload"
