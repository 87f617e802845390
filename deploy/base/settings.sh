#!/bin/sh -eu
# A hook of mk/base.mk. It gives the tree at $1 the account and the settings of the template base. journal/base-tools.md has the reasons.
cd "$1"

echo localhost >etc/hostname
chroot . useradd --create-home --shell /bin/bash --groups sudo user
echo 'user ALL=(ALL:ALL) NOPASSWD: ALL' >etc/sudoers.d/user

# Each command of E2B's SDK reads /etc/profile, so that is spared a process.
sed -i 's/$(id -u)/${EUID:-&}/' etc/profile
# Each program maps this one file when it starts, and not a file for each of the locale's twelve categories.
chroot . localedef --add-to-archive /usr/lib/locale/C.utf8

# `pip install` and `npm install --global` then need no sudo, and their programs are in the PATH.
chroot . chown -R user:user /usr/local

# A download that has been installed would be in each of the actor's checkpoints. npm keeps its cache, since npx runs programs from it.
printf '[global]\nno-cache-dir = true\nbreak-system-packages = true\n' >etc/pip.conf
echo 'APT::Keep-Downloaded-Packages "false"; Dir::Cache::srcpkgcache "";' >etc/apt/apt.conf.d/90no-downloads

rm -r usr/lib/python3/dist-packages/pandas/tests usr/lib/python3/dist-packages/numpy/*/tests
