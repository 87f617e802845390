// The counter of guest.py, on Node's own server.
const http = require("http"), net = require("net"), fs = require("fs");
const state = {n: 0, active: 0, most: 0, ticks: 0};
http.createServer(async (req, res) => {
  let [, what, arg] = req.url.split("/");
  if (what == "sse") { res.writeHead(200, {"Content-Type": "text/event-stream"}); res.write("x"); return setTimeout(() => res.end(), arg * 1000); }
  state.most = Math.max(state.most, ++state.active);
  const n = state.n;
  if (what == "split") {
    const fd = fs.openSync("/journal", "a"); fs.writeSync(fd, "x"); fs.fsyncSync(fd);
    net.connect(23099, "10.99.0.1").on("error", () => {}).end("begun\n");
  }
  if (what == "timers") { [what, arg] = state.armed ? ["work", state.armed] : ["add", 0]; delete state.armed; }
  if (what == "work" || what == "split") {
    for (let i = 0; i < arg * 10; i++, state.ticks++) await new Promise(r => setTimeout(r, 100));
    state.n = n + 1;
  } else if (what == "arm") { state.armed = arg; res.setHeader("Torpor-Timer", "job=1s"); }
  else state.n = n + +arg;
  state.active--;
  res.end(JSON.stringify(state));
}).listen(8080);
http.createServer((req, res) => res.end(JSON.stringify(state))).listen(8081);
