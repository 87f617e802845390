"""Turns openapi.yaml into TypedDicts, and a method for each operation that takes and gives JSON."""

import keyword
import re
from typing import Any

Node = dict[str, Any]

PLAIN_TYPES = {"string": "str", "integer": "int", "number": "float", "boolean": "bool"}

MODELS_HEAD = '''"""The types of the HTTP API."""

from typing import Literal, NotRequired, TypedDict
'''

API_HEAD = '''"""The calls of the HTTP API."""

from collections.abc import Mapping
from typing import Literal, cast

from . import models
from ._transport import Transport, segment, with_query


class AsyncAPI:
    """The calls of the HTTP API that take and give JSON, named after their operation ids."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
'''


class Generator:
    def __init__(self, spec: Node) -> None:
        self.spec = spec
        self.classes: dict[str, str] = {}
        """Each comes after those that it uses."""

    def resolve(self, node: Node, name: str = "") -> tuple[Node, str]:
        """Follows a reference, which also names what it leads to."""
        if "$ref" not in node:
            return node, name
        _, components, kind, name = node["$ref"].split("/")
        return self.spec[components][kind][name], name + "Answer" * (kind == "responses")

    def type_of(self, schema: Node, name: str, prefix: str = "") -> str:
        """Returns an annotation. `name` is for an object that has none, and `prefix` goes before each class's name."""
        schema, name = self.resolve(schema, name)
        if "enum" in schema:
            annotation = f"Literal{schema['enum']!r}"
        elif schema["type"] == "array":
            annotation = f"list[{self.type_of(schema['items'], name + 'Item', prefix)}]"
        elif "properties" in schema:
            self.add_class(schema, name)
            annotation = prefix + name
        elif schema["type"] == "object":
            annotation = f"dict[str, {self.type_of(schema['additionalProperties'], name + 'Value', prefix)}]"
        else:
            annotation = PLAIN_TYPES[schema["type"]]
        return f"{annotation} | None" if schema.get("nullable") else annotation

    def add_class(self, schema: Node, name: str) -> None:
        fields = {}
        for field, value in schema["properties"].items():
            annotation = self.type_of(value, name + field.title().replace("_", ""))
            fields[field] = annotation if field in schema.get("required", []) else f"NotRequired[{annotation}]"
        if any(map(keyword.iskeyword, fields)):
            items = "".join(f"    {field!r}: {annotation},\n" for field, annotation in fields.items())
            self.classes[name] = f"{name} = TypedDict({name!r}, {{\n{items}}})\n"
            return
        text = f"class {name}(TypedDict):\n"
        for field, annotation in fields.items():
            about = schema["properties"][field].get("description")
            text += f"    {field}: {annotation}\n" + (f"    {about!r}\n" if about else "")
        self.classes[name] = text

    def method(self, path: str, verb: str, operation: Node, shared: list[Node]) -> str:
        """Returns nothing for an operation whose body or answer is bytes or text."""
        title = operation["operationId"][0].upper() + operation["operationId"][1:]
        success = next((answer for status, answer in operation["responses"].items() if status.startswith("2")), None)
        if success is None or not path.startswith("/v1/"):
            return ""
        answer, answer_name = self.resolve(success, title + "Answer")
        body = operation.get("requestBody", {})
        if any("application/json" not in part["content"] for part in (answer, body) if "content" in part):
            return ""

        def json_type(part: Node, name: str) -> str:
            return self.type_of(part["content"]["application/json"]["schema"], name, "models.")

        arguments = ["self"] + [f"{name}: str" for name in re.findall(r"{(\w+)}", path)]
        if body:
            arguments.append(f"body: {json_type(body, title + 'Body')}" + ("" if body.get("required") else " | None = None"))
        parameters = [self.resolve(p)[0] for p in shared + operation.get("parameters", [])]
        query = {p["name"]: self.type_of(p["schema"], "") for p in parameters if p["in"] == "query"}
        arguments += ["*"] + [f"{name}: {annotation} | None = None" for name, annotation in query.items()]
        arguments.append("headers: Mapping[str, str] | None = None")

        target = "f" * ("{" in path) + repr(re.sub(r"{(\w+)}", r"{segment(\1)}", path))
        if query:
            target = f"with_query({target}, {{{', '.join(f'{name!r}: {name}' for name in query)}}})"
        call = f"await self._transport.call({verb.upper()!r}, {target}, {'body' if body else None}, headers)"
        returns = json_type(answer, answer_name) if "content" in answer else "None"
        name = re.sub(r"[A-Z]", lambda capital: "_" + capital[0].lower(), operation["operationId"])
        return (
            f"\n    async def {name}({', '.join(arguments)}) -> {returns}:\n"
            f'        """{operation["summary"]}."""\n'
            f"        {call if returns == 'None' else f'return cast({returns}, {call})'}\n"
        )


def modules(spec: Node) -> tuple[str, str]:
    """Returns the text of models.py, and that of _api.py."""
    generator = Generator(spec)
    for name, schema in spec["components"]["schemas"].items():
        generator.type_of(schema, name)
    api = API_HEAD
    for path, item in spec["paths"].items():
        for verb, operation in item.items():
            if verb != "parameters":
                api += generator.method(path, verb, operation, item.get("parameters", []))
    return "\n\n".join([MODELS_HEAD, *generator.classes.values()]), api
