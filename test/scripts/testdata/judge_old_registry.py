"""The rule old-registry-serves-no-old-state excuses missing work only if a rewind has undone it, and has been counted."""
import sys

sys.path.insert(0, "test/promises/check")
import judge  # noqa: E402
from history import History  # noqa: E402


def request(at, link, parent, rollbacks):
    """Returns the events of a durable request. Its time is also its number."""
    headers = {"torpor-seq": str(at), "torpor-epoch": str(at), "torpor-checkpoint": str(at), "torpor-rollbacks": str(rollbacks)}
    return [
        {"e": "link", "h": link, "p": parent, "t": at, "kind": "request", "attempt": at},
        call(at, "request", headers=headers, durable=True, lines=[[0, link, at]]),
    ]


def call(at, op, **more):
    return {"e": "call", "n": at, "op": op, "subject": "a/1", "sent": at, "ended": at + 1, "status": 200, "headers": {}, **more}


def is_broken(rewind_at=30, resumes_from="in-snapshot", rollbacks=1):
    """A snapshot is made at 15, between durable requests. A node on an old registry answers another at 50."""
    events = [{"e": "run", "at": 0, "every": 10}, {"e": "thaw", "began": 45, "ended": 55}]
    events += request(5, "first", "", 0) + request(10, "in-snapshot", "first", 0) + request(20, "after-snapshot", "in-snapshot", 0)
    events += request(25, "before-rewind", "after-snapshot", 0) + request(50, "last", resumes_from, rollbacks)
    if rewind_at:
        events.append(call(rewind_at, "rewind", since=15))
    return any(judge.old_registry_serves_no_old_state(History(events)))


assert not is_broken(), "a rewind was taken for lost work"
assert is_broken(rewind_at=None), "work was lost with no rewind"
assert is_broken(rewind_at=60), "work was lost before the rewind"
assert is_broken(rollbacks=0), "the rewind was not counted"
assert is_broken(resumes_from="first"), "work was lost that the snapshot has"
assert is_broken(resumes_from="after-snapshot"), "a state from between the snapshot and the rewind was served"
