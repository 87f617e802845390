"""The client of a cluster."""

import asyncio
import os
import re
from collections import OrderedDict
from collections.abc import Mapping, Sequence

from . import models
from ._api import AsyncAPI
from ._bound import actor_path
from ._errors import History
from ._session import AsyncSession
from ._transport import Transport, encode


def _urls_of_environment() -> list[str]:
    """A list of routers that lacks TORPOR_URL is left over from another cluster, which must not get this one's token."""
    first = (os.environ.get("TORPOR_URL") or "http://127.0.0.1:7420").rstrip("/")
    routers = [url.strip().rstrip("/") for url in os.environ.get("TORPOR_ROUTERS", "").split(",")]
    return [first] + [url for url in routers if url and url != first] if first in routers else [first]


class AsyncClient:
    """A client of a cluster. It repeats each call, on any router, where that is safe."""

    def __init__(
        self, url: str | Sequence[str] | None = None, token: str | None = None, *, ca: str | None = None, retry_for: float = 60
    ) -> None:
        """`url` names one router or several, and `ca` a private authority's PEM file. A call is tried for `retry_for` seconds.

        The defaults come from TORPOR_URL, TORPOR_ROUTERS, TORPOR_TOKEN and TORPOR_CA.
        """
        urls = _urls_of_environment() if url is None else [url] if isinstance(url, str) else list(url)
        if not urls or not all(re.fullmatch(r"https?://[^/?#\s]+(/[^?#\s]*)?", u) for u in urls):
            raise ValueError(f"the routers are {urls}: write each as http://HOST:7420 or https://HOST:7420")
        token = (os.environ.get("TORPOR_TOKEN", "") if token is None else token).strip()
        if not re.fullmatch(r"[!-~]+", token):
            raise ValueError("the token is missing or malformed: pass one, or set TORPOR_TOKEN")
        if not retry_for >= 0:
            raise ValueError(f"retry_for is {retry_for}, and must be a number of seconds")
        self._transport = Transport([u.rstrip("/") for u in urls], token, ca or os.environ.get("TORPOR_CA"), retry_for)
        self._accepted: OrderedDict[str, History] = OrderedDict()

    @property
    def api(self) -> AsyncAPI:
        """Each call of the HTTP API that takes and gives JSON. These are retried safely too, but do not watch for rollbacks."""
        return AsyncAPI(self._transport)

    async def create(
        self, id: str, template: str = "base", *, ttl: str | None = None, labels: Mapping[str, str] | None = None
    ) -> AsyncSession:
        """Makes an actor, unless it exists as asked. With a `ttl`, such as "24h", it is deleted so long after it was made."""
        body: models.CreateActorBody = {"template": template}
        if ttl is not None:
            body["ttl"] = ttl
        if labels is not None:
            body["labels"] = dict(labels)
        response, _ = await self._transport.send("PUT", actor_path(id), {}, encode(body))
        return AsyncSession(self._transport, self._accepted, id, response.headers.get("torpor-uid"))

    def session(self, id: str) -> AsyncSession:
        """Returns a session with the actor that has this id at the session's first call."""
        return AsyncSession(self._transport, self._accepted, id)

    async def accept_put_back(self) -> None:
        """Lets the client go on after an error with `put_back`. Its sessions know nothing true any more, so make new ones."""
        if self._transport.put_back:
            self._transport.put_back = None
            self._accepted.clear()

    async def close(self) -> None:
        """Detaches the commands that are still being followed, and closes the connections."""
        loop = asyncio.get_running_loop()  # A forked process has another, and must leave its parent's streams alone.
        await asyncio.gather(*[release() for release, its_loop in self._transport.releases.items() if its_loop is loop])
        await self._transport.routers.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
