#!/boot/busybox sh
# shellcheck shell=dash
# The first process of the guest that boot.sh starts. The command's exit code goes to the second serial port.
set -eu
trap '/boot/busybox reboot -f' EXIT

if [ ! -d /usr ]; then
  /boot/busybox mkdir -p /usr /checkout /packages /programs /proc /sys /dev /tmp /run /mnt /srv /var/lib/nfs/v4recovery
  for folder in bin sbin lib lib64; do /boot/busybox ln -s usr/$folder /$folder; done
  /boot/busybox ln -s /run /var/run
  while read -r module; do /boot/busybox insmod "/boot/$module"; done </boot/modules
  for share in usr checkout packages programs; do
    /boot/busybox mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 $share /$share
  done
  exec /bin/bash /init
fi
export PATH=/usr/bin:/usr/sbin HOME=/tmp LANG=C.UTF-8 TERM=dumb SHEAF_BIN=/programs SHEAF_GUEST=1 PYTHONDONTWRITEBYTECODE=1

chmod 755 /
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs dev /dev
ln -s /proc/self/fd /dev/fd
mkdir /dev/shm
mount -t tmpfs -o size=80% tmpfs /run
printf '#!/bin/sh\nexec /sbin/modprobe -d /packages "$@"\n' >/boot/modprobe
chmod +x /boot/modprobe
echo /boot/modprobe >/proc/sys/kernel/modprobe
/boot/modprobe -a loop fuse crc32c_generic ext4 nfsd nfsv3 nfsv4
/boot/busybox hostname localhost
/boot/busybox ip link set lo up
echo '127.0.0.1 localhost' >/etc/hosts
printf 'tcp 6 TCP\nudp 17 UDP\n' >/etc/protocols
printf '%s\n' 'sunrpc 111/tcp portmapper rpcbind' 'sunrpc 111/udp portmapper rpcbind' 'nfs 2049/tcp' >/etc/services
echo '_rpc:x:990:65534::/run:/bin/false' >>/etc/passwd

# No tmpfs, since this kernel's takes no xattrs from users.
for folder in /srv /tmp /dev/shm; do
  image=/run/${folder##*/}.image
  truncate --size=8G "$image"
  mkfs.ext4 -q -J size=32 "$image"
  mount -o loop,noinit_itable,discard "$image" $folder
done
chmod 1777 /tmp /dev/shm
cat >/etc/exports <<END
/srv 127.0.0.1(rw,fsid=0,no_subtree_check,no_root_squash) 127.0.0.2(rw,fsid=0,no_subtree_check,root_squash)
END
server() { LD_LIBRARY_PATH=/packages/usr/lib/x86_64-linux-gnu:/packages/lib/x86_64-linux-gnu "/packages/$1" "$2"; }
mount -t nfsd nfsd /proc/fs/nfsd
touch /var/lib/nfs/etab /var/lib/nfs/rmtab
echo 10 >/proc/fs/nfsd/nfsv4gracetime
server sbin/rpcbind -w
server usr/sbin/exportfs -r
server usr/sbin/rpc.mountd --no-udp
server usr/sbin/rpc.nfsd 8

mkdir /nfs3 /nfs4 /nfs3-squashed
/boot/busybox ip address add 127.0.0.2/32 dev lo
mount -i -t nfs -o vers=3,nolock,proto=tcp,addr=127.0.0.1 127.0.0.1:/srv /nfs3
mount -i -t nfs -o vers=3,nolock,proto=tcp,addr=127.0.0.2 127.0.0.2:/srv /nfs3-squashed
mount -i -t nfs -o vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1 127.0.0.1:/ /nfs4

echo "== Linux $(uname -r), with NFS at /nfs3 and /nfs4"
cd /checkout
code=0
{
  bash /boot/command </dev/null 2>&1 || code=$?
  echo $code >/dev/ttyS1
} | cat
