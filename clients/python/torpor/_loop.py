"""The event loop on which the blocking client runs the asynchronous one.

A blocked read of a socket could not be given up when its router falls silent, so even the blocking client needs a loop.
"""

import asyncio
import os
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Generic, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")
W = TypeVar("W", bound="Blocking[Any]")

CLEANUP_TIME = 10.0

_loops: dict[int, asyncio.AbstractEventLoop] = {}
"""A forked process has none of its parent's threads, so each pid has its own loop."""


class _Threads(ThreadPoolExecutor):
    """Looks names up and reads files, until the program's very end. Python shuts each pool of threads down when the main thread ends."""

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()

        def work() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(fn(*args, **kwargs))
                except BaseException as error:
                    future.set_exception(error)

        try:
            threading.Thread(target=work, name="torpor-work", daemon=True).start()
        except RuntimeError:  # Some releases of Python start no thread once the program is ending.
            work()
        return future


def _loop() -> asyncio.AbstractEventLoop:
    pid = os.getpid()
    if pid not in _loops:
        loop = asyncio.new_event_loop()
        loop.set_default_executor(_Threads())
        if _loops.setdefault(pid, loop) is loop:
            threading.Thread(target=loop.run_forever, name="torpor", daemon=True).start()
        else:
            loop.close()  # Another thread was quicker.
    return _loops[pid]


def run(work: Coroutine[Any, Any, T]) -> T:
    """Waits for some work. Ctrl-C cancels it, and gives it time to clean up, as by killing its command."""
    ended = threading.Event()

    async def noting_end() -> T:
        try:
            return await work
        finally:
            ended.set()

    future = asyncio.run_coroutine_threadsafe(noting_end(), _loop())
    try:
        return future.result()
    finally:
        if future.cancel():
            ended.wait(CLEANUP_TIME)


def iterate(items: AsyncIterator[T]) -> Iterator[T]:
    """If the caller stops early, the loop closes the generator once that is no longer used."""

    async def take() -> list[T]:
        async for item in items:
            return [item]
        return []

    while taken := run(take()):
        yield taken[0]


class Blocking(Generic[T]):
    """The base of a class whose methods wait for those of an asynchronous one."""

    _inner: T

    @classmethod
    def _of(cls: type[W], inner: Any) -> W:
        blocking = cls.__new__(cls)
        blocking._inner = inner
        return blocking
