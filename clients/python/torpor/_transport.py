"""Safe retries.

A call is "in doubt" once some attempt may have had its effect: its connection broke, or a router answered `unconfirmed`.
From then on it is repeated only if that is harmless. If it is given up, its error is `unconfirmed`, whatever the last attempt said,
so that the caller never takes it for a call that did nothing.

Three things make a repeat harmless. A request's key keeps it from running twice. Its revision keeps it from an actor that has been
created since. And the attempt after a doubtful one ends its series, so that the doubtful one cannot arrive late and undo a later call.
The repeat of a deletion also names a revision from before its first attempt, and so spares what has been created since.
"""

import asyncio
import json
import random
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

import httpx

from ._errors import TorporError, unconfirmed
from ._routers import BROKEN, NEVER_CONNECTED, Routers

KEY = "idempotency-key"

# The pause between two attempts begins at the first, and doubles up to the longest.
FIRST_PAUSE = 0.05
LONGEST_PAUSE = 2.0

# A router hangs up on a larger body, which would look like a broken connection.
MOST_FOR_GUEST = 64 << 20
MOST_JSON = 1 << 20

TO_GUEST = re.compile(r"/v1/actors/[^/]+/http/.*")
HAS_KEY = re.compile(r"/v1/actors/[^/]+/(fork|snapshot|reboot|rewind|http/.*)")
REPEATABLE = re.compile(r"/v1/build-cache|/v1/actors(/[^/]+(/(pause|resume|prefetch|fork|snapshot|reboot|rewind|http/.*))?)?")
HARMLESS_IF_LATE = re.compile(r"/v1/build-cache|/v1/actors/[^/]+/prefetch")
DELETES_BY_NAME = re.compile(r"/v1/(actors/|templates/|secrets/|tenants/|webhook)")

SAYS_NOTHING_OF_EARLIER_ATTEMPTS = ("unauthenticated", "forbidden", "not_found", "state_lost", "over_quota", "port_closed")


class Answer(NamedTuple):
    response: httpx.Response
    turn: int
    """It names the router that the rest of a stream comes from."""


def new_name() -> str:
    return secrets.token_hex(16)


def segment(name: str) -> str:
    """Quotes one part of a path. A URL would drop the parts that are refused here, and so mean another call."""
    if name in ("", ".", ".."):
        raise ValueError(f"{name!r} is not a name")
    return quote(name, safe="")


def with_query(path: str, query: Mapping[str, object]) -> str:
    given = [(k, json.dumps(v) if isinstance(v, bool) else v) for k, v in query.items() if v is not None]
    return f"{path}?{urlencode(given, doseq=True)}" if given else path


def as_bytes(name: str, data: bytes | str) -> bytes:
    if not isinstance(data, (bytes, bytearray, str)):
        raise TypeError(f"{name} must be bytes or str, and is {type(data).__name__}")
    return data.encode() if isinstance(data, str) else bytes(data)


def encode(body: object) -> bytes:
    """Returns JSON, or nothing for None. It refuses text that is not Unicode, which a server would change into other text."""
    return b"" if body is None else json.dumps(body, ensure_ascii=False, allow_nan=False).encode()


def _error_code(response: httpx.Response) -> str:
    """Returns the code of a refusal, or "" for any other answer."""
    code: str = response.headers.get("torpor-error", "")
    if not code and response.status_code >= 500 and "torpor-epoch" not in response.headers:
        return "unconfirmed"  # It is from a load balancer that has lost its router, which may have had the call.
    return code


def _refusal(response: httpx.Response, key: str | None) -> TorporError:
    try:
        body = dict(response.json())
    except (ValueError, TypeError):
        body = {}
    detail = body.get("detail") or f"{response.url.netloc.decode()} answered {response.status_code}: {response.text[:200].strip()}"
    error = TorporError(_error_code(response) or "not_torpor", detail, key)
    error.needs_reboot = body.get("needs_reboot", False)
    error.in_part = body.get("in_part", False)
    error.put_back = body.get("put_back", False)
    return error


class Transport:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None, retry_for: float) -> None:
        self.routers = Routers(urls, ca, retry_for)
        self.retry_for = retry_for
        self.put_back: TorporError | None = None
        """It is raised by each call, until the user has accepted it."""
        self.releases: dict[Callable[[], Awaitable[None]], asyncio.AbstractEventLoop] = {}
        """It has a function for each open stream, with that stream's loop. One that is left open would hold its command up."""
        self._token = token
        self._revision = "0"
        self._series = "0"
        self._has_connected = False

    async def call(self, method: str, target: str, body: object, headers: Mapping[str, str] | None) -> Any:
        """Makes a call whose body and answer are JSON, or nothing."""
        response = (await self.send(method, target, headers or {}, encode(body))).response
        return response.json() if response.content else None

    async def send(
        self, method: str, target: str, headers: Mapping[str, str], body: bytes, *, stream: bool = False, to_agent: bool = False
    ) -> Answer:
        """Tries a call until it has an answer, and raises a refusal. With `stream`, the caller reads and closes the answer's body."""
        path = target.partition("?")[0]
        to_guest = bool(TO_GUEST.fullmatch(path))
        if len(body) > (most := MOST_FOR_GUEST if to_guest else MOST_JSON):
            raise TorporError("too_large", f"the body has {len(body)} bytes, and the most is {most}")
        repeatable = method in ("GET", "DELETE") or bool(REPEATABLE.fullmatch(path))
        changes_state = to_guest or method != "GET"
        has_series = repeatable and changes_state and not to_guest and not HARMLESS_IF_LATE.fullmatch(path)
        # The answer to a repeat tells whether an interrupted call was undone, and the guest agent's calls can go on from there.
        doubtful = ("unconfirmed", "interrupted") if to_agent else ("unconfirmed",)

        sent = httpx.Headers({"accept-encoding": "identity"})
        sent.update(headers)
        sent["authorization"] = f"Bearer {self._token}"
        if HAS_KEY.fullmatch(path):
            sent.setdefault(KEY, new_name())
        if has_series:
            sent["torpor-series"] = self._series
        key = sent.get(KEY)
        for_repeats = {"torpor-end-series": "true"}
        if method == "DELETE" and not to_guest and DELETES_BY_NAME.match(path) and "?uid=" not in target:
            for_repeats["torpor-first-revision"] = (await self.call("GET", "/v1/revision", None, None))["revision"]

        in_doubt = False
        since = time.monotonic()
        failures = 0
        while True:
            if self.put_back:
                raise unconfirmed(self.put_back, key) if in_doubt else self.put_back.with_traceback(None)
            sent["torpor-revision"] = self._revision
            turn = self.routers.turn
            pause = min(FIRST_PAUSE * 2 ** min(failures, 10), LONGEST_PAUSE) * random.uniform(0.5, 1)
            try:
                request = httpx.Request(method, self.routers.url(turn) + target, headers=sent, content=body)
                response = await self.routers.watch(turn, self._attempt(request, stream))
            except (httpx.LocalProtocolError, httpx.InvalidURL) as bad:
                raise ValueError(f"the request is not valid HTTP: {bad}") from None
            except NEVER_CONNECTED as failure:
                error = TorporError("not_delivered", f"cannot connect to {self.routers.url(turn)}: {failure}", key)
            except BROKEN as failure:
                self._has_connected = True
                error = TorporError("unconfirmed", f"the connection to {self.routers.url(turn)} broke: {failure!r}", key)
            else:
                self._has_connected = True
                self._revision = response.headers.get("torpor-revision", self._revision)
                if not _error_code(response) and (to_guest or response.is_success):
                    return Answer(response, turn)
                error = _refusal(response, key)
                if error.put_back:
                    self.put_back = error
                    continue
                series = response.headers.get("torpor-series")
                if has_series and series and series != sent["torpor-series"]:
                    self._series = sent["torpor-series"] = series
                    sent.pop("torpor-end-series", None)
                    continue
                retry_after = response.headers.get("retry-after", "")
                if error.code == "not_delivered" and retry_after == "0" and self._revision != sent["torpor-revision"]:
                    continue  # The actor is newer than the revision, and that was no failure.
                if retry_after.isdecimal():
                    pause = int(retry_after)

            if in_doubt and error.code == "not_found" and method == "DELETE" and not to_guest:
                return Answer(httpx.Response(204), turn)  # An earlier attempt has deleted it.
            if in_doubt and changes_state and error.code in SAYS_NOTHING_OF_EARLIER_ATTEMPTS:
                raise unconfirmed(error, key) from error
            if error.code in doubtful:
                since = since if in_doubt else time.monotonic()
                in_doubt = True
                if has_series:
                    sent.update(for_repeats)
            elif error.code not in ("not_delivered", "overloaded"):
                raise error

            failures += 1
            self.routers.leave(turn)
            if failures < len(self.routers.urls):
                is_too_late = False  # Some router has not been tried yet.
            else:  # If no router has ever taken a connection, the address is most likely a mistake.
                is_too_late = time.monotonic() - since >= self.retry_for or not self._has_connected
            if is_too_late or error.needs_reboot or in_doubt and not repeatable:
                raise unconfirmed(error.detail, key) if in_doubt else error
            await asyncio.sleep(pause)

    async def _attempt(self, request: httpx.Request, stream: bool) -> httpx.Response:
        response = await self.routers.open(request)
        if not stream or _error_code(response) or not response.is_success:
            try:
                await response.aread()
            finally:
                await response.aclose()
        return response
