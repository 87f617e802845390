package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// These tests are about what one language's runtime does to its client.

// runProgram runs a program in a project, with the id of a new actor as its argument, and returns what it prints.
func runProgram(t *testing.T, project, interpreter, file, text string) (id, printed string) {
	id = newActor(t)
	rig.Check(t, os.WriteFile(filepath.Join(project, file), []byte(text), 0o644))
	printed, err := shell(project, fmt.Sprintf("timeout %d %s %s %s", int(rig.Patience.Seconds()), interpreter, file, id))
	rig.Check(t, err)
	return id, strings.TrimSpace(printed)
}

func TestPythonWorksAtExit(t *testing.T) {
	id, _ := runProgram(t, pythonProject(t), "venv/bin/python", "at_exit.py", `
import atexit, os, sys, torpor
with torpor.Client(os.environ["TORPOR_URL"].replace("127.0.0.1", "localhost")) as client:
    box = client.session(sys.argv[1])
    box.status()
atexit.register(box.delete)
`)
	rig.Equal(t, "whether the actor exists", exists(t, id), false)
}

func TestPythonHasItsConnectionsProbed(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "probed.py", `
import os, socket, stat, sys, torpor
client = torpor.Client()
client.session(sys.argv[1]).status()
found = set()
for fd in range(3, 100):
    if os.path.exists(f"/proc/self/fd/{fd}") and stat.S_ISSOCK(os.fstat(fd).st_mode):
        with socket.socket(fileno=os.dup(fd)) as s:
            if s.family == socket.AF_INET:
                found.add((s.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE), s.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE)))
print((1, 15) in found)
`)
	rig.Equal(t, "whether a connection has keepalives", printed, "True")
}

// The first router's queue of connections is full, so it answers no SYN, like a machine that has died.
func TestPythonHeedsACancellationWhileItConnects(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "cancelled.py", `
import asyncio, socket, httpx, torpor._routers as module
module.CONNECT_TIMEOUT = 3600
dead = socket.create_server(("127.0.0.1", 0), backlog=0)
queued = socket.create_connection(dead.getsockname())
async def main():
    routers = module.Routers(["http://127.0.0.1:%d" % dead.getsockname()[1]], None, 60)
    call = asyncio.create_task(routers.open(httpx.Request("GET", routers.url(0))))
    await asyncio.sleep(0.5)
    call.cancel()
    await asyncio.wait([call])
    print(call.cancelled(), await routers._is_silent(0))
asyncio.run(main())
`)
	rig.Equal(t, "whether the call was cancelled, and the router silent", printed, "True True")
}

func TestPythonTakesAnUnreachableRouterForSilent(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "unreachable.py", `
import asyncio, errno, socket, torpor._routers as module
module.PROBE_EVERY = 3600
for failure in errno.EHOSTUNREACH, errno.ECONNREFUSED:
    def connect(*_):
        raise OSError(failure, "no connection")
    socket.socket.connect = connect
    print(asyncio.run(module.Routers(["http://127.0.0.1:1"], None, 60)._is_silent(0)), end=" ")
`)
	rig.Equal(t, "whether an unreachable router is silent, and one that refuses", printed, "True False")
}

func TestTypeScriptTakesAnUnreachableRouterForSilent(t *testing.T) {
	_, printed := runProgram(t, typeScriptProject(t), "node", "unreachable.mjs", `
import { once } from 'node:events'
const { Routers } = await import(new URL('routers.js', import.meta.resolve('@torpor-dev/client')))
globalThis.fetch = async (url) => {
  if (url.includes('gone')) throw new TypeError('fetch failed', { cause: { code: 'EHOSTUNREACH' } })
  return new Response('ok')
}
const routers = new Routers(['http://gone.test', 'http://well.test'], Infinity), attempt = new AbortController()
await routers.watch(0, attempt, once(attempt.signal, 'abort'))
console.log(routers.url(routers.turn))
`)
	rig.Equal(t, "the router in use", printed, "http://well.test")
}

func TestTypeScriptAbortsAStreamAfterACollection(t *testing.T) {
	_, printed := runProgram(t, typeScriptProject(t), "node --expose-gc", "abort.mjs", `
import { setTimeout as sleep } from 'node:timers/promises'
import { Client } from '@torpor-dev/client'
const cancel = new AbortController()
const params = { path: { id: process.argv[2] }, query: { follow: true } }
const { data } = await new Client().api.GET('/v1/actors/{id}/logs', { params, parseAs: 'stream', signal: cancel.signal })
const reading = (async () => { for await (const _ of data); })().catch((error) => console.log(error.name))
for (let i = 0; i < 3; i++) { await sleep(20); gc() }
cancel.abort()
await reading
`)
	rig.Equal(t, "the end of the reading", printed, "AbortError")
}

func TestPythonLosesNoCancellationWhileItConnects(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "cancel.py", `
import asyncio, socket, torpor
async def main():
    silent = socket.create_server(("127.0.0.1", 0))
    for turns in range(40):
        async with torpor.AsyncClient("http://127.0.0.1:%d" % silent.getsockname()[1], "token", retry_for=3600) as client:
            call = asyncio.create_task(client.session("a").status())
            for _ in range(turns):
                await asyncio.sleep(0)
            call.cancel()
            await asyncio.wait([call], timeout=60)
            if not call.cancelled():
                return print("the call went on after", turns, "turns")
    print("all ended")
asyncio.run(main())
`)
	mentions(t, "what it printed", printed, "all ended")
}

func TestPythonGivesNoPartOfAResultOnceItsClientIsClosed(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "closed.py", `
import sys, torpor
with torpor.Client() as client:
    process = client.session(sys.argv[1]).start("sleep 3000")
for read in process.wait, lambda: list(process.output()):
    try:
        print(read())
    except torpor.TorporError as error:
        print(error.code)
`)
	mentions(t, "what it printed", printed, "unconfirmed\nunconfirmed")
}

func TestPythonTellsAReaderOfFlowingOutputThatItsClientIsClosed(t *testing.T) {
	_, printed := runProgram(t, pythonProject(t), "venv/bin/python", "flowing.py", `
import concurrent.futures, sys, torpor
errors = set()
with concurrent.futures.ThreadPoolExecutor() as pool:
    for _ in range(12):
        with torpor.Client() as client:
            output = client.session(sys.argv[1]).start("head -c 20000000 /dev/urandom; sleep 3000").output()
            next(output)
            reading = pool.submit(list, output)
        errors.add(getattr(reading.exception(), "code", repr(reading.exception())))
print(errors)
`)
	mentions(t, "what it printed", printed, "{'unconfirmed'}")
}
