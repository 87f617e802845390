"""A command: emit.py NAME LINES PAD. It says which commands ran before it, and prints a chain of lines that no rollback can repeat.

With 0 lines it copies its input instead. It exits with 7.
"""
import os, sys, time

name, lines, pad = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with open("/tmp/ran", "a") as f:
    f.write(name + "\n")
print("<<<", *open("/tmp/ran").read().split(), flush=True)
last = "0"
for i in range(lines):
    link = os.urandom(4).hex()
    print(i, last, link, "é" * pad, flush=True)
    last = link
    time.sleep(0.02)
while not lines and (line := sys.stdin.readline()):
    print(line, end="", flush=True)
print(">>>", flush=True)
sys.exit(7)
