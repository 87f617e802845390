"""A guest names all its timers in each response, while the store is away for a few seconds."""
from concurrent.futures import ThreadPoolExecutor

from deployed import *

deploy()
create("a")
for server in stores[:2]:
    server.stop(signal.SIGKILL)
with ThreadPoolExecutor(12) as pool:
    answers = []
    for _ in range(12):
        answers.append(pool.submit(call, "GET", "a/http/timers/20", Torpor_Wait="1m"))
        time.sleep(0.5)
    for server in stores[:2]:
        server.start()
refusals = [answer.result()[1].get("Torpor-Timer-Error") for answer in answers]
assert not any(refusals), f"timers were refused: {refusals}"
