"""Calls of the guest agent, which is the server in an actor that runs commands and handles files."""

import asyncio
import contextlib
from collections.abc import Mapping
from dataclasses import dataclass

import httpx

from ._bound import Bound
from ._errors import AgentError, TorporError, after_beginning, unconfirmed
from ._routers import BROKEN
from ._transport import Answer, encode

PORT = "49983"
JSON = {"content-type": "application/json"}
BYTES = {"content-type": "application/octet-stream"}

# A slow call that always fails also looks like a lost answer, so the repeats are counted.
MOST_REPEATS = 10
CLEANUP_TIME = 5.0

_cleanups: set[asyncio.Task[None]] = set()
"""A loop holds its tasks only weakly."""

CODE_OF_STATUS = {
    400: "invalid_argument",
    401: "unauthenticated",
    403: "permission_denied",
    404: "not_found",
    409: "already_exists",
    507: "resource_exhausted",
}


def _refusal(response: httpx.Response) -> AgentError:
    try:
        body = response.json()
        code = body["code"] if isinstance(body["code"], str) else CODE_OF_STATUS.get(response.status_code, "internal")
        return AgentError(code, body["message"])
    except (ValueError, TypeError, KeyError):  # The status is not enough: an older agent answers 404 to a call that it does not have.
        return AgentError("internal", f"the guest agent answered {response.status_code}, and may be too old for this call")


@dataclass(frozen=True)
class Guest:
    bound: Bound
    user: str | None

    async def send(self, method: str, path: str, headers: Mapping[str, str], body: bytes = b"", *, stream: bool = False) -> Answer | None:
        """Delivers a call once. It returns None if the agent has had the call, and its answer is lost."""
        headers = {**headers, "torpor-port": PORT, **({"agent-user": self.user} if self.user else {})}
        try:
            answer = await self.bound.send(method, "http/" + path, headers, body, stream=stream, to_agent=True)
        except TorporError as error:
            if error.code == "already_ran":
                return None
            if error.code == "port_closed":
                error.detail = "the actor has no guest agent: use the template base, or one made with --agent"
            raise
        if not answer.response.is_success:
            raise _refusal(answer.response)
        return answer

    async def repeat(self, method: str, path: str, headers: Mapping[str, str], body: bytes = b"") -> httpx.Response:
        """Makes a call that is harmless to repeat, until it has the answer."""
        for repeats in range(MOST_REPEATS):
            try:
                if answer := await self.send(method, path, headers, body):
                    return answer.response
            except TorporError as error:
                raise after_beginning(error) if repeats else error
        raise unconfirmed(f"its answer was lost {MOST_REPEATS} times", None)

    async def clean_up(self, path: str, message: object) -> None:
        """Makes a call whose failure nobody could mend. If that is slow, or its caller is cancelled, it goes on in the background."""

        async def call() -> None:
            with contextlib.suppress(TorporError, AgentError):
                await self.send("POST", path, JSON, encode(message))

        task = asyncio.create_task(call())
        _cleanups.add(task)
        task.add_done_callback(_cleanups.discard)
        await asyncio.wait([task], timeout=CLEANUP_TIME)


class Body:
    """The body of an answer, which a move or a fault may cut at any point."""

    def __init__(self, guest: Guest, answer: Answer) -> None:
        self.is_whole = False
        self._routers = guest.bound.transport.routers
        self._answer = answer
        self._chunks = answer.response.aiter_raw()

    async def read(self) -> bytes:
        """Returns the next bytes, or none once the body has ended or been cut."""
        try:
            chunk = await self._routers.watch(self._answer.turn, anext(self._chunks))
        except (StopAsyncIteration, *BROKEN) as end:
            # Only a body that was read to its end has closed its response.
            self.is_whole = isinstance(end, StopAsyncIteration) and self._answer.response.is_closed
            return b""
        return chunk or await self.read()

    async def close(self) -> None:
        await self._answer.response.aclose()


class Backoff:
    """Spaces out the tries of a transfer that makes no progress."""

    def __init__(self, guest: Guest) -> None:
        self._limit = guest.bound.transport.retry_for
        self._waited = 0.0

    async def pause(self, cause: str, *, forever: bool = False) -> None:
        if self._waited > self._limit and not forever:
            raise unconfirmed(cause, None)
        pause = min(0.01 + self._waited / 2, 0.25)
        self._waited += pause
        await asyncio.sleep(pause)
