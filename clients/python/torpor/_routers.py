"""The connections to a cluster's routers, and the watch for one that falls silent."""

import asyncio
import contextlib
import errno
import itertools
import socket
import ssl
import time
from collections.abc import Awaitable, Sequence
from typing import Any, TypeVar

import httpx

T = TypeVar("T")

# A late answer does not show silence, since a guest may take an hour. So a wait that lasts this long starts health checks.
FIRST_PROBE_AFTER = 0.5
PROBE_EVERY = 2.0
CONNECT_TIMEOUT = 10.0
KEEPALIVE_EVERY = 15
"""It is in seconds, and is Go's default."""

BROKEN = (httpx.TransportError, OSError)
"""The errors of a connection. Some releases of httpx let those of TLS through as they are."""

NEVER_CONNECTED = (httpx.ConnectError, httpx.ConnectTimeout, ssl.SSLCertVerificationError)


async def _keep_alive(event: str, info: dict[str, Any]) -> None:
    """Has the kernel find a connection that has died with no FIN or reset. Older releases of httpx take no options for their sockets."""
    if event == "connection.connect_tcp.complete":
        with contextlib.suppress(OSError):  # The connection may have ended already.
            opened = info["return_value"].get_extra_info("socket")
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name in ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"):  # The second is macOS's name for the first.
                if hasattr(socket, name):
                    opened.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), KEEPALIVE_EVERY)


def _is_unreachable(error: BaseException | None) -> bool:
    """Whether the network has said that it cannot reach an address. A connection that exists goes on waiting all the same."""
    if error is None:
        return False
    if isinstance(error, OSError) and error.errno in (errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EHOSTDOWN):
        return True
    attempts = getattr(error, "exceptions", None)  # A name with several addresses gives a group of errors.
    return all(map(_is_unreachable, attempts)) if attempts else _is_unreachable(error.__cause__ or error.__context__)


class Routers:
    """Keeps to one router until that fails, because requests stay in order best if they go through the same one."""

    def __init__(self, urls: Sequence[str], ca: str | None, patience: float) -> None:
        self.urls = urls
        self.turn = 0
        """It only grows. Modulo the number of routers, it is the index of the one in use."""
        self._patience = patience
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if ca:
            self._tls.load_verify_locations(ca)
        elif any(url.startswith("https:") for url in urls):
            self._tls.load_default_certs()
        self._pool: httpx.AsyncHTTPTransport | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    def url(self, turn: int) -> str:
        return self.urls[turn % len(self.urls)]

    def leave(self, turn: int) -> None:
        """Moves on to the next router, unless another call has done so already."""
        self.turn = max(self.turn, turn + 1)

    async def open(self, request: httpx.Request) -> httpx.Response:
        """Sends a request once. Unlike httpx's client, its transport keeps no guest's cookies and follows no guest's redirect."""
        loop = asyncio.get_running_loop()
        if self._pool is None or self._loop is not loop:  # A connection belongs to one loop, which a forked process does not have.
            limits = httpx.Limits(max_connections=None, max_keepalive_connections=64, keepalive_expiry=240)
            self._pool = httpx.AsyncHTTPTransport(verify=self._tls, limits=limits)
            self._loop = loop
        caller = asyncio.current_task()
        assert caller is not None
        count_cancellations = caller.cancelling
        earlier = count_cancellations()

        def raise_if_cancelled() -> None:
            """While it connects, anyio 3 swallows a cancellation, or turns it into a failure to connect."""
            if count_cancellations() > earlier:
                raise asyncio.CancelledError

        async def trace(event: str, info: dict[str, Any]) -> None:
            await _keep_alive(event, info)
            if event == "http11.send_request_headers.started":
                raise_if_cancelled()

        request.extensions = {"timeout": {"connect": CONNECT_TIMEOUT}, "trace": trace}
        # anyio 3 leaves a task that has connected marked as being cancelled, which breaks asyncio.timeout. So this gets its own task.
        try:
            response = await asyncio.create_task(self._pool.handle_async_request(request))
        except Exception:
            raise_if_cancelled()
            raise
        response.request = request
        return response

    async def close(self) -> None:
        pool, self._pool = self._pool, None
        if pool is not None and self._loop is asyncio.get_running_loop():
            await pool.aclose()

    async def watch(self, turn: int, work: Awaitable[T]) -> T:
        """Awaits some work with a router. It raises TimeoutError if that router is frozen, or its link is cut."""
        watchers: list[asyncio.Task[None]] = []

        async def give_up_on_silence() -> None:
            await self._await_silence(turn)
            self.leave(turn)
            scope.reschedule(0)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(FIRST_PROBE_AFTER, lambda: watchers.append(loop.create_task(give_up_on_silence())))
        try:
            async with asyncio.timeout(None) as scope:
                return await work
        except TimeoutError:
            raise TimeoutError(f"{self.url(turn)} has stopped answering") from None
        finally:
            timer.cancel()
            for watcher in watchers:
                watcher.cancel()

    async def _await_silence(self, turn: int) -> None:
        """Returns once a router is silent while another is not, or has been silent for all of the client's patience."""
        others = itertools.cycle(range(turn + 1, turn + len(self.urls)))
        heard = time.monotonic()
        while True:
            if not await self._is_silent(turn):
                heard = time.monotonic()
            elif time.monotonic() - heard > self._patience or len(self.urls) > 1 and not await self._is_silent(next(others)):
                return
            await asyncio.sleep(PROBE_EVERY)

    async def _is_silent(self, turn: int) -> bool:
        try:
            async with asyncio.timeout(PROBE_EVERY):
                response = await self.open(httpx.Request("GET", self.url(turn) + "/healthz"))
                await response.aread()
        except TimeoutError:
            return True
        except BROKEN as error:
            return _is_unreachable(error)  # A router that refuses connections may be stopping, and still answer the requests that it has.
        return False
