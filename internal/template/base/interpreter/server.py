"""Serves the calls of E2B's code interpreter, each of which call.py brings on a connection of its own.

Nothing here has a timer, so an idle sandbox can sleep.
"""

import json
import os
import socket
import threading
from typing import Any

from call import END
from context import Context, Refusal, canonical


class Contexts:
    """Contexts holds every context. Each language has a default one, which is made when it is first wanted."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._all: dict[str, Context] = {}
        self._defaults: dict[str, str] = {}

    def create(self, language: str, cwd: str) -> Context:
        context = Context(canonical(language), os.path.join(os.path.expanduser("~"), cwd) if cwd else os.path.expanduser("~"))
        with self._lock:
            self._all[context.id] = context
        return context

    def default(self, language: str) -> Context:
        language = canonical(language)
        with self._lock:
            if self._defaults.get(language) not in self._all:
                self._defaults[language] = self.create(language, "").id
            return self._all[self._defaults[language]]

    def find(self, name: str) -> Context:
        with self._lock:
            if name not in self._all:
                raise Refusal(404, f"there is no context {name[:80]!r}")
            return self._all[name]

    def remove(self, name: str) -> None:
        with self._lock:
            context = self._all.pop(self.find(name).id)
        context.close()

    def describe(self) -> list[dict[str, str]]:
        with self._lock:
            return [context.describe() for context in self._all.values()]


class Call:
    """Call is one request, and its answer: a status, and then lines of JSON."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self._begun = False
        with connection.makefile("rb") as stream:
            variables, request = [stream.read(int(size)) for size in stream.readline().split()]
        self.variables = dict(os.fsdecode(pair).split("=", 1) for pair in variables.split(b"\0"))
        head, _, self._body = request.partition(b"\n")
        self.method, self.path = head.decode().split(" ", 1)

    def fields(self, **types: type) -> list[Any]:
        """Returns the body's fields of these names. One that is missing is empty."""
        try:
            body = json.loads(self._body or "{}")
        except ValueError as error:
            raise Refusal(400, f"the body is not JSON: {error}") from error
        if not isinstance(body, dict):
            raise Refusal(400, "the body must be an object")
        for name, wanted in types.items():
            if body.get(name) is not None and not isinstance(body[name], wanted):
                raise Refusal(400, f"{name} must be a {wanted.__name__}")
        return [body.get(name) or wanted() for name, wanted in types.items()]

    def begin(self, status: int = 200) -> None:
        if not self._begun:
            self._begun = True
            self.connection.sendall(b"%d\n" % status)

    def send(self, line: Any) -> None:
        self.begin()
        # The SDK decodes each piece of an answer by itself, so only ASCII is safe.
        self.connection.sendall(json.dumps(line, ensure_ascii=True).encode() + b"\n")


def execute(contexts: Contexts, call: Call) -> None:
    code, name, language, own = call.fields(code=str, context_id=str, language=str, env_vars=dict)
    if name and language:
        raise Refusal(400, "give a context or a language, and not both")
    if not all(isinstance(value, str) and key and "=" not in key and "\0" not in key + value for key, value in own.items()):
        raise Refusal(400, "env_vars must give a text for each variable's name")
    context = contexts.find(name) if name else contexts.default(language)
    if own and context.language != "python":
        raise Refusal(400, "only Python takes env_vars")
    call.begin()
    context.execute(code, {"sandbox": call.variables, "own": own}, call.connection, call.send)
    call.send({"type": "end_of_execution"})


def route(contexts: Contexts, call: Call) -> None:
    match call.method, call.path.split("/")[1:]:
        case "POST", ["execute"]:
            execute(contexts, call)
        case "POST", ["contexts"]:
            call.send(contexts.create(*call.fields(language=str, cwd=str)).describe())
        case "GET", ["contexts"]:
            call.send(contexts.describe())
        case "POST", ["contexts", name, "restart"]:
            contexts.find(name).restart()
        case "DELETE", ["contexts", name]:
            contexts.remove(name)
        case _:
            raise Refusal(404, f"the interpreter has no call {call.method} {call.path[:200]}")


def serve(contexts: Contexts, connection: socket.socket) -> None:
    with connection:
        call = Call(connection)
        try:
            route(contexts, call)
        except Refusal as refusal:
            call.begin(refusal.status)
            call.send(refusal.message)
        call.begin()
        connection.sendall(END)


def main() -> None:
    listener = socket.socket(fileno=0)
    contexts = Contexts()
    contexts.default("python")
    while True:
        connection, _ = listener.accept()
        threading.Thread(target=serve, args=(contexts, connection), daemon=True).start()


if __name__ == "__main__":
    main()
