"""Sums up the calls in a scenario's history.jsonl."""

import json
import sys

with open(sys.argv[1]) as f:
    ops = [op for line in f if line.endswith("\n") and (op := json.loads(line).get("op")) and op["kind"] == "call"]
ok = [op for op in ops if op.get("answer", {}).get("status") == 200]
refused = [op for op in ops if op.get("answer", {}).get("detail", "").startswith("held for")]
inside = sorted((op["ended"] - op["sent"] - op["answer"].get("held", 0)) / 1e9 for op in ok)
late = max((op["answered"] - op.get("wrote", op["sent"]) - op["wait"]) / 1e9 for op in refused)
print(f"{len(ok)} answered, {len(refused)} refused (the latest {late:.2f} s after its wait), {sum(op.get('failure') == 'timeout' for op in ops)} timed out,",
      f"in {max(op['ended'] for op in ops) / 1e9:.0f} s; after delivery: p50 {inside[len(inside) // 2]:.2f} s,",
      f"p90 {inside[len(inside) * 9 // 10]:.1f}, p99 {inside[len(inside) * 99 // 100]:.1f}, worst {inside[-1]:.1f}")
first = max((op["ended"] - op["sent"] - op["answer"].get("held", 0)) / 1e9 for op in ok if op["sent"] < 10e9)
print(f"the worst of those that were sent in the first 10 s: {first:.1f} s")
