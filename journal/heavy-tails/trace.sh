#!/bin/bash
# Usage: trace.sh FOLDER SLOWEST ARGUMENTS OF torpor bench...
# Runs a benchmark on the program that traced.py has built in FOLDER, and prints its median wake and some of the slowest.
here=$(dirname "$(realpath "$0")")
rm -f /tmp/spans
"$here/../true-benchmarks/run.sh" "${*:3} --program $1/torpor" | sed 's/--program [^ ]*//'
"$here/timeline.py" /tmp/spans "$2"
