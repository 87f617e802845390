"""A crash undoes the end of a command that has outlasted a checkpoint."""
from deployed import *

deploy()
create("a")
torpor("actor", "exec", "a", "--", "sh", "-c", "echo old >/tmp/f; sleep 15; echo new >/tmp/f")
nodes[0].stop(signal.SIGKILL)
nodes[0].start()
ready()
after = torpor("actor", "exec", "a", "--", "cat", "/tmp/f")
assert after.stdout == "new\n" or "rolled back" in after.stderr, "the file is old, and nothing says so"
