"""Does what each line of its input says through the Python client, and prints the outcome. See driver_test.go."""
import asyncio
import contextlib
import hashlib
import inspect
import json
import os
import signal
import sys
import threading
import time
import traceback

import torpor

loop = asyncio.new_event_loop()
client = None
sessions = {}
answers = []
rollback = None


def done(value):
    return loop.run_until_complete(value) if inspect.isawaitable(value) else value


def cancelled(call, is_time):
    """Cancels a call as its users would: a task by `cancel`, and a blocking call by Ctrl-C."""
    def when_it_is_time(cancel):
        while not is_time():
            time.sleep(0.01)
        cancel()

    if sys.argv[1] == "AsyncClient":
        task = loop.create_task(call())
        threading.Thread(target=when_it_is_time, args=[lambda: loop.call_soon_threadsafe(task.cancel)]).start()
        with contextlib.suppress(asyncio.CancelledError):
            done(task)
        return
    signal.signal(signal.SIGINT, signal.default_int_handler)
    main = threading.get_ident()

    def interrupt():  # Ctrl-C must find the call waiting, and not this program's own code.
        while not any(frame.f_code.co_name == "result" for frame, _ in traceback.walk_stack(sys._current_frames()[main])):
            time.sleep(0.01)
        time.sleep(0.01)
        signal.pthread_kill(main, signal.SIGINT)

    threading.Thread(target=when_it_is_time, args=[interrupt]).start()
    with contextlib.suppress(KeyboardInterrupt):
        call()


def read_and_wait(process):
    if sys.argv[1] == "Client":
        pieces = []
        output = process.output()
        pieces.append(next(output).data)
        ended = process.wait()
        return ended, pieces + [piece.data for piece in output]

    async def read():
        return [await asyncio.sleep(0.001, piece.data) async for piece in process.output()]

    async def both():
        pieces, ended = await asyncio.gather(read(), process.wait())
        return ended, pieces
    return done(both())


def result(r):
    return {"Exit": -1 if r.exit_code is None else r.exit_code, "TimedOut": r.timed_out, "Text": r.stdout[:1000].decode(errors="replace"),
            "Stderr": r.stderr.decode(), "Sum": hashlib.sha256(r.stdout).hexdigest()}


def perform(Op, ID="", Name="", Text="", Key="", Durable=False, File="", Seconds=0, Env=None, PID=0, URLs=None):
    global client
    if Op == "connect":
        client = getattr(torpor, sys.argv[1])(URLs, Text, retry_for=Seconds)
        sessions.clear()
        answers.clear()
        return
    if Op == "accept put back":
        sessions.clear()
        return done(client.accept_put_back())
    if Op == "create":
        sessions[ID] = done(client.create(ID, Name))
        return
    if Op == "new session" or ID not in sessions:
        sessions[ID] = client.session(ID)
    s = sessions[ID]
    match Op:
        case "call":
            answer = done(s.call("POST", Name, content=Text, key=Key or None, durable=Durable))
            answers.append(answer)
            return {"Status": answer.status_code, "Text": answer.text, "Replayed": "torpor-replayed" in answer.headers}
        case "accept":
            done(s.accept(rollback))
        case "fork":
            sessions[Name], = done(s.fork(Name))
        case "delete by id":
            done(client.api.delete_actor(ID))
        case "delete snapshot":
            done(client.api.delete_template(Name))
        case "feed":
            done(done(s.start(Text, stdin=True)).write("input"))
        case "run until":
            cancelled(lambda: s.run(Text), lambda: os.path.exists(File))
        case "wait twice":
            process = done(s.start(Text, stdin=True))
            deadline = time.monotonic() + Seconds
            cancelled(process.wait, lambda: time.monotonic() > deadline)
            done(process.close_stdin())
            return result(done(process.wait()))
        case "read and wait":
            ended, pieces = read_and_wait(done(s.start(Text)))
            return {"Exit": ended.exit_code, "Sum": hashlib.sha256(b"".join(pieces)).hexdigest()}
        case "snapshot" | "rewind" | "cancel timer" | "remove":
            done(getattr(s, Op.replace(" ", "_"))(Name))
        case "pause" | "reboot" | "delete" | "save":
            done(getattr(s, Op)())
        case "rebase":
            done(s.rebase(Name, Text))
        case "timers":
            return {"Text": " ".join(timer["name"] for timer in done(s.timers()))}
        case "list":
            return {"Text": " ".join(f"{e.name}:{e.type}:{e.size}" for e in done(s.list_files(Name)))}
        case "run":
            stdin = open(File, "rb").read() if File else None
            return result(done(s.run(Text, stdin=stdin, cwd=Name or None, env=Env, timeout=Seconds or None)))
        case "detach":
            process = done(s.start(Text, timeout=Seconds or None))
            done(process.detach())
            return {"PID": process.pid}
        case "attach":
            return result(done(done(s.attach(PID)).wait()))
        case "write":
            with open(File, "rb") as file:
                done(s.write_file(Name, file))
        case "read":
            return {"Sum": hashlib.sha256(done(s.read_file(Name))).hexdigest()}


for line in sys.stdin:
    try:
        out = perform(**json.loads(line)) or {}
    except torpor.RollbackError as e:
        rollback = e
        out = {"Error": "rollback", "Code": e.code, "Detail": str(e), "Undid": [e.undid(a) for a in answers]}
    except torpor.TorporError as e:
        out = {"Error": "put back" if e.put_back else "refusal", "Code": e.code, "Detail": str(e), "Key": e.key}
    except torpor.AgentError as e:
        out = {"Error": "agent", "Code": e.code, "Detail": str(e)}
    except ValueError as e:
        out = {"Error": "input", "Detail": str(e)}
    print(json.dumps(out), flush=True)
