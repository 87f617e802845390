"""Starts IPython's kernel, with what the SDK expects beyond it: variables for each run, and results as data."""

import codecs
import datetime
import fcntl
import json
import math
import os
import random
import select
import signal
import sys
import termios
import threading
from collections.abc import Callable
from typing import Any

from ipykernel.iostream import OutStream
from ipykernel.kernelapp import IPKernelApp
from jupyter_client.jsonutil import json_default
from tornado.ioloop import IOLoop

import chart_data


def plain(value: Any) -> Any:
    """Returns a value as JSON can hold it. It raises TypeError for one that JSON cannot."""
    if isinstance(value, dict):
        return {str(key): plain(item) for key, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [plain(item) for item in value]
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if type(value).__module__.startswith("numpy"):
        return plain(value.tolist())
    json.dumps(value)
    return value


def exact(value: Any, rounded: Any) -> Any:
    """Returns a DataFrame's cell, given the form that pandas has for it in JSON. That rounds floats and times."""
    if isinstance(value, float):
        return plain(value)
    if isinstance(value, (list, tuple)) and isinstance(rounded, list):
        return [exact(item, form) for item, form in zip(value, rounded)]
    if isinstance(value, dict) and isinstance(rounded, dict) and len(value) == len(rounded):
        return {key: exact(item, rounded[key]) for key, item in zip(rounded, value.values())}
    if isinstance(value, datetime.datetime) and rounded and (value.microsecond % 1000 or getattr(value, "nanosecond", 0)):
        return value.isoformat()
    return rounded


def columns_of(frame: Any) -> dict[str, list[Any]]:
    table = json.loads(frame.to_json(orient="split", date_format="iso", double_precision=15, default_handler=str))
    names = [str(name) for name in table["columns"]]
    columns: dict[str, list[Any]] = {}
    for i, name in enumerate(names):
        key = name
        repeats = 0
        while key in columns or repeats and key in names:  # A repeated name is numbered, as read_csv does it.
            repeats += 1
            key = f"{name}.{repeats}"
        columns[key] = [exact(value, row[i]) for value, row in zip(frame.iloc[:, i], table["data"])]
    return columns


def as_format(name: str, convert: Callable[[Any], Any]) -> Callable[[Any], dict[str, Any]]:
    def bundle(value: Any) -> dict[str, Any]:
        try:
            return {name: plain(convert(value))}
        except Exception:  # IPython would report this as an error of the user's code. The value still has its other formats.
            return {}

    return bundle


class Output(OutStream):
    """Output is stdout or stderr. What subprocesses write to its descriptor comes through a pipe."""

    def __init__(self, *args: Any, **options: Any) -> None:
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._draining = threading.Lock()
        super().__init__(*args, **options)

    def fileno(self) -> int:
        return 1 if self.name == "stdout" else 2  # IPython would give a descriptor that leads to the server's log.

    def _watch_pipe_fd(self) -> None:
        events = select.poll()
        events.register(self._fid, select.POLLIN)
        while events.poll()[0][1] & select.POLLIN:
            self.drain(final=False)

    def drain(self, final: bool) -> None:
        """Passes on what the pipe has now. It waits for no more, since a process in the background may print for ever."""
        if not self._is_master_process():
            return
        with self._draining:
            size = int.from_bytes(fcntl.ioctl(self._fid, termios.FIONREAD, bytes(4)), sys.byteorder)
            if text := self._decoder.decode(os.read(self._fid, size) if size else b"", final):
                self.write(text)


class Runs:
    """Runs prepares the process for each piece of code."""

    def __init__(self, kernel: Any) -> None:
        self._kernel = kernel
        self._outputs = [stream for stream in (sys.stdout, sys.stderr) if isinstance(stream, Output)]
        self._first = True
        # The sandbox's variables are set only when they change, so that the code may change them too.
        self._sandbox = dict(os.environ)
        self._hidden: dict[str, str | None] = {}

    def before(self) -> None:
        if self._first:
            self._first = False
            random.seed()  # Every sandbox starts from one template's memory.
        variables = self._kernel.get_parent()["metadata"].pop("variables", None)
        if variables is None:  # The code has run a cell of its own.
            return
        os.environ.update(variables["sandbox"].items() - self._sandbox.items())
        self._sandbox = variables["sandbox"]
        self._hidden = {name: os.environ.get(name) for name in variables["own"]}
        os.environ.update(variables["own"])

    def after(self) -> None:
        for name, value in self._hidden.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        self._hidden = {}
        for output in self._outputs:
            output.drain(final=True)
            output.flush()


def send_surrogates(session: Any) -> None:
    """Jupyter drops a message that UTF-8 cannot hold, such as one with half of a surrogate pair. JSON's escapes can hold it."""
    pack = session.pack

    def pack_or_escape(message: Any) -> bytes:
        try:
            return bytes(pack(message))
        except UnicodeEncodeError:
            return json.dumps(plain(json.loads(json.dumps(message, default=json_default)))).encode()

    session.pack = pack_or_escape


def report_usage_errors(shell: Any) -> None:
    """IPython only prints the error of a misused magic, though it ends the run."""
    shell.show_usage_error = lambda error: shell._showtraceback(type(error), error, [f"UsageError: {error}"])


def main() -> None:
    del sys.path[0]  # Our modules must not hide the user's.
    app = IPKernelApp.instance()
    app.initialize([*sys.argv[1:], "--HistoryManager.enabled=False", "--IPKernelApp.outstream_class=__main__.Output"])
    app.iopub_thread.socket.sndhwm = 0  # Otherwise a flood of output would be dropped.
    send_surrogates(app.session)
    report_usage_errors(app.shell)
    # Once the event loop handles one signal, every signal wakes it. Otherwise code that awaits would sleep through an interrupt.
    IOLoop.current().asyncio_loop.add_signal_handler(signal.SIGURG, lambda: None)
    # The loop reads nothing while code runs, so many signals fill its descriptor. Python must not report that from within a handler.
    signal.set_wakeup_fd(signal.set_wakeup_fd(-1), warn_on_full_buffer=False)
    runs = Runs(app.kernel)
    app.shell.events.register("pre_execute", runs.before)
    app.shell.events.register("post_execute", runs.after)
    formats = app.shell.display_formatter.mimebundle_formatter
    for container in (dict, list):
        formats.for_type(container, as_format("application/json", lambda value: value))
    formats.for_type("pandas.core.frame.DataFrame", as_format("application/vnd.torpor.data+json", columns_of))
    formats.for_type("matplotlib.figure.Figure", as_format("application/vnd.torpor.chart+json", chart_data.of_figure))
    app.start()


if __name__ == "__main__":
    main()
