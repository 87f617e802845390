"""A guest that lives on breaks some of its answers off. Its other work must still be saved every 2 s."""
import threading

from deployed import *


def break_answers():
    while True:
        threading.Thread(target=call, args=("GET", "a/http/break/2000"), daemon=True).start()
        time.sleep(0.7)


deploy("--checkpoint-every", "2s")
create("a")
threading.Thread(target=break_answers, daemon=True).start()
for _ in range(5):
    status, headers, _ = call("GET", "a/http/fill/0", Torpor_Wait="1m")
    assert status == 200
    is_saved = lambda: json.loads(call("GET", "a")[2])["checkpoint"] >= int(headers["Torpor-Epoch"])
    assert until(is_saved, 5), "an answered request was in no checkpoint after 5 s"
