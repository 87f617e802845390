"""Does what each line of its input says through the Python client, and prints the outcome. See driver_test.go."""
import asyncio
import hashlib
import inspect
import json
import sys

import torpor

loop = asyncio.new_event_loop()
client = None
sessions = {}
answers = []
rollback = None


def done(value):
    return loop.run_until_complete(value) if inspect.isawaitable(value) else value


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
        case "fork" | "snapshot" | "rewind" | "cancel timer" | "remove":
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
            process = done(s.start(Text))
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
