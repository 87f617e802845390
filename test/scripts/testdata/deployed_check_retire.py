"""`torpor store check` runs again and again, while empty store servers are added and retired. Nothing is ever missing.

With the argument "control", the list of servers stays as it is.
"""
import threading
from deployed import *

deploy(template=False)
failures, checks, over = [], [], False


def keep_checking():
    while not over:
        done = torpor("store", "check", *JOIN, "--copies", "1", check=False)
        (failures if done.returncode else checks).append(done.stdout + done.stderr)


threads = [threading.Thread(target=keep_checking, daemon=True) for _ in range(4)]
for t in threads:
    t.start()
for i in range(5, 9):
    if "control" in sys.argv:
        time.sleep(4)
        continue
    add_store(f"s{i}", f"m{i}", f"127.0.0.{i}")
    stores[-1].start()
    assert until(lambda: os.path.exists(stores[-1].folder + "/enrolled"), 60)
    torpor("store", "retire", f"s{i}", *JOIN)
over = True
for t in threads:
    t.join()
print(len(checks), "passed", *failures, sep="\n")
assert not failures
