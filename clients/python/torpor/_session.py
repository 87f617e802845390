"""A session with one actor."""

import asyncio
import contextlib
import re
from collections import OrderedDict
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import BinaryIO

import httpx

from . import _files, _process, models
from ._api import AsyncAPI
from ._bound import Bound, actor_path, read_status
from ._errors import History, RollbackError, TorporError, unconfirmed
from ._files import Entry
from ._guest import Guest
from ._process import AsyncProcess, Result
from ._transport import KEY, Transport, as_bytes, encode, new_name, with_query

REMEMBERED_ACTORS = 100_000

DOT_SEGMENT = re.compile(r"(^|/)(\.|%2e){1,2}(/|$)", re.IGNORECASE)


class AsyncSession:
    """A series of calls to one actor that cannot overlook a crash.

    After a rollback, each call that builds on the actor's work raises RollbackError, and does nothing, until `accept`.
    Once the actor is deleted, calls raise `not_found`, even if another actor has its id.
    """

    def __init__(self, transport: Transport, accepted: OrderedDict[str, History], id: str, uid: str | None = None) -> None:
        actor_path(id)
        self._transport = transport
        self._accepted = accepted
        """It is the client's, by uid, so that a new session does not skip a rollback that no earlier one has accepted."""
        self._id = id
        self._uid = uid
        self._bound: Bound | None = None

    @property
    def id(self) -> str:
        return self._id

    async def call(
        self,
        method: str,
        path: str,
        *,
        content: bytes | str | None = None,
        json: object = None,
        headers: Mapping[str, str] | None = None,
        port: int | None = None,
        durable: bool = False,
        key: str | None = None,
        timeout: float | None = None,
    ) -> httpx.Response:
        """Sends a request to the guest, at most once, and returns its whole answer, whatever the status.

        With `durable`, no crash can undo a request that was answered. A request with an earlier one's `key` does not run again.
        After `timeout` seconds the call is given up as `unconfirmed`.
        """
        if DOT_SEGMENT.search(path.partition("?")[0]) or "#" in path:
            raise ValueError(f"the path {path!r} has a part that a URL would drop: ., .. or #")
        if content is not None and json is not None:
            raise ValueError("give content or json, and not both")
        sent = {"content-type": "application/json"} if json is not None else {}
        sent |= {name.lower(): value for name, value in (headers or {}).items()}
        sent[KEY] = key or sent.get(KEY) or new_name()
        if port is not None:
            sent["torpor-port"] = str(port)
        if durable:
            sent["torpor-durable"] = "true"
        body = encode(json) if content is None else as_bytes("content", content)
        try:
            async with asyncio.timeout(timeout):
                bound = await self._begin()
                return (await bound.send(method.upper(), "http/" + path.removeprefix("/"), sent, body)).response
        except TimeoutError:
            raise unconfirmed(f"it had no answer within {timeout} s", sent[KEY]) from None

    async def accept(self, rollback: RollbackError) -> None:
        """Lets the session go on from where the actor was rolled back to. A later rollback is a new error."""
        if rollback._history.uid != (await self._begin()).history.uid:
            raise ValueError(f"that is the rollback of another actor than {self._id}")
        self._expect(rollback._history)

    async def status(self) -> models.Actor:
        """Describes the actor, without waking it."""
        status, _ = await read_status(self._transport, self._id, (await self._begin()).history.uid)
        return status

    async def pause(self) -> None:
        """Puts the actor to sleep. No crash can then undo what the session has done."""
        await (await self._begin()).send("POST", "pause", {})

    async def fork(self, *ids: str) -> list["AsyncSession"]:
        """Makes up to 100 new actors with this one's memory, processes and files. All are made, or none is."""
        response, _ = await (await self._begin()).send("POST", "fork", {}, encode({"ids": ids}))
        uids = response.json().get("uids", {})
        return [AsyncSession(self._transport, self._accepted, id, uids.get(id)) for id in ids]

    async def snapshot(self, name: str) -> None:
        """Makes a template of the actor as it is now, to rewind to or to make actors from."""
        await (await self._begin()).send("POST", "snapshot", {}, encode({"name": name}))

    async def rewind(self, snapshot: str) -> None:
        """Takes the actor back to one of its snapshots. The session accepts that rollback, and no other."""
        await self._roll_back("rewind", {"snapshot": snapshot})

    async def reboot(self) -> models.RebootActorAnswer:
        """Ends the actor's processes, and starts its command afresh on the same files. The session accepts that rollback."""
        answer: models.RebootActorAnswer = (await self._roll_back("reboot", None)).json()
        return answer

    async def rebase(self, template: str, *keep: str) -> models.RebootActorAnswer:
        """Reboots the actor onto another template's files and command, and keeps the paths that are named."""
        answer: models.RebootActorAnswer = (await self._roll_back("reboot", {"template": template, "keep": keep})).json()
        return answer

    async def delete(self) -> None:
        uid = (await self._begin()).history.uid
        await self._transport.send("DELETE", with_query(actor_path(self._id), {"uid": uid}), {}, b"")
        self._accepted.pop(uid, None)

    async def timers(self) -> list[models.Timer]:
        """Lists the actor's timers, the earliest first. A guest sets one with the response header Torpor-Timer."""
        return (await AsyncAPI(self._transport).list_timers(self._id, headers=await self._only_this_actor()))["timers"]

    async def cancel_timer(self, name: str) -> None:
        await AsyncAPI(self._transport).cancel_timer(self._id, name, headers=await self._only_this_actor())

    async def run(
        self,
        command: str | Sequence[str],
        *,
        stdin: bytes | str | None = None,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Runs a command once, and waits for its end. A string is run by `sh -c`. It is killed after `timeout` seconds."""
        stdin = None if stdin is None else as_bytes("stdin", stdin)
        process = await _process.start(await self._guest(user), command, cwd, env, timeout, stdin=stdin is not None)
        return await _process.finish(process, stdin)

    async def start(
        self,
        command: str | Sequence[str],
        *,
        stdin: bool = False,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout: float | None = None,
        keep_awake: bool = True,
    ) -> AsyncProcess:
        """Starts a command. Then read its output, or detach it. A server wants `keep_awake=False`, to sleep until a request comes."""
        return await _process.start(await self._guest(user), command, cwd, env, timeout, stdin=stdin, job=keep_awake)

    async def attach(self, pid: int, *, follow: bool = True) -> AsyncProcess:
        """Returns a detached command, with the output that is kept of it. Without `follow`, its output ends with what there is now."""
        return await _process.follow(await self._guest(None), "agent.Output/Read", {"process": {"pid": pid}, "follow": follow}, {})

    async def write_file(self, path: str, content: bytes | str | BinaryIO, *, user: str | None = None) -> None:
        """Makes or replaces a file of any size, once all of it has arrived. It makes the folders that are missing."""
        await _files.upload(await self._guest(user), path, content)

    async def read_file(self, path: str, *, user: str | None = None) -> bytes:
        return b"".join([piece async for piece in self.stream_file(path, user=user)])

    async def stream_file(self, path: str, *, user: str | None = None) -> AsyncIterator[bytes]:
        """Yields a file in pieces, all of one version."""
        async with contextlib.aclosing(_files.download(await self._guest(user), path)) as pieces:
            async for piece in pieces:
                yield piece

    async def list_files(self, path: str, *, user: str | None = None) -> list[Entry]:
        return await _files.list_folder(await self._guest(user), path)

    async def remove(self, path: str, *, user: str | None = None) -> None:
        """Deletes a file, or a folder with all that it holds, if it exists."""
        await _files.remove(await self._guest(user), path)

    async def save(self) -> None:
        """Returns once no crash can undo the commands and writes so far. Unlike `pause`, it leaves the actor running."""
        await (await self._guest(None)).repeat("GET", "health", {"torpor-durable": "true"})

    async def _begin(self) -> Bound:
        """The first call reads the count of rollbacks, so that a crash during that very call is noticed too."""
        if self._bound is None:
            _, history = await read_status(self._transport, self._id, self._uid)
            return self._bound or self._expect(self._accepted.get(history.uid, history))
        return self._bound

    def _expect(self, history: History) -> Bound:
        self._bound = Bound(self._transport, self._id, history)
        self._accepted[history.uid] = history
        self._accepted.move_to_end(history.uid)
        if len(self._accepted) > REMEMBERED_ACTORS:
            self._accepted.popitem(last=False)
        return self._bound

    async def _guest(self, user: str | None) -> Guest:
        return Guest(await self._begin(), user)

    async def _only_this_actor(self) -> dict[str, str]:
        return {"torpor-uid": (await self._begin()).history.uid}

    async def _roll_back(self, verb: str, body: object) -> httpx.Response:
        """If the count has risen by more than this call's one, there was a crash too, and the next call tells of it."""
        before = (await self._begin()).history
        response, _ = await self._transport.send("POST", f"{actor_path(self._id)}/{verb}", {"torpor-uid": before.uid}, encode(body))
        with contextlib.suppress(TorporError):  # The call has had its effect, so it must not fail now.
            _, now = await read_status(self._transport, self._id, before.uid)
            if now.rollbacks == int(response.headers["torpor-rollbacks"]) == before.rollbacks + 1:
                self._expect(now)
        return response
