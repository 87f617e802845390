"""Gives each class AsyncX a twin X, whose methods wait for its methods. So the client's logic is written only once."""

import ast
import re

HEAD = '''"""The blocking client."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from typing import BinaryIO, Literal

import httpx

from . import _loop, models
from ._api import AsyncAPI
from ._client import AsyncClient
from ._errors import RollbackError
from ._files import Entry
from ._process import AsyncProcess, Output, Result
from ._session import AsyncSession
'''

SPECIAL_NAMES = {"__aenter__": "__enter__", "__aexit__": "__exit__"}


def _docstring(node: ast.ClassDef | ast.FunctionDef | ast.AsyncFunctionDef, indent: str) -> str:
    text = ast.get_docstring(node, clean=False)
    return f'{indent}"""{text}"""\n' if text else ""


def _method(inner: str, function: ast.FunctionDef | ast.AsyncFunctionDef) -> str:
    args = function.args
    passed = [arg.arg for arg in args.args[1:]]
    passed += [f"*{args.vararg.arg}"] if args.vararg else []
    passed += [f"{arg.arg}={arg.arg}" for arg in args.kwonlyargs]
    assert function.returns, f"{function.name} needs a return type"
    returns = ast.unparse(function.returns).replace("'", "")
    is_property = bool(function.decorator_list)

    value = f"self._inner.{function.name}" + ("" if is_property else f"({', '.join(passed)})")
    if returns.startswith("AsyncIterator["):
        value = f"_loop.iterate({value})"
    elif isinstance(function, ast.AsyncFunctionDef):
        value = f"_loop.run({value})"
    if twin := re.fullmatch(r"Async(\w+)", returns):
        value = f"{twin[1]}._of({value})"
    elif twin := re.fullmatch(r"list\[Async(\w+)\]", returns):
        value = f"[{twin[1]}._of(inner) for inner in {value}]"
    statement = value if returns == "None" else f"return {value}"
    if function.name == "__init__":
        statement = f"self._inner = {inner}({', '.join(passed)})"

    name = SPECIAL_NAMES.get(function.name, function.name)
    signature = f"    def {name}({ast.unparse(args)}) -> {returns.replace('Async', '')}:\n"
    return "\n" + "    @property\n" * is_property + signature + _docstring(function, " " * 8) + f"        {statement}\n"


def module(sources: list[str]) -> str:
    text = HEAD
    for node in (node for source in sources for node in ast.parse(source).body):
        if isinstance(node, ast.ClassDef) and node.name.startswith("Async"):
            text += f"\n\nclass {node.name.removeprefix('Async')}(_loop.Blocking[{node.name}]):\n" + _docstring(node, " " * 4)
            for function in node.body:
                if isinstance(function, (ast.FunctionDef, ast.AsyncFunctionDef)):
                    is_made_by_users = function.name == "__init__" and node.name == "AsyncClient"
                    if not function.name.startswith("_") or function.name in SPECIAL_NAMES or is_made_by_users:
                        text += _method(node.name, function)
    return text
