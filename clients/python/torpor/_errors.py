"""The errors that a call can raise."""

from typing import NamedTuple

import httpx

from . import models


class TorporError(Exception):
    """The cluster has refused a call, or could not be reached.

    `code` is one of the API's. With `unconfirmed`, it is not known whether the call had its effect.
    A request can then be sent again with its `key`, and will not run twice.
    """

    def __init__(self, code: str, detail: str, key: str | None = None) -> None:
        super().__init__(code, detail, key)
        self.code = code
        self.detail = detail
        self.key = key
        self.needs_reboot = False
        """The actor's memory cannot be restored, so a retry is of no use."""
        self.in_part = False
        """The actor may have finished the request after it was rolled back."""
        self.put_back = False
        """The whole cluster has gone back in time. See `Client.accept_put_back`."""

    def __str__(self) -> str:
        return f"{self.detail} ({self.code})"


def unconfirmed(cause: object, key: str | None) -> TorporError:
    return TorporError("unconfirmed", f"it is not known whether the call had its effect: {cause}", key)


def after_beginning(error: TorporError) -> TorporError:
    """Keeps the refusal of a later part of some work from being taken to mean that the whole did nothing."""
    if not error.put_back and error.code != "not_found":
        if error.code != "unconfirmed":
            error.detail = f"the work has begun, but could not be followed: {error.detail}"
        error.code = "unconfirmed"
        error.key = None
    return error


class AgentError(Exception):
    """The guest agent has refused a call, with a `code` such as `not_found` or `permission_denied`."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.detail} ({self.code})"


class History(NamedTuple):
    """An actor's count of rollbacks, and the requests that those have undone."""

    uid: str
    rollbacks: int
    lost: list[models.SeqRange]
    in_part: list[models.SeqRange]


class RollbackError(TorporError):
    """An actor has gone back to a checkpoint. Each call of its session raises this, until `Session.accept`.

    `code` is that of the call which found out. With `state_lost`, that call did nothing. `status` is the actor's status now.
    """

    def __init__(self, cause: TorporError, status: models.Actor, accepted: History) -> None:
        super().__init__(cause.code, f"actor {status['id']} has been rolled back: {cause.detail}", cause.key)
        self.args = (cause, status, accepted)  # These let it be pickled.
        self.in_part = cause.in_part
        self.status = status
        self._accepted = accepted
        self._history = History(accepted.uid, status["rollbacks"], status["lost"], status["in_part"])

    def undid(self, answer: httpx.Response) -> bool:
        """Whether this rollback has undone any of the request that got an answer. Ask `undid_in_part` before you send it again."""
        seq = int(answer.headers["torpor-seq"])
        before, now = self._accepted, self._history
        restores = self.status.get("restores", [])
        if now.rollbacks < before.rollbacks:  # Only a restore from a backup lowers the count.
            restores = restores[-1:]
        else:  # A restore takes the count to just below its next_seq.
            restores = [r for r in restores if r["next_seq"] - 1 > before.rollbacks]
        if restores and int(answer.headers["torpor-rollbacks"]) > now.rollbacks:
            return True  # The cluster that answered had gone further than the restore could know.
        if any(r["last_seq"] < seq < r["next_seq"] for r in restores):
            return True
        if _among(seq, now.in_part):
            return not _among(seq, before.in_part) or _among(seq, now.lost) and not _among(seq, before.lost)
        # A rewind can undo the rest of a request that was accepted as undone in part.
        return _among(seq, now.lost) and (not _among(seq, before.lost) or _among(seq, before.in_part))

    def undid_in_part(self, answer: httpx.Response) -> bool:
        """Whether the guest still has the start of an undone request, and so may finish it. A repeat could do its work twice."""
        return self.undid(answer) and _among(int(answer.headers["torpor-seq"]), self._history.in_part)


def _among(seq: int, ranges: list[models.SeqRange]) -> bool:
    return any(r["first_seq"] <= seq <= r["last_seq"] for r in ranges)
