#!/usr/bin/env python3
"""traced.py FOLDER [CONSTANT=VALUE...]: builds FOLDER/torpor from this checkout, with a timer in each function of SPANS.

That program appends its spans to $SPANS_FILE, or else to /tmp/spans. timeline.py reads them.
It has other values for the named constants of the pager and the checkpoints.
"""
import pathlib
import re
import subprocess
import sys
import tempfile

SPANS = {
    "router/request.go": {"do": '"+rr.Kind.String()+"'},
    "node/wake.go": {"activate": "activate"},
    "node/instance/instance.go": {"Cut": "cut", "Close": "close"},
    "node/instance/runtime.go": {"mountVolume": "mount"},
    "node/instance/faults.go": {"ReadAt": "file-read"},
    "node/instance/readahead.go": {"read": "file-ahead", "guess": "file-guess"},
    "sandbox/gvisor/start.go": {"restoreLocked": "restore"},
    "sandbox/pager/load.go": {"fault": "fault", "prefetch": "prefetch"},
    "sandbox/pager/fill.go": {"fill": "fill"},
    "sandbox/pager/watch.go": {"makeZeros": "zeros", "watch": "watch"},
    "sandbox/pager/unwatch.go": {"unwatchIfWhole": "unwatch"},
    "sandbox/volume/readahead/readahead.go": {"NewPlan": "file-plan"},
    "sandbox/volume/readahead/order.go": {"Read": "template-ahead"},
    "storage/checkpoint/engine.go": {"Open": "open"},
    "storage/checkpoint/image.go": {"Kernel": "kernel"},
    "storage/checkpoint/stored.go": {"readLeaves": "leaves"},
    "storage/checkpoint/sweep.go": {"sweep": "sweep", "planSweep": "sweep-plan", "readLoose": "loose"},
    "storage/checkpoint/patch.go": {"readFlips": "patches"},
    "storage/checkpoint/save.go": {"Save": "save"},
    "storage/checkpoint/fetch/sweep.go": {"sweepStretch": "stretch"},
    "storage/checkpoint/fetch/batch.go": {"request": "small-read"},
    "storage/store/direct.go": {"ReadInto": "long-read"},
    "storage/store/folder.go": {"Put": "put"},
}
TIMER = '''package spans

import ("bytes"; "cmp"; "fmt"; "os"; "sync"; "time")

var mu sync.Mutex
var lines bytes.Buffer
var flush = sync.OnceFunc(func() {
    f, _ := os.OpenFile(cmp.Or(os.Getenv("SPANS_FILE"), "/tmp/spans"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
    go func() {
        for range time.Tick(time.Second) {
            mu.Lock(); text := bytes.Clone(lines.Bytes()); lines.Reset(); mu.Unlock()
            f.Write(text)
        }
    }()
})

func Begin(name string) func() {
    flush()
    began := time.Now()
    return func() {
        took := time.Since(began)
        mu.Lock(); fmt.Fprintln(&lines, name, began.UnixMicro(), took.Microseconds()); mu.Unlock()
    }
}
'''
IMPORT = 'import "github.com/torpor-dev/torpor/internal/support/spans"'


def add_timers(path: pathlib.Path, names: dict[str, str]) -> None:
    text = path.read_text()
    for function, name in names.items():
        pattern = rf"^(func (?:\([^)]*\) )?{function}\((?:.*,\n)*.*\{{)\n"
        text = re.sub(pattern, rf'\1\n\tdefer spans.Begin("{name}")()\n', text, count=1, flags=re.M)
    if "spans.Begin" in text:
        path.write_text(re.sub(r"^(package \w+)$", rf"\1\n{IMPORT}", text, count=1, flags=re.M))


def set_constant(internal: pathlib.Path, name: str, value: str) -> None:
    for folder in "sandbox", "storage/checkpoint":
        for path in (internal / folder).rglob("*.go"):
            path.write_text(re.sub(rf"^((?:\t|const ){name} +=) .*$", rf"\1 {value}", path.read_text(), flags=re.M))


def main() -> None:
    folder = pathlib.Path(sys.argv[1]).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-alf", *map(str, pathlib.Path("bin").iterdir()), folder], check=True)
    (folder / "torpor").unlink()
    with tempfile.TemporaryDirectory() as copy:
        subprocess.run(["cp", "-r", "go.mod", "go.sum", "client", "cmd", "docs", "internal", "third_party", copy], check=True)
        pathlib.Path(copy, "build").symlink_to(pathlib.Path("build").resolve())
        internal = pathlib.Path(copy, "internal")
        (internal / "support/spans").mkdir()
        (internal / "support/spans/spans.go").write_text(TIMER)
        for file, names in SPANS.items():
            if (internal / file).exists():
                add_timers(internal / file, names)
        for setting in sys.argv[2:]:
            set_constant(internal, *setting.split("=", 1))
        build = ["third_party/go/patched.sh", "third_party/etcd/build.sh", "-o", str(folder / "torpor"), "./cmd/torpor"]
        subprocess.run(build, cwd=copy, check=True)


main()
