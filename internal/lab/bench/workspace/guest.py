"""The guest of `torpor bench workspace`. It stands where a coding agent's tool server would.

It only starts real programs and passes on what they print. POST /start makes the actor a workspace of one
kind. POST /tool runs one tool. The benchmark checks the output, so nothing here decides what is right.
"""
import http.server
import json
import os
import subprocess
import time
import traceback
import urllib.request

DEV_SERVER = "http://127.0.0.1:5173"
PATIENCE = 300  # seconds; it only ends a wait that would never end


def shell(script):
    done = subprocess.run(["bash", "-c", script], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = done.stdout.decode(errors="replace")
    if done.returncode != 0:
        raise RuntimeError(f"{script} exited with {done.returncode}: {output[-2000:]}")
    return output


def read(path):
    with open(path) as f:
        return f.read()


def write(path, text, mode="w"):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, mode) as f:
        f.write(text)


def fetch(path, containing=""):
    """Returns a page of the dev server, once the server is up and the page has the given text."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            with urllib.request.urlopen(DEV_SERVER + path) as response:
                seen = response.read().decode()
            if containing in seen:
                return seen
        except OSError as error:
            seen = str(error)
        if time.monotonic() > deadline:
            raise RuntimeError(f"the dev server never served {containing!r} at {path}: {seen[:500]}")
        time.sleep(0.01)


class LanguageServer:
    """A client of the Language Server Protocol, over a pipe."""

    def __init__(self, command, options):
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.count = 0
        self.ask("initialize", {"processId": None, "rootUri": self.uri("."), "capabilities": {}, "initializationOptions": options})
        self.tell("initialized", {})

    @staticmethod
    def uri(path):
        return "file://" + os.path.abspath(path)

    def send(self, message):
        body = json.dumps({"jsonrpc": "2.0", **message}).encode()
        self.process.stdin.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
        self.process.stdin.flush()

    def receive(self):
        length = None
        while line := self.process.stdout.readline().strip():
            if line.lower().startswith(b"content-length:"):
                length = int(line.split(b":")[1])
        if length is None:
            raise RuntimeError("the language server has exited")
        return json.loads(self.process.stdout.read(length))

    def tell(self, method, params):
        self.send({"method": method, "params": params})

    def ask(self, method, params):
        self.count += 1
        self.send({"id": self.count, "method": method, "params": params})
        while True:
            message = self.receive()
            if "method" in message and "id" in message:
                self.send({"id": message["id"], "result": None})
            elif message.get("id") == self.count:
                if "error" in message:
                    raise RuntimeError(f"{method}: {message['error']}")
                return message["result"]

    def open(self, path, language):
        self.tell("textDocument/didOpen", {"textDocument": {"uri": self.uri(path), "languageId": language, "version": 0, "text": read(path)}})
        return self.symbols(path)

    def append(self, path, line_number, text):
        """Sends only the new line, so the server has to remember all the others."""
        end = {"line": line_number, "character": 0}
        self.tell("textDocument/didChange", {"textDocument": {"uri": self.uri(path), "version": line_number},
                                             "contentChanges": [{"range": {"start": end, "end": end}, "text": text}]})

    def symbols(self, path):
        return [symbol["name"] for symbol in self.ask("textDocument/documentSymbol", {"textDocument": {"uri": self.uri(path)}})]

    def at(self, method, path, line_number, column):
        return self.ask("textDocument/" + method, {"textDocument": {"uri": self.uri(path)}, "position": {"line": line_number, "character": column}})


class Workspace:
    """The tools. A subclass says which programs and files they use."""

    server_options = {}
    also_open = []
    dev_server = None

    def __init__(self, kind):
        os.chdir("/work/" + kind)
        for path, text in self.files.items():
            write(path, text)
        shell("git add . && git -c user.name=bench -c user.email=bench@localhost -c gc.auto=0 commit -qm notes")
        if self.dev_server:
            subprocess.Popen(self.dev_server, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.server = LanguageServer(self.server_command, self.server_options)
        for path in [self.notes, *self.also_open]:
            self.server.open(path, self.language)
        if self.dev_server:
            fetch(self.page_url)

    def echo(self, word):
        return shell("echo " + word)

    def git(self, _):
        return shell("git status --short && git diff -- " + self.notes)

    def search(self, _):
        return shell(f"rg --no-ignore --no-line-number --with-filename -e 'note_[0-9a-f_]{{13}}' -e '{self.search_for}' {self.search_in} | sort")

    def edit(self, word):
        line_number = read(self.notes).count("\n")
        line = self.note.replace("WORD", word) + "\n"
        write(self.notes, line, "a")
        self.server.append(self.notes, line_number, line)
        column = line.index(self.look_at) + 1
        hover = self.server.at("hover", self.notes, line_number, column)
        completions = self.server.at("completion", self.notes, line_number, column)
        if not hover or not hover["contents"] or not completions or not completions["items"]:
            raise RuntimeError(f"the language server knows nothing of {self.look_at}: {hover}, {str(completions)[:500]}")
        return "\n".join(self.server.symbols(self.notes))

    def serve(self, word):
        before = fetch(self.page_url)
        write(self.page, self.page_text.replace("WORD", word))
        return before + fetch(self.page_url, word)

    def build(self, _):
        return shell(self.build_script)

    def test(self, _):
        return shell(self.test_script)


class TypeScript(Workspace):
    language = "typescript"
    server_command = ["node_modules/.bin/typescript-language-server", "--stdio"]
    server_options = {"disableAutomaticTypingAcquisition": True, "tsserver": {"useSyntaxServer": "never"}}
    notes = "notes.ts"
    note = "export const WORD = z.object({ name: z.string() }).partial();"
    look_at = "partial"
    dev_server = ["node_modules/.bin/vite", "--host", "127.0.0.1"]
    page = "page.ts"
    page_url = "/page.ts"
    page_text = 'export const page: string = "WORD";\n'
    search_for = "export function pipe"
    search_in = "notes.ts src node_modules/rxjs"
    build_script = "node_modules/.bin/tsc --noCheck --noResolve --lib es5 --typeRoots out --target es2022 --outDir out notes.ts && cat out/notes.js"
    test_script = "node_modules/.bin/vitest run --pool threads --no-color notes.test.ts"
    files = {
        "tsconfig.json": json.dumps({
            "compilerOptions": {"strict": True, "target": "es2022", "module": "esnext", "moduleResolution": "bundler", "skipLibCheck": True},
            "include": ["*.ts", "src"]}),
        "notes.ts": 'import * as z from "./src/v4/index.js";\nexport type * as ui from "@mui/material";\nexport type * as dates from "date-fns";\n',
        "page.ts": 'export const page: string = "";\n',
        "index.html": '<script type="module" src="/page.ts"></script>\n',
        "notes.test.ts": """import { expect, test } from "vitest";
import * as notes from "./notes.js";
test("each note parses", () => {
  for (const [name, schema] of Object.entries(notes)) {
    expect(schema.parse({ name })).toEqual({ name });
    console.log(name);
  }
});
""",
    }


class Python(Workspace):
    language = "python"
    server_command = ["pylsp"]
    notes = "notes.py"
    note = "def WORD(x): return sympy.Matrix([x]).transpose()"
    look_at = "transpose"
    also_open = ["site_app.py", "sympy/core/expr.py", "sympy/solvers/solvers.py", "sympy/polys/polytools.py"]
    # The server watches the whole project. If it restarted at each note, that would be counted against the next tool.
    dev_server = ["python3", "-m", "flask", "--app", "site_app", "--debug", "run", "--port", "5173", "--exclude-patterns", "*notes*"]
    page = "templates/page.html"
    page_url = "/"
    page_text = "<p>WORD</p>{{ table|safe }}\n"
    search_for = "^def solve"
    search_in = "--glob '!*.pyc' notes.py sympy"
    build_script = "python3 -m dis notes.py"
    test_script = "python3 -m pytest -q -s -p no:cacheprovider test_notes.py"
    files = {
        "notes.py": "import sympy\n",
        "templates/page.html": "\n",
        "site_app.py": """import flask, numpy, pandas, sympy
app = flask.Flask(__name__)
sales = pandas.DataFrame(numpy.random.default_rng().integers(0, 1000, (500_000, 4)), columns=list("abcd"))

@app.route("/")
def page():
    return flask.render_template("page.html", table=sales.sample(20).describe().to_html())
""",
        "test_notes.py": """import notes

def test_each_note_runs():
    for name in dir(notes):
        if name.startswith("note_"):
            assert getattr(notes, name)(1)[0] == 1
            print(name)
""",
    }


class CPP(Workspace):
    language = "cpp"
    server_command = ["clangd", "--background-index=false", "--pch-storage=memory"]
    # The language server reads the notes as C++, with GoogleTest's headers. The compiler reads them as C, which takes it far less time.
    notes = "notes.cc"
    note = 'static void __attribute__((constructor)) WORD(void) { printf("%s\\n", __func__); }'
    look_at = "printf"
    also_open = ["googletest/src/gtest.cc", "googletest/src/gtest-port.cc", "googlemock/src/gmock-spec-builders.cc"]
    search_for = "^class GTEST_API_"
    search_in = "notes.cc googletest googlemock /usr/include"
    build_script = "gcc -O2 -x c -o out/notes notes.cc && out/notes"
    test_script = "make -s test"
    files = {
        "compile_flags.txt": "-std=c++17\n-Igoogletest\n-Igoogletest/include\n-Igooglemock\n-Igooglemock/include\n",
        "notes.cc": "#ifdef __cplusplus\n#include <gmock/gmock.h>\n#endif\n#include <stdio.h>\nint main(void) { return 0; }\n",
        "Makefile": "test: out/tested\n\tout/tested && out/sample\nout/tested: notes.cc\n\tgcc -g -x c -o $@ $<\n",
    }


KINDS = {"typescript": TypeScript, "python": Python, "cpp": CPP}


class Handler(http.server.BaseHTTPRequestHandler):
    workspace = None

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            if self.path == "/start":
                Handler.workspace = KINDS[request["kind"]](request["kind"])
                answer = {}
            else:
                answer = {"output": getattr(Handler.workspace, request["tool"])(request["word"])}
        except Exception:
            answer = {"error": traceback.format_exc()}
        body = json.dumps(answer).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        if "BENCH_KEEP_AWAKE" in os.environ:  # A twin never sleeps.
            self.send_header("Torpor-Keep-Awake", os.environ["BENCH_KEEP_AWAKE"])
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


os.environ.update(PATH="/usr/local/bin:/usr/bin:/bin", HOME="/root", LANG="C.UTF-8")
http.server.HTTPServer(("", 8080), Handler).serve_forever()
