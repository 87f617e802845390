#!/bin/bash
# Usage: deploy/release.sh BIN OUT
# Packs a built bin/ as an archive, a Debian package and an OCI image, with their checksums.
# Run it from the top of the repository, after `make release-tools`.
set -euo pipefail
umask 022
bin=$1
mkdir -p "$2"
out=$(realpath "$2")
stage=$(mktemp -d "$out/.stage.XXXXXX")
trap 'rm -rf "$stage"' EXIT

# The date makes a later commit's package an upgrade. In Debian's order, 1.0~dev comes before 1.0.
version=$("$bin/torpor" version | awk '$1 == "Release" { print $2 }')
if [ -e .git ]; then
	SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
	version+=$(date -u -d "@$SOURCE_DATE_EPOCH" ++%Y%m%d%H%M%S).$(git rev-parse --short=8 HEAD)
fi
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(date +%s)}

# copy_install DIR fills DIR with what bin/ needs at run time. A bin/ that has been built many times has old sandbox builds too.
copy_install() {
	mkdir -p "$1/sandbox"
	find "$bin" -maxdepth 1 -type f ! -name '.*' -exec cp -t "$1" {} +
	cp -r "$bin/sandbox/current" "$bin/sandbox/$(cat "$bin/sandbox/current")" "$1/sandbox/"
	chmod -R u=rwX,go=rX "$1"
}

copy_documents() {
	mkdir -p "$1/deploy"
	cp -r README.md CHANGELOG.md SECURITY.md LICENSE docs examples "$1/"
	cp -r deploy/systemd deploy/udev deploy/prometheus "$1/deploy/"
}

pack() { tar --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" "$@"; }

make_archive() {
	local name=torpor-$version-linux-amd64
	copy_install "$stage/$name/bin"
	copy_documents "$stage/$name"
	pack -C "$stage" -czf "$out/$name.tar.gz" "$name"
}

make_package() {
	local root=$stage/package
	copy_install "$root/opt/torpor"
	copy_documents "$root/usr/share/doc/torpor"
	install -Dm644 -t "$root/usr/lib/systemd/system" deploy/systemd/*.service
	install -Dm644 -t "$root/usr/lib/udev/rules.d" deploy/udev/*.rules
	install -Dm755 -t "$root/DEBIAN" deploy/debian/{preinst,prerm}
	mkdir -p "$root/usr/bin" "$root/usr/share/bash-completion/completions"
	ln -s ../../opt/torpor/torpor "$root/usr/bin/torpor"
	"$bin/torpor" completion bash >"$root/usr/share/bash-completion/completions/torpor"
	sed "s/@VERSION@/${version//-/\~}/; s/@SIZE@/$(du -sk --apparent-size "$root" | cut -f1)/" deploy/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$out" >/dev/null
}

make_image() {
	local root=$stage/image
	copy_install "$root/opt/torpor"
	install -Dm644 -t "$root/usr/share/doc/torpor" LICENSE
	pack -C "$root" -cf "$stage/layer.tar" .
	rm -r "$root"
	build/oci-image "$stage/layout" "$version" build/image-os.tar "$stage/layer.tar"
	rm "$stage/layer.tar"
	pack -C "$stage/layout" -cf "$out/torpor-$version-linux-amd64.oci.tar" oci-layout index.json blobs
}

make_archive &
archive=$!
make_image &
make_package
wait $archive
wait $!
cd "$out"
sha256sum torpor* | tee SHA256SUMS
