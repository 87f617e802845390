/*
 * One incarnation of an actor whose guest waits, takes turns, and calls a server: internal/policy/lifecycle and its callers.
 * lease.pml covers the registry's side, so each of the node's steps there is one step here.
 *
 * The guest, its connection, the upload and the actor's goroutine run side by side, and any may stall for any time.
 * The node may die between any two steps. So what a crash would break is asserted after every step, by `judge`.
 * Deadlines are left out: a call that outlasts one is reset, as documented.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#define CALLS 2
#define REQUESTS 2
#define SAVES 3

/* These are never false. They put a name in the message of an assertion that fails. */
hidden byte noSilentRollback = 1, oneActorOnAWorker = 1, wholeRequests = 1, noCallRepeated = 1, loweredIsSaved = 1;

/* The guest's state, and its copies in the cuts and in the head. */
typedef Progress {
	byte requests, responses; /* how many it has been given, and how many responses it has begun */
	byte calls, answers;      /* how many calls it has begun, and how many answers it has read */
	bool worked;              /* whether it has done work that no request asked for, and written that to its log */
}
Progress guest, cut, head;
Progress localCut; /* It is made while a response has not begun, and is never stored. */

#define SAME(a, b) (a.requests == b.requests && a.responses == b.responses && a.calls == b.calls && a.answers == b.answers && a.worked == b.worked)

inline copy(to, from) {
	to.requests = from.requests; to.responses = from.responses; to.calls = from.calls; to.answers = from.answers; to.worked = from.worked
}

/* A stopped guest is awake and has no worker. It keeps its node's lease, its requests and its connection. */
mtype = { running, stopped, frozen, released };
mtype mode = running;
bool cutLocally, lowered;

/* The one worker, and another actor that wants it. */
mtype = { nobody, thisActor, rival };
mtype worker = thisActor;

/* How far the guest's call has come. It is in use from `begun` until the guest has read the answer. */
mtype = { noCall, heldBack, begun, atServer, answered };
mtype call = noCall;
byte served;          /* how many calls the server has had */
bool shown;           /* whether a reader of the log has seen the guest's work */

/* The record in the registry. A crash raises the count of rollbacks if `unsaved` is set. */
bool unsaved;

/* The actor's goroutine. */
bool dirty = true; /* A guest that has not run since its last cut is not dirty, and is not cut again. */
bool leaving, holdingCalls;
bool saving, uploaded, cutWasBusy;
byte saves;

#define IN_USE (call == begun || call == atServer || call == answered)
#define AWAITING_RESPONSE (guest.requests > guest.responses)
#define BUSY (AWAITING_RESPONSE || call != noCall)
#define AWAKE (mode == running || mode == stopped)
#define RUNNABLE (call == answered || AWAITING_RESPONSE)
#define MARKED (unsaved && (!saving || cutWasBusy))

active proctype judge() {
end:	do
	:: d_step {
		assert(noSilentRollback && (unsaved || head.requests == guest.requests && head.calls >= served && head.answers == guest.answers));
		assert(noSilentRollback && (unsaved || head.worked || !shown));
		assert(wholeRequests && head.requests == head.responses);
		assert(loweredIsSaved && (!lowered || SAME(head, guest) || SAME(localCut, guest)));
		/* The next node restores the head. If the guest has not read an answer there, it will make that call again. */
		assert(noCallRepeated && (mode != released || head.answers >= served))
	   }
	od
}

inline useWorker() { assert(oneActorOnAWorker && worker == thisActor) }

active proctype guestCode() {
end:	do
	:: d_step { mode == running && AWAITING_RESPONSE -> useWorker(); guest.responses++ }
	/* It may call with no request open, as when a timer of its own fires. */
	:: d_step { mode == running && call == noCall && guest.calls < CALLS ->
		useWorker(); guest.calls++; call = (holdingCalls -> heldBack : begun)
	   }
	:: d_step { mode == running && call == answered -> useWorker(); guest.answers++; call = noCall }
	:: d_step { mode == running && !guest.worked -> useWorker(); guest.worked = true }
	od
}

/* The connection goes on while the guest is stopped. A call's bytes leave only once the record says that there is unsaved work. */
active proctype connection() {
end:	do
#ifdef NO_MARKING_FIRST
	:: d_step { AWAKE && call == begun -> call = atServer; served++ }
#else
	:: d_step { AWAKE && call == begun && MARKED -> call = atServer; served++ }
#endif
	:: d_step { AWAKE && call == atServer -> call = answered }
	od
}

active proctype others() {
end:	do
	:: d_step { worker == nobody -> worker = rival }
	:: d_step { worker == rival -> worker = nobody }
	:: d_step { saving && !uploaded -> uploaded = true }
	:: d_step { !leaving -> leaving = true }
#ifdef NO_MARKING_BEFORE_THE_LOG
	:: d_step { guest.worked && !shown -> shown = true }
#else
	:: d_step { guest.worked && !shown && (cut.worked || MARKED) -> shown = true }
#endif
	od
}

inline mark() { unsaved = true; cutWasBusy = saving }

/* A sleep resets the connection. A call that was held back has sent nothing, and is made after the wake. */
inline freeze() {
	if :: mode == running -> worker = nobody :: else fi;
	mode = frozen;
	call = noCall
}

active proctype localActor() {
	bool mayFreeze; /* what it decided on the facts that it last gathered; the guest runs on meanwhile */

end:	do
	:: d_step { !mayFreeze && mode == running && !leaving && !AWAITING_RESPONSE && guest.requests < REQUESTS ->
		guest.requests++; dirty = true; unsaved = true
	   }
	:: d_step { !mayFreeze && AWAKE && IN_USE && !MARKED -> mark() }
	:: d_step { !mayFreeze && mode != released && guest.worked && !cut.worked && !MARKED -> mark() }

	/* Stop a busy guest, because it is blocked or its slice is over. Continue it. */
#ifdef NO_STOPPING_FIRST
	:: d_step { mode == running && BUSY && worker == thisActor -> worker = nobody }
#else
	:: d_step { !mayFreeze && mode == running && BUSY -> mode = stopped; worker = nobody }
#endif
	:: d_step { !mayFreeze && mode == stopped && worker == nobody && (RUNNABLE || !BUSY) ->
		worker = thisActor; mode = running; lowered = false;
#ifndef NO_FORGETTING_THE_LOCAL_CUT
		cutLocally = false;
#endif
#ifndef NO_DIRTYING_AT_CONTINUE
		dirty = true
#endif
	   }

	/* Lower a stopped guest. Only pages that a cut holds can leave RAM. */
	:: d_step { mode == stopped && AWAITING_RESPONSE && !saving -> copy(localCut, guest); cutLocally = true }
#ifdef NO_SAVING_BEFORE_LOWERING
	:: d_step { mode == stopped && !lowered -> lowered = true }
#else
	:: d_step { mode == stopped && !lowered && (!dirty || cutLocally) && !saving -> lowered = true }
#endif

	/* Leave between two calls: hold the next one back, wait for the one in use, and freeze. */
	:: d_step { leaving && !holdingCalls && !AWAITING_RESPONSE -> holdingCalls = true }
#if defined(NO_HOLDING_BACK)
	:: d_step { AWAKE && !mayFreeze && leaving && !AWAITING_RESPONSE && !IN_USE -> mayFreeze = true }
#elif defined(NO_AWAITING_THE_CALL)
	:: d_step { AWAKE && !mayFreeze && holdingCalls -> mayFreeze = true }
#else
	:: d_step { AWAKE && !mayFreeze && holdingCalls && !IN_USE -> mayFreeze = true }
#endif
	:: d_step { mayFreeze -> freeze(); mayFreeze = false }

	/* Cut and commit. Neither needs a worker. */
#ifdef NO_AWAITING_THE_RESPONSE
	:: d_step { !mayFreeze && mode != released && dirty && !saving && saves < SAVES ->
#else
	:: d_step { !mayFreeze && mode != released && dirty && !saving && saves < SAVES && !AWAITING_RESPONSE ->
#endif
#ifndef NO_MARKING_AT_THE_CUT
		unsaved = unsaved || guest.worked != cut.worked;
#endif
		saves++; saving = true; copy(cut, guest);
#ifdef NO_KEEPING_BUSY
		cutWasBusy = false;
#else
		cutWasBusy = BUSY;
#endif
		dirty = mode == running
	   }
	:: d_step { !mayFreeze && uploaded ->
		copy(head, cut);
		unsaved = cutWasBusy || guest.requests > cut.requests;
		saving = false; uploaded = false; cutWasBusy = false
	   }
	:: d_step { mode == frozen && !dirty && !saving -> mode = released; unsaved = false }
	od
}
