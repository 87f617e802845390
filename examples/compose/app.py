"""Keeps notes in PostgreSQL. POST adds one, and any request lists them all."""
from http.server import BaseHTTPRequestHandler, HTTPServer

import psycopg2  # type: ignore

# This one connection lasts through every sleep, move and fork.
db = psycopg2.connect(host="db", user="postgres")
db.autocommit = True
cursor = db.cursor()
cursor.execute("create table if not exists notes (id serial primary key, note text)")


class Notes(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        note = self.rfile.read(int(self.headers["Content-Length"])).decode()
        cursor.execute("insert into notes (note) values (%s)", [note])
        self.do_GET()

    def do_GET(self) -> None:
        cursor.execute("select id, note from notes order by id")
        body = "".join(f"{number} {note}\n" for number, note in cursor).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


HTTPServer(("", 8080), Notes).serve_forever()
