#!/bin/sh -eu
# A hook of mk/base.mk. It adds conda-forge's Node of the major version $2 to the tree at $1.
node=$1/opt/node
micromamba create --quiet --yes --always-copy --override-channels --channel conda-forge --prefix "$node" --relocate-prefix /opt/node "nodejs=$2"

cd "$node"
rm -rf conda-meta etc man share lib/*.a lib/cmake lib/pkgconfig
find bin -mindepth 1 ! -name node ! -name npm ! -name npx -delete
chroot "$1" sh -c 'find /opt/node/lib -maxdepth 1 -type f -name "*.so.*" -exec strip --strip-unneeded {} +'
ln -s /opt/node/bin/node /opt/node/bin/npm /opt/node/bin/npx "$1/usr/local/bin"
echo prefix=/usr/local >lib/node_modules/npm/npmrc
