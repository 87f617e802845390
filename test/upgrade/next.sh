#!/bin/bash
# Builds build/next/torpor, which stands for the next release: it is this tree's program, with the format raised by one.
set -euo pipefail
cd "$(dirname "$0")/../.."
mkdir -p build/next
source=internal/actor/format.go
sed -E 's/^const Format = [0-9]+$/& + 1/' $source >build/next/format.go.txt
echo "{\"Replace\": {\"$PWD/$source\": \"$PWD/build/next/format.go.txt\"}}" >build/next/overlay.json
third_party/go/patched.sh third_party/etcd/build.sh -overlay build/next/overlay.json -o build/next/torpor ./cmd/torpor
