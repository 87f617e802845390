"""Files in an actor."""

import asyncio
import io
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import BinaryIO

from ._errors import AgentError
from ._guest import BYTES, JSON, Backoff, Body, Guest
from ._stream import KEPT_ABOVE
from ._transport import encode, new_name, with_query

PART = 8 << 20
"""A router holds each part of an upload in RAM, so a part is well below the API's limit on a body."""
PIECE = 1 << 20
"""A download is handed on in pieces of this size, since each costs a blocking caller a switch of threads."""


@dataclass(frozen=True)
class Entry:
    """What a folder holds."""

    name: str
    path: str
    type: str
    """It is "file", "directory", "symlink" or "other"."""
    size: int
    mode: int


async def list_folder(guest: Guest, path: str) -> list[Entry]:
    response = await guest.repeat("POST", "filesystem.Filesystem/ListDir", JSON, encode({"path": path, "depth": 1}))
    return [
        Entry(e["name"], e["path"], e.get("type", "other").removeprefix("FILE_TYPE_").lower(), int(e["size"]), e["mode"])
        for e in response.json().get("entries") or []
    ]


async def remove(guest: Guest, path: str) -> None:
    await guest.repeat("POST", "filesystem.Filesystem/Remove", {**JSON, "agent-removal": new_name()}, encode({"path": path}))


def _read_part(file: BinaryIO) -> bytes:
    """A short read of a pipe is not its end."""
    pieces: list[bytes] = []
    left = PART
    while left and (piece := file.read(left)) != b"":
        if not isinstance(piece, bytes):
            raise TypeError("the file must be a blocking one, and open in binary mode")
        pieces.append(piece)
        left -= len(piece)
    return b"".join(pieces)


async def upload(guest: Guest, path: str, content: bytes | str | BinaryIO) -> None:
    content = content.encode() if isinstance(content, str) else content
    file = io.BytesIO(content) if isinstance(content, (bytes, bytearray, memoryview)) else content
    name = new_name()
    offset = 0
    try:
        while True:
            part = _read_part(file) if isinstance(file, io.BytesIO) else await asyncio.to_thread(_read_part, file)
            last = len(part) < PART
            query: dict[str, object] = {"path": path}
            if offset or not last:
                query.update(upload=name, offset=offset, last=last)
            await guest.repeat("POST", with_query("files", query), {**BYTES, "agent-write": name}, part)
            if last:
                return
            offset += PART
    except BaseException:
        if offset:
            await guest.clean_up("agent.Stream/Release", {"stream": name})
        raise


async def download(guest: Guest, path: str) -> AsyncGenerator[bytes, None]:
    """Yields a file's bytes. If a response is cut, it asks for the rest of the same version."""
    name = new_name()
    size = 0
    version = None
    pieces: list[bytes] = []
    yielded = 0
    backoff = Backoff(guest)
    try:
        while True:
            headers = {"agent-download": name, **({"range": f"bytes={size}-"} if size else {})}
            if answer := await guest.send("GET", with_query("files", {"path": path}), headers, stream=True):
                body = Body(guest, answer)
                try:
                    if size and (answer.response.status_code != 206 or answer.response.headers.get("etag") != version):
                        raise AgentError("failed_precondition", f"{path} changed while it was being read")
                    version = answer.response.headers.get("etag")
                    while chunk := await body.read():
                        backoff = Backoff(guest)
                        pieces.append(chunk)
                        size += len(chunk)
                        if size - yielded >= PIECE:
                            yield b"".join(pieces)
                            pieces.clear()
                            yielded = size
                finally:
                    await body.close()
                if body.is_whole:
                    break
            await backoff.pause(f"the download of {path} keeps being cut")
        if pieces:
            yield b"".join(pieces)
    finally:
        if size > KEPT_ABOVE:
            await guest.clean_up("agent.Stream/Release", {"stream": name})
