#!/bin/busybox sh
# The first process of the guest of virtual_machine.py. Runs /command in a writable overlay of the
# host's root directory, and writes its exit status to the second serial port.
/bin/busybox --install -s /bin
set -e
for module in /modules/*; do insmod "$module"; done
mkdir -p /host /changes /guest
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 host /host
mount -t tmpfs tmpfs /changes
mkdir /changes/upper /changes/work
mount -t overlay -o lowerdir=/host,upperdir=/changes/upper,workdir=/changes/work overlay /guest

cd /guest
mount -t proc proc proc
mount -t sysfs sysfs sys
mount -t fusectl fusectl sys/fs/fuse/connections
mount -t devtmpfs devtmpfs dev
mkdir -p dev/shm dev/pts scratch
mount -t tmpfs tmpfs dev/shm
mount -t devpts devpts dev/pts
mount -t tmpfs tmpfs run
mount -t ext4 -o noinit_itable dev/vda scratch
ln -s /proc/self/fd dev/fd
chmod 1777 scratch
mount --bind scratch var/tmp
chmod 666 dev/fuse
ip link set lo up
hostname guest
# As systemd does on a booted Debian.
ulimit -Hn 524288
chroot . /sbin/sysctl -q -p /usr/lib/sysctl.d/99-protect-links.conf

cp /command /bin/busybox run
exec switch_root /guest /bin/sh -c '/bin/sh -e /run/command; echo $? >/dev/ttyS1; /run/busybox poweroff -fn'
