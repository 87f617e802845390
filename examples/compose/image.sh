#!/bin/sh -eu
# A hook of mk/docker.mk. It writes /image.tar in the tree at $1: PostgreSQL, Python and BusyBox, from Debian's packages.
root=$1
work=$root/image
mkdir -p "$work/debs/partial" "$work/files"
# With an empty list of installed packages, apt fetches every dependency.
APT_CONFIG=$MMDEBSTRAP_APT_CONFIG apt-get install -qq --download-only -o Dir::Cache::archives="$work/debs" \
	-o Dir::State::status=/dev/null -o APT::Sandbox::User=root busybox-static postgresql python3-psycopg2

cd "$work/debs"
# These serve only the compiler of queries and the packages' own scripts, and would be most of the files.
rm -f libllvm* libz3* libperl* perl* locales* libc-l10n* dpkg_* debconf* postgresql-common* postgresql-client-common*
for package in ./*.deb; do
	dpkg-deb --extract "$package" ../files
done

cd ../files
rm -rf usr/share/man usr/share/locale usr/share/zoneinfo/posix usr/share/zoneinfo/right usr/lib/*/gconv usr/lib/postgresql/*/lib/bitcode
find usr/share/doc ! -type d ! -name copyright -delete
mkdir -p bin tmp data usr/local
chmod 1777 tmp
chown 999:999 data
printf 'root:x:0:0::/:/bin/sh\npostgres:x:999:999::/data:/bin/sh\n' >etc/passwd
printf 'root:x:0:\npostgres:x:999:\n' >etc/group
ln -s "/$(echo usr/lib/postgresql/*/bin)" usr/local/bin
busybox=$(find bin usr/bin -name busybox)
for program in $("$busybox" --list); do
	[ -e "bin/$program" ] || ln -s "/$busybox" "bin/$program"
done
tar -c . >"$root/image.tar"
rm -r "$work"
