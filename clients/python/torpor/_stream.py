"""The guest agent's streams.

The agent numbers a stream's messages, and keeps them under the stream's name. So when a response is cut, as it is if the actor moves,
the stream resumes after the last message that has been read. A frame is a byte of flags, a length of 4 bytes, and the message.
"""

import asyncio
import json
import struct
from collections.abc import Mapping
from typing import Any

from ._errors import AgentError, TorporError, after_beginning, unconfirmed
from ._guest import Backoff, Body, Guest
from ._transport import encode, new_name

HEAD = struct.Struct(">BI")
FLAG_LAST = 2
FLAG_RAW = 0x80
RAW_HEAD = struct.Struct(">QB")
"""A raw message has its number and its channel, and then output as it is."""
STDERR = 2

MOST_MESSAGE = 1 << 20
"""The guest may be hostile, so a message has a bound."""
KEPT_ABOVE = 256 << 10
"""The agent keeps a larger stream or file until it is released."""

HEADERS = {"content-type": "application/connect+json", "agent-raw": "true"}


class Stream:
    def __init__(self, guest: Guest) -> None:
        self.has_resumed = False
        self._guest = guest
        self._name = new_name()
        self._after = 0
        self._size = 0
        self._body: Body | None = None
        self._buffer = bytearray()
        self._has_ended = False
        self._is_cut_by_close = False
        self._last_error: AgentError | None = None

    async def open(self, path: str, message: object, headers: Mapping[str, str]) -> None:
        await self._switch(path, message, {**headers, "agent-stream": self._name, "agent-releases": "true"})
        self._guest.bound.transport.releases[self._release_at_close] = asyncio.get_running_loop()

    async def next(self) -> dict[str, Any] | None:
        """Returns the next message's event, or None at the stream's end. Raw output comes as {"raw": (is_stderr, bytes)}."""
        backoff = Backoff(self._guest)
        while not self._has_ended:
            if self._body is None:
                await self._resume()
                if self._body is None:
                    await backoff.pause("the answers about the command keep being lost")
                continue
            body = self._body
            frame = await self._read_frame(body)
            if frame is None:
                # A quiet command may meet any number of moves. Only a faulty agent ends a response with no last frame.
                is_cut = not body.is_whole
                await self._close_body()
                await backoff.pause("the guest agent keeps ending its answer early", forever=is_cut)
            elif frame[0] == FLAG_LAST:
                await self._end_response(body, json.loads(frame[1]))
            else:
                return self._parse(*frame)
        if self._is_cut_by_close:
            raise unconfirmed("the client was closed before the command's end", None)
        error, self._last_error = self._last_error, None
        if error:
            raise error
        return None

    def more_output(self, is_stderr: bool) -> list[bytes]:
        """Takes the raw output of one channel that comes next and has arrived already."""
        pieces = []
        channel_at = HEAD.size + RAW_HEAD.size - 1
        buffer = self._buffer
        while len(buffer) > channel_at and buffer[0] == FLAG_RAW and (buffer[channel_at] == STDERR) == is_stderr:
            if not (frame := self._take_frame()):
                break
            pieces.append(self._parse(*frame)["raw"][1])
        return pieces

    async def release(self) -> None:
        """Gives the stream up, and leaves its process to run on."""
        await self._release({})

    async def abandon(self) -> None:
        """Gives the stream up, and kills the process that it may have started."""
        await self._release({"kill": True})

    async def _release_at_close(self) -> None:
        """Whoever reads the stream has not asked for this, and must not take it for the end."""
        self._is_cut_by_close = True
        await self.release()

    async def _release(self, how: Mapping[str, bool]) -> None:
        self._end()
        await self._close_body()
        await self._guest.clean_up("agent.Stream/Release", {"stream": self._name, "after": self._after, **how})

    def _end(self) -> None:
        self._has_ended = True
        self._guest.bound.transport.releases.pop(self._release_at_close, None)

    def _parse(self, flags: int, message: bytes) -> dict[str, Any]:
        event: dict[str, Any]
        if flags == FLAG_RAW:
            seq, channel = RAW_HEAD.unpack_from(message)
            event = {"raw": (channel == STDERR, message[RAW_HEAD.size :])}
        else:
            parsed = json.loads(message)
            seq, event = parsed.get("seq"), parsed.get("event", {})
        if seq != self._after + 1:
            raise AgentError("internal", f"the guest agent sent message {seq} after {self._after}")
        self._after = seq
        self._size += len(message)
        return event

    def _take_frame(self) -> tuple[int, bytes] | None:
        buffer = self._buffer
        if len(buffer) < HEAD.size:
            return None
        flags, length = HEAD.unpack_from(buffer)
        if length > MOST_MESSAGE:
            raise AgentError("internal", f"the guest agent sent a message of {length} bytes")
        if len(buffer) < HEAD.size + length:
            return None
        message = bytes(buffer[HEAD.size : HEAD.size + length])
        del buffer[: HEAD.size + length]
        return flags, message

    async def _read_frame(self, body: Body) -> tuple[int, bytes] | None:
        while not (frame := self._take_frame()) and (chunk := await body.read()):
            if body is not self._body:  # It was closed meanwhile, and the start of this frame is gone.
                return None
            self._buffer += chunk
        return frame

    async def _end_response(self, body: Body, last: dict[str, Any]) -> None:
        if last.get("more"):
            return await self._resume()
        # The stream is over only when its response has ended, which waits for a checkpoint if the command has synced a file.
        if await body.read():
            raise AgentError("internal", "the guest agent sent more after its last message")
        await self._close_body()
        if not body.is_whole:
            return
        self._end()
        if error := last.get("error"):  # It is kept, since the reader may be cancelled during the release.
            self._last_error = AgentError(error["code"], error["message"])
        if last.get("release") or self._size > KEPT_ABOVE // 4:
            await self.release()

    async def _resume(self) -> None:
        self.has_resumed = True
        try:
            await self._switch("agent.Stream/Resume", {"stream": self._name, "after": self._after}, {})
        except (TorporError, AgentError) as error:
            self._guest.bound.transport.releases.pop(self._release_at_close, None)
            raise after_beginning(error) if isinstance(error, TorporError) else error

    async def _switch(self, path: str, message: object, headers: Mapping[str, str]) -> None:
        """Reads on from a new response. The last is closed only once that has begun, so that the actor is never idle between them."""
        payload = encode(message)
        try:
            answer = await self._guest.send("POST", path, {**HEADERS, **headers}, HEAD.pack(0, len(payload)) + payload, stream=True)
        finally:
            await self._close_body()
        self._body = Body(self._guest, answer) if answer else None

    async def _close_body(self) -> None:
        body, self._body = self._body, None
        self._buffer.clear()
        if body:
            await body.close()
