# The probes source this. It starts a bucket and a lone node, and prints each step that does not end as expected.
ip link set lo up
top=$(mktemp -d -p /var/tmp)
mkdir "$top/s3"
cp -a bin "$top/bin"
PATH=$top/bin:$PATH
export AWS_ACCESS_KEY_ID=probe AWS_SECRET_ACCESS_KEY=probeprobe AWS_REGION=us-east-1 XDG_CACHE_HOME=$top/cache
cd "$top" || exit

up() {
	dir=$top/$1
	shift
	rm -rf "$XDG_CACHE_HOME"
	torpor up --dir "$dir" --workers 3 --node-memory 2GiB --deny-egress 0.0.0.0/0,::/0 --hurry "$@" >>up.log 2>&1 &
	cluster=$!
	until eval "$(torpor env --dir "$dir" 2>/dev/null)" && torpor template list >/dev/null 2>&1; do
		kill -0 $cluster || { tail up.log; exit 1; }
		sleep 0.5
	done
}
down() { kill $cluster; wait $cluster; }
ok() { out=$(timeout 150 torpor "$@" 2>&1) || echo "FAILED: $*: $out"; }
no() { out=$(timeout 150 torpor "$@" 2>&1) && echo "ACCEPTED: $*"; echo "   $*: ${out: -220}"; }
in_actor() { timeout 100 torpor actor exec "$1" -- bash -c "$2" 2>&1 </dev/null; }
same() { [ "$2" = "$3" ] && echo "ok $SECONDS s: $1" || echo "WRONG: $1: got '$2', want '$3'"; }

HOME=$top/s3 weed -logtostderr server -s3 -dir=s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none -master.telemetry=false \
	-volume.minFreeSpace=0 -volume.max=40 -master.volumeSizeLimitMB=100 -s3.port.iceberg=0 -s3.port.lance=0 \
	-s3.localSocket="$top/s3/s3" -filer.localSocket="$top/s3/filer" >weed.log 2>&1 &
service=$!
trap 'down; kill -9 $service; rm -rf "$top"' EXIT
curl -sSf --retry 10 --retry-delay 1 --retry-all-errors -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u probe:probeprobe \
	-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' http://127.0.0.1:8333/packs 2>/dev/null || echo "NO BUCKET"
bucket() { echo "s3://packs/$1?endpoint=http://127.0.0.1:8333"; }
