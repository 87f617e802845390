"""Commands in an actor."""

import asyncio
import base64
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from ._errors import AgentError, RollbackError, TorporError, after_beginning, unconfirmed
from ._guest import BYTES, JSON, Backoff, Guest
from ._stream import Stream
from ._transport import as_bytes, encode, new_name

INPUT_PART = 4 << 20
SIGKILL = 9
START = "process.Process/Start"


class Output(NamedTuple):
    """A piece of what a command has printed."""

    channel: Literal["stdout", "stderr"]
    data: bytes


@dataclass(frozen=True)
class Result:
    """How a command ended, and what it printed."""

    exit_code: int | None
    """A signal gives 128 plus its number. It is None if the command has timed out, or still runs."""
    stdout: bytes
    stderr: bytes
    timed_out: bool

    @property
    def text(self) -> str:
        """The standard output as UTF-8."""
        return self.stdout.decode(errors="replace")


class AsyncProcess:
    """A command that runs. It holds its actor awake until its output has been read to the end, or it is detached."""

    def __init__(self, guest: Guest, stream: Stream, pid: int, dropped: int) -> None:
        self._guest = guest
        self._stream = stream
        self._pid = pid
        self._dropped = dropped
        self._exit_code: int | None = None
        self._timed_out = False
        self._unread: deque[Output] = deque()
        """It has what has been read, and neither yielded nor returned."""
        self._reading = asyncio.Lock()
        self._readers = 0
        """It counts the loops over `output` that have begun and not ended. A `wait` takes no output away from those."""

    @property
    def pid(self) -> int:
        return self._pid

    @property
    def dropped(self) -> int:
        """How many bytes of earlier output the guest agent has not kept."""
        return self._dropped

    async def output(self) -> AsyncIterator[Output]:
        """Yields what the command prints, until it ends. It goes on across a pause, a move or a router's death."""
        self._readers += 1
        try:
            while self._unread or await self._read_event() or self._unread:
                if self._unread:
                    yield self._unread.popleft()
        finally:
            self._readers -= 1

    async def wait(self) -> Result:
        """Waits for the command's end. The result has the output that `output` has not yielded, even after a cancelled wait."""
        while await self._read_event():
            pass
        pieces: dict[str, list[bytes]] = {"stdout": [], "stderr": []}
        for channel, data in self._unread:
            pieces[channel].append(data)
        if not self._readers:
            self._unread.clear()
        return Result(self._exit_code, b"".join(pieces["stdout"]), b"".join(pieces["stderr"]), self._timed_out)

    async def write(self, data: bytes | str) -> None:
        """Sends input, once. It raises BrokenPipeError if the command takes no more."""
        data = as_bytes("data", data)
        for offset in range(0, len(data), INPUT_PART):
            await self._write_part(data[offset : offset + INPUT_PART], has_begun=offset > 0)

    async def close_stdin(self) -> None:
        await self._control("CloseStdin", {})

    async def kill(self, signal: int = 9) -> None:
        """Sends a signal, or else SIGKILL, to the command's process group, unless it has ended."""
        await self._control("SendSignal", {"signal": int(signal)})

    async def detach(self) -> None:
        """Leaves the command to run in the background. `Session.attach` gives what it prints."""
        await self._stream.release()

    async def _read_event(self) -> bool:
        """Returns False at the stream's end."""
        try:
            async with self._reading:
                event = await self._stream.next()
        except AgentError as error:
            if error.code != "deadline_exceeded":
                raise
            self._timed_out = True
            return False
        if event is None:
            return False
        if raw := event.get("raw"):
            is_stderr, data = raw  # Pieces are joined, since each costs a blocking caller a switch of threads.
            self._unread.append(Output("stderr" if is_stderr else "stdout", b"".join([data, *self._stream.more_output(is_stderr)])))
        for channel, data in event.get("data", {}).items():  # An older agent sends output so.
            self._unread.append(Output("stderr" if channel == "stderr" else "stdout", base64.b64decode(data)))
        if (end := event.get("end")) and end.get("timedOut"):
            self._timed_out = True
        elif end:
            self._exit_code = 128 + end["signal"] if end.get("signal") else end["exitCode"]
        return True

    async def _control(self, method: str, message: Mapping[str, object]) -> None:
        try:
            await self._guest.send("POST", "process.Process/" + method, JSON, encode(dict(message, process={"pid": self._pid})))
        except AgentError as error:
            if error.code != "not_found":
                raise

    async def _write_part(self, part: bytes, *, has_begun: bool) -> None:
        """An answer that is lost may have been a refusal. So the part is then sent again, and the agent drops it if it has it."""
        headers = {**BYTES, "agent-input": new_name()}
        again = ""
        backoff = Backoff(self._guest)
        while True:
            try:
                if await self._guest.send("POST", f"agent.Input/Write?pid={self._pid}{again}", headers, part):
                    return
                again = "&again=true"
                await backoff.pause("the answers to the input keep being lost")
            except TorporError as error:
                raise after_beginning(error) if has_begun or again else error
            except AgentError as error:
                if error.code in ("not_found", "failed_precondition"):
                    raise BrokenPipeError(error.detail) from None
                if error.code != "resource_exhausted":
                    raise
                await backoff.pause("the command has yet to read its earlier input", forever=True)


async def follow(guest: Guest, path: str, message: object, headers: Mapping[str, str]) -> AsyncProcess:
    stream = Stream(guest)
    try:
        await stream.open(path, message, headers)
        started = (await stream.next() or {}).get("start")
    except asyncio.CancelledError:
        await (stream.abandon() if path == START else stream.release())  # Nobody would know the command's pid.
        raise
    except AgentError as error:
        if path == START and stream.has_resumed and error.code == "not_found":  # The agent may just have forgotten the stream.
            raise unconfirmed(error, None) from None
        raise
    if not started:
        raise AgentError("internal", "the guest agent did not say which process it is")
    return AsyncProcess(guest, stream, started["pid"], started.get("dropped", 0))


async def start(
    guest: Guest, command: str | Sequence[str], cwd: str | None, env: Mapping[str, str] | None, timeout: float | None, **options: bool
) -> AsyncProcess:
    words = ["sh", "-c", command] if isinstance(command, str) else list(command)
    if not words:
        raise ValueError("the command is empty")
    if timeout is not None and not 0 < timeout < math.inf:
        raise ValueError(f"timeout is {timeout}, and must be a positive number of seconds")
    headers = {"connect-timeout-ms": str(math.ceil(timeout * 1000))} if timeout else {}
    config = {"cmd": words[0], "args": words[1:], "envs": dict(env or {}), "cwd": cwd or ""}
    return await follow(guest, START, dict(options, process=config), headers)


async def finish(process: AsyncProcess, stdin: bytes | None) -> Result:
    """Gives a command its input, and waits for its end. If that fails or is cancelled, the command is killed."""
    waiting = asyncio.create_task(process.wait())
    tasks: list[asyncio.Task[object]] = [waiting]
    if stdin is not None:
        tasks.append(asyncio.create_task(_feed(process, stdin)))
    try:
        for task in asyncio.as_completed(tasks):
            await task
            if waiting.done():
                break
        return waiting.result()
    except BaseException as error:
        waiting.cancel()
        if not isinstance(error, RollbackError):
            await asyncio.shield(_kill(process, waiting))  # A second cancellation must not stop this.
        raise
    finally:
        for task in tasks:
            task.cancel()


async def _kill(process: AsyncProcess, reader: asyncio.Task[Result]) -> None:
    await asyncio.wait([reader])
    await process._guest.clean_up("process.Process/SendSignal", {"process": {"pid": process.pid}, "signal": SIGKILL})
    await process.detach()


async def _feed(process: AsyncProcess, stdin: bytes) -> None:
    """After an error the input stays open. If it were closed, the command would take a part of it for the whole."""
    try:
        with contextlib.suppress(BrokenPipeError):
            await process.write(stdin)
            await process.close_stdin()
    except TorporError as error:
        raise after_beginning(error)
