#!/bin/sh -e
# Runs `torpor bench cold` or `torpor bench cooling` against SeaweedFS's S3 gateway, in a network namespace with no route out.
# Usage, as root: journal/cold-tier/run.sh cold|cooling [FLAGS]
if [ -z "$IN_NAMESPACE" ]; then
	IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
ip link set lo up
export AWS_ACCESS_KEY_ID=torpor AWS_SECRET_ACCESS_KEY=not-a-secret
bin=$PWD/bin
dir=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
(cd "$dir" && HOME=$dir exec "$bin/weed" -logtostderr server -s3 -dir="$dir" -ip=127.0.0.1 -ip.bind=127.0.0.1 \
	-master.peers=none -master.telemetry=false -volume.minFreeSpace=0 -volume.max=100 -master.volumeSizeLimitMB=1000 \
	-s3.port.iceberg=0 -s3.port.lance=0 -s3.localSocket="$dir/s3" -filer.localSocket="$dir/filer" >"$dir/log" 2>&1) &
gateway=$!
trap 'kill -9 $gateway; rm -rf "$dir"' EXIT
curl --silent --show-error --fail --retry 60 --retry-delay 1 --retry-all-errors --noproxy '*' -X PUT http://127.0.0.1:8333/cold \
	--aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
	--header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' 2>"$dir/curl" || { tail -n 1 "$dir/curl"; exit 1; }
workload=$1
shift
"$bin/torpor" bench "$workload" --bucket 's3://cold?endpoint=http://127.0.0.1:8333' "$@"
