"""A context is one Jupyter kernel, which runs one piece of code at a time."""

import contextlib
import os
import re
import select
import signal
import socket
import tempfile
import threading
import uuid
from collections.abc import Callable
from typing import Any

import zmq
from jupyter_client.kernelspec import KernelSpecManager
from jupyter_client.manager import KernelManager

Line = dict[str, Any]

# This gives the SDK's name for each of Jupyter's types of result.
FORMATS = {
    "text/plain": "text",
    "text/html": "html",
    "text/markdown": "markdown",
    "text/latex": "latex",
    "image/svg+xml": "svg",
    "image/png": "png",
    "image/jpeg": "jpeg",
    "application/pdf": "pdf",
    "application/json": "json",
    "application/javascript": "javascript",
    "application/vnd.torpor.data+json": "data",
    "application/vnd.torpor.chart+json": "chart",
}
# A kernel can swallow an interrupt that comes just before the code begins. This time is a judgement.
INTERRUPT_AGAIN_MS = 3000
COLOURS = re.compile(r"\x1b\[[0-9;]*m")


class Refusal(Exception):
    """Refusal answers a call with an HTTP status. The SDK shows the message only of a 404."""

    def __init__(self, status: int, message: str) -> None:
        self.status = status
        self.message = message


def canonical(language: str) -> str:
    language = language.lower()
    return {"": "python", "js": "javascript", "ts": "typescript"}.get(language, language)


def kernel_name(language: str) -> str:
    if language == "python":
        return "python3"
    for name, kernel in KernelSpecManager().get_all_specs().items():
        if kernel["spec"]["language"].lower() == language:
            return str(name)
    raise Refusal(404, f"this template has no Jupyter kernel for {language[:40]!r}: install one, or use Python")


def error_line(name: str, value: str, traceback: str = "") -> Line:
    return {"type": "error", "name": name, "value": value, "traceback": traceback}


def line_of(message: dict[str, Any]) -> Line | None:
    """Turns a kernel's message into the SDK's, if it has one for it."""
    content = message["content"]
    match message["msg_type"]:
        case "execute_input":
            return {"type": "number_of_executions", "execution_count": content["execution_count"]}
        case "stream":
            return {"type": content["name"], "text": content["text"], "timestamp": int(message["header"]["date"].timestamp() * 1e9)}
        case "error":
            return error_line(content["ename"], content["evalue"], COLOURS.sub("", "\n".join(content["traceback"])))
        case "execute_result" | "display_data" | "update_display_data" as kind:
            line = {FORMATS[name]: value for name, value in content["data"].items() if name in FORMATS}
            if extra := {name: value for name, value in content["data"].items() if name not in FORMATS}:
                line["extra"] = extra
            return {"type": "result", "is_main_result": kind == "execute_result", **line}
    return None


class Kernel:
    """Kernel is one life of a context's process."""

    def __init__(self, language: str, cwd: str) -> None:
        if not os.path.isdir(cwd):
            raise Refusal(404, f"there is no folder {cwd[:200]!r}")
        self._folder = tempfile.TemporaryDirectory(prefix=".kernel-", dir="/dev/shm")
        self._manager = KernelManager(kernel_name=kernel_name(language), connection_file=f"{self._folder.name}/kernel.json")
        if language == "python":
            self._manager.transport = "ipc"  # A port would be open to whoever has a preview's secret.
            self._manager.ip = f"{self._folder.name}/socket"
            launcher = os.path.join(os.path.dirname(__file__), "python_kernel.py")
            self._manager.kernel_spec.argv = ["python3", launcher, "-f", "{connection_file}"]
        # A kernel that is not independent looks for its parent every second, which would keep the sandbox awake.
        self._manager.start_kernel(cwd=cwd, independent=True)
        self._process = self._manager.provisioner.process
        self._ended, alive = socket.socketpair()
        threading.Thread(target=self._watch, args=(alive,), daemon=True).start()
        self._client = self._manager.blocking_client()
        self._client.start_channels(stdin=False, hb=False, control=False)
        self._client.wait_for_ready()
        # The client's own sockets need an event loop.
        self._shell = zmq.Socket.shadow(self._client.shell_channel.socket.underlying)
        self._output = zmq.Socket.shadow(self._client.iopub_channel.socket.underlying)
        self._output.rcvhwm = 0  # Otherwise a slow caller would lose output.

    def _watch(self, alive: socket.socket) -> None:
        self._process.wait()
        alive.close()

    def has_ended(self) -> bool:
        return is_readable(self._ended)

    def kill(self) -> None:
        if self._process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    def close(self) -> None:
        self.kill()
        self._client.stop_channels()
        self._manager.cleanup_resources()
        self._ended.close()
        self._folder.cleanup()

    def execute(self, code: str, variables: Line, caller: socket.socket, send: Callable[[Line], None]) -> None:
        """Returns when the code has ended. If the caller hangs up, the code is interrupted."""
        content = {"code": code, "silent": False, "store_history": True, "allow_stdin": False, "stop_on_error": False}
        session = self._client.session
        request = session.send(self._shell, "execute_request", content, metadata={"variables": variables})
        events = zmq.Poller()
        events.register(self._output, zmq.POLLIN)
        events.register(self._ended.fileno(), zmq.POLLIN)
        timeout = None
        while True:
            ready = dict(events.poll(timeout))
            if caller.fileno() in ready:
                events.unregister(caller.fileno())
                self._manager.interrupt_kernel()
                timeout = INTERRUPT_AGAIN_MS
            elif not ready:
                self._manager.interrupt_kernel()
            elif self._output in ready:
                message = session.recv(self._output)[1]
                if message["parent_header"].get("msg_id") != request["msg_id"]:
                    continue
                if message["msg_type"] == "execute_input":  # Until now, a kernel would ignore an interrupt.
                    events.register(caller.fileno(), zmq.POLLIN)
                if message["content"].get("execution_state") == "idle":
                    while self._shell.poll(0):
                        self._shell.recv_multipart()  # The replies say nothing new.
                    return
                if line := line_of(message):
                    with contextlib.suppress(ConnectionError):
                        send(line)
            else:
                send(error_line("KernelDied", "the context's process was killed, ran out of memory or exited. Its variables are gone"))
                return


def is_readable(connection: socket.socket) -> bool:
    events = select.poll()
    events.register(connection, select.POLLIN)
    return bool(events.poll(0))


class Context:
    def __init__(self, language: str, cwd: str) -> None:
        self.id = str(uuid.uuid4())
        self.language = language
        self.cwd = cwd
        # Whoever has the turn may use the kernel, or replace it. Anybody may kill it.
        self._turn = threading.Lock()
        self._kernel = Kernel(language, cwd)
        self._closed = False

    def describe(self) -> dict[str, str]:
        return {"id": self.id, "language": self.language, "cwd": self.cwd}

    def execute(self, code: str, variables: Line, caller: socket.socket, send: Callable[[Line], None]) -> None:
        with self._turn:
            if is_readable(caller):  # It has hung up while it waited.
                return
            try:
                if self._closed or self._kernel.has_ended():
                    self._replace_kernel()
            except Refusal as refusal:
                send(error_line("ContextError", refusal.message))
                return
            self._kernel.execute(code, variables, caller, send)

    def _replace_kernel(self) -> None:
        if self._closed:
            raise Refusal(404, "the context has been removed")
        old = self._kernel
        self._kernel = Kernel(self.language, self.cwd)
        old.close()

    def restart(self) -> None:
        self._kernel.kill()
        with self._turn:
            self._replace_kernel()

    def close(self) -> None:
        self._closed = True
        self._kernel.kill()
        with self._turn:
            self._kernel.close()
