"""Sets the timers in its query, and answers with the timers' calls so far. A timer's name may say what its call does."""
import http.server
import json
import os
import urllib.parse

calls: list[str] = []


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, timers: str) -> None:
        body = json.dumps(calls).encode()
        self.send_response(200)
        if timers:
            self.send_header("Torpor-Timer", timers)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        self.answer(urllib.parse.unquote(self.path.partition("?")[2]))

    def do_POST(self) -> None:
        name = self.headers["Torpor-Timer"]
        calls.append(name)
        verb, _, other = name.partition("-")[2].partition("-")
        if verb == "crash":
            os._exit(1)
        self.answer({"cancel": f"{other}=off", "move": f"{other}=1h"}.get(verb, ""))


http.server.HTTPServer(("", 8080), Handler).serve_forever()
