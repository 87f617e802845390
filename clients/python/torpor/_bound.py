"""Calls that keep to one actor, and to one count of its rollbacks."""

from collections.abc import Mapping
from dataclasses import dataclass

from . import models
from ._errors import History, RollbackError, TorporError
from ._transport import Answer, Transport, segment

MAY_BE_ROLLBACK = ("state_lost", "interrupted", "rolled_back", "unconfirmed")


def actor_path(id: str) -> str:
    return "/v1/actors/" + segment(id)


async def read_status(transport: Transport, id: str, uid: str | None = None) -> tuple[models.Actor, History]:
    response, _ = await transport.send("GET", actor_path(id), {"torpor-uid": uid} if uid else {}, b"")
    status: models.Actor = response.json()
    return status, History(response.headers["torpor-uid"], status["rollbacks"], status["lost"], status["in_part"])


@dataclass(frozen=True)
class Bound:
    """Work of several calls holds on to one of these, so it never goes on across a rollback, even one that its session accepts."""

    transport: Transport
    id: str
    history: History

    async def send(
        self, method: str, verb: str, headers: Mapping[str, str], body: bytes = b"", *, stream: bool = False, to_agent: bool = False
    ) -> Answer:
        expected = {"torpor-uid": self.history.uid, "torpor-expect-rollbacks": str(self.history.rollbacks)}
        target = f"{actor_path(self.id)}/{verb}"
        try:
            return await self.transport.send(method, target, {**headers, **expected}, body, stream=stream, to_agent=to_agent)
        except TorporError as error:
            if error.code not in MAY_BE_ROLLBACK or error.put_back:
                raise
            try:
                status, now = await read_status(self.transport, self.id, self.history.uid)
            except TorporError:
                raise error  # If it was a rollback, the next call finds that out.
            if now.rollbacks == self.history.rollbacks:
                raise
            raise RollbackError(error, status, self.history) from None
