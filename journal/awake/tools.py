"""Times one real tool in the projects of build/workspace.tar. compare.py runs this in an actor. It also runs in a chroot.

Usage: tools.py SECONDS TOOL
The tool is repeated for that long, and at least once. This prints the time of each run in ms.
"""
import os, subprocess, sys, time

BIG = "git --git-dir=/work/big.git --work-tree=/work/typescript"
TOOLS = {
    "git-small": ("/work/python", "git status --short"),
    "git-large": ("/work/typescript", BIG + " status --short"),
    "rg-small": ("/work/cpp", "rg --no-ignore -c '^class GTEST_API_' googletest googlemock /usr/include"),
    "rg-large": ("/work/typescript", "rg --no-ignore -c createServer node_modules"),
    "gcc": ("/work/cpp", "gcc -O2 -o out/hello /work/hello.c"),
    "g++": ("/work/cpp", "g++ -c -o out/one.o -Igoogletest/include googletest/samples/sample1_unittest.cc"),
    "gcc-4": ("/work/cpp", "seq 8 | xargs -P4 -I% gcc -O2 -o out/hello% /work/hello.c"),
    "node": ("/work/typescript", "node node_modules/typescript/bin/tsc --version"),
}


def run(folder, command):
    begin = time.monotonic()
    output = subprocess.run(command, shell=True, cwd=folder, check=True, stdout=subprocess.PIPE, stdin=subprocess.DEVNULL).stdout
    return (time.monotonic() - begin) * 1000, sorted(output.splitlines())


if not os.path.exists("/work/hello.c"):
    with open("/work/hello.c", "w") as f:
        f.write('#include <stdio.h>\n#include <stdlib.h>\nint main(void) { puts("hello"); }\n')
if sys.argv[2] == "git-large" and not os.path.exists("/work/big.git"):
    # The large repository tracks node_modules too. It keeps only its index, since the objects would take long to write.
    run("/work/typescript", f"""{BIG} init -q && find . -name .git -prune -o -type f -print | {BIG} update-index --add --info-only --stdin &&
        {BIG} update-ref HEAD $({BIG} -c user.name=a -c user.email=a@localhost commit-tree -m all $({BIG} write-tree --missing-ok))""")

end = time.monotonic() + float(sys.argv[1])
first = None
while first is None or time.monotonic() < end:
    ms, output = run(*TOOLS[sys.argv[2]])
    assert first in (None, output), "the tool's output changed"
    first = output
    print(ms)
