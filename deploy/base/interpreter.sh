#!/bin/sh -eu
# A hook of mk/base.mk. It writes to /interpreter.tar.zst, in the tree at $1, what the code interpreter needs beyond that tree.
# The other arguments are Debian packages. They are unpacked and not installed, which leaves the tree as it was, and takes seconds.
root=$1
shift
work=$root/interpreter
mkdir -p "$work/debs/partial" "$work/files"
APT_CONFIG=$MMDEBSTRAP_APT_CONFIG apt-get install -qq --download-only -o Dir::Cache::archives="$work/debs" -o APT::Sandbox::User=root "$@"

cd "$work/debs"
# These serve only compilers, debuggers and web pages, and would be half of the files.
rm -f ./*-dev_* libboost* libopenblas* libjs-* python3-pythran_* python3-debugpy_* python3-pydevd_* unicode-data_*
ls ./*.deb | xargs -P "$(nproc)" -I DEB dpkg-deb --extract DEB ../files

cd ../files
rm -rf usr/share/man usr/share/locale
find usr/share/doc ! -type d ! -name copyright -delete
find usr/lib/python3 -type d -name tests -prune -exec rm -r {} +
chroot "$root" python3 -m compileall -qq -j 0 -s /interpreter/files -p / /interpreter/files/usr/lib/python3
tar -c etc usr | zstd -q -T0 >"$root/interpreter.tar.zst"
rm -r "$work"
