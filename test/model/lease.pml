/*
 * One actor, two nodes, the registry and the collector: internal/policy/ownership, and its callers.
 *
 * Any process may stall between any two steps, for any time; a node that has crashed is one that
 * stalls for ever. A transaction arrives at any time after it is sent, any number of times, or
 * never. Leases end and are taken again at any time. A guest may
 * crash at any time, and a client may repeat any request to any node.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef LIVES
#define LIVES 3      /* incarnations */
#endif
#ifndef DELIVERIES
#define DELIVERIES 2
#endif
#ifndef SAVES
#define SAVES 2      /* in all; an incarnation makes two at most */
#endif
#define IDS 2
#define BIT(n) (1 << (n))

/* These are never false. They put a name in the message of an assertion that fails. */
hidden byte oneIncarnation = 1, atMostOnce = 1, noSilentRollback = 1, newestCheckpoint = 1,
	epochsOnlyRise = 1, headIsWhole = 1, refusedIsRefused = 1;

/* A save writes one pack. Packs are numbered in the order of their names, two to a fence. */
#ifdef NO_FENCE_IN_NAMES
#define FIRST_PACK(fence) 0
#else
#define FIRST_PACK(fence) ((fence) / 2 * 2)
#endif
#define FIRST_ORPHAN(r) (r.head > FIRST_PACK(r.fence) -> r.head : FIRST_PACK(r.fence))

typedef Record {
	byte revision, stamp, fence, holder, epoch, seq, rollbacks;
	bool unsaved;
	byte head;            /* 1 + the manifest's pack, or 0 */
	byte packs;           /* the set that the head names */
	byte effects, ledger; /* sets of ids, inside the head */
}

typedef Step {
	Record r;             /* the new value, with the old revision */
	byte alive;           /* a node */
	byte add, clear;      /* 1 + an id; a seq */
	byte garbage;         /* a set of packs */
	byte parent;          /* for the checks only: the head that the sender built on */
	bool sent, disowned;  /* disowned: its sender has told a client that it never happened */
}

Record record;
byte entry[IDS];              /* the seq that spent each id, or 0 */
bool lease[3] = true;
Step step[3];                 /* by node; step[0] is a router's */

byte stored;                  /* packs that the store has synced */
byte doomed;                  /* packs that the collector may delete, now or at any later time */

/* What clients and guests have seen. */
byte deliveries, saves, delivered;
byte seenFence, seenEpoch, seenRollbacks, seenEffects;

inline copyRecord(to, from) {
	to.revision = from.revision; to.stamp = from.stamp; to.fence = from.fence; to.holder = from.holder;
	to.epoch = from.epoch; to.seq = from.seq; to.rollbacks = from.rollbacks; to.unsaved = from.unsaved;
	to.head = from.head; to.packs = from.packs; to.effects = from.effects; to.ledger = from.ledger
}

inline reset(s) {
	s.alive = 0; s.add = 0; s.clear = 0; s.garbage = 0; s.parent = 0; s.sent = false; s.disowned = false
}

inline forget(s) {
	reset(s);
	s.r.revision = 0; s.r.stamp = 0; s.r.fence = 0; s.r.holder = 0; s.r.epoch = 0; s.r.seq = 0; s.r.rollbacks = 0;
	s.r.unsaved = false; s.r.head = 0; s.r.packs = 0; s.r.effects = 0; s.r.ledger = 0
}

#ifdef NO_REVISION
#define CURRENT(s) (record.stamp != s.r.stamp || record.revision <= s.r.revision)
#else
#define CURRENT(s) (record.revision == s.r.revision)
#endif
#ifdef NO_LEASES
#define HAS_LEASE(n) true
#define MAY_REAP true
#else
#define HAS_LEASE(n) lease[n]
#define MAY_REAP !lease[record.holder]
#endif
#define HOLDS(s) (s.sent && CURRENT(s) && (!s.alive || HAS_LEASE(s.alive)))

/* The scrubber condemns what the head does not name, below the holder's first orphan. */
inline scrub(named) {
#ifdef NO_SPARING_THE_HOLDER
	doomed = doomed | stored & ~named;
#else
	doomed = doomed | (BIT(FIRST_ORPHAN(record)) - 1) & ~named;
#endif
	assert(headIsWhole && !(record.packs & (doomed | ~stored)))
}

inline abandon(s) {
#ifdef NO_SPARING_THE_HEAD
	s.garbage = 3 << FIRST_PACK(s.r.fence);
#else
	s.garbage = (3 << FIRST_PACK(s.r.fence)) & ~(BIT(FIRST_ORPHAN(s.r)) - 1);
#endif
#ifndef NO_COUNTING
	s.r.rollbacks = s.r.rollbacks + s.r.unsaved;
#endif
	s.r.unsaved = false; s.r.fence++; s.r.holder = 0
}

/* A scrub follows every step at once. One that comes later can only condemn less. */
inline transact(s) {
	assert(newestCheckpoint && s.parent == record.head);
	assert(refusedIsRefused && !s.disowned);
	revision = record.revision + 1;
	copyRecord(record, s.r);
	record.revision = revision;
	revision = 0;
	if :: s.add -> entry[s.add - 1] = s.r.seq :: else fi;
	if :: entry[0] <= s.clear -> entry[0] = 0 :: else fi;
	if :: entry[1] <= s.clear -> entry[1] = 0 :: else fi;
	doomed = doomed | s.garbage;
	scrub(record.packs)
}

active proctype registry() {
	byte revision;
end:	do
	/* A router reaps. However late that arrives, it holds only if nothing has changed since its read. */
	:: d_step { record.holder && MAY_REAP ->
		copyRecord(step[0].r, record); step[0].r.stamp = 0; step[0].parent = record.head;
		abandon(step[0]); transact(step[0]); forget(step[0])
	   }
	:: d_step { HOLDS(step[1]) -> transact(step[1]) }
	:: d_step { HOLDS(step[2]) -> transact(step[2]) }
#ifndef NO_LEASES
	:: lease[1] = !lease[1]
	:: lease[2] = !lease[2]
#endif
	od
}

#ifdef NO_ONE_READ
active proctype scrubber() {
	byte named;
end:	do :: named = record.packs; d_step { scrub(named); named = 0 } od
}
#endif

#define mine step[me]
#define rec step[me].r

mtype = { activating, delivering, committing, ending };

inline begin(kind) {
	pending = kind; mine.parent = rec.head; rec.stamp = me; mine.sent = true
}

inline dropCut() { cut = false; uploaded = false; cutPack = 0; cutSeq = 0; cutEffects = 0; cutLedger = 0 }

inline stop() {
	forget(mine); dropCut();
	pending = 0; running = false; epoch = 0; effects = 0; ledger = 0; written = 0; request = 0;
	answer = false; madeLate = false; answerEpoch = 0; answerEffects = 0
}

active [2] proctype node() {
	byte me = 1 + _pid % 2;
	mtype pending;                  /* the step that is in doubt */
	bool running;
	byte epoch, effects, ledger, written;
	byte request;                   /* 1 + an id that has been spent, and that the guest has not seen */
	bool answer, madeLate;
	byte answerEpoch, answerEffects;
	bool cut, uploaded;
	byte cutPack, cutSeq, cutEffects, cutLedger;
	byte id;

end:	do
	/* Activate. The record may be out of date by the time that the step arrives. The nodes are alike, so 1 goes first. */
	:: d_step { !running && !pending && !record.holder && record.fence < 2 * LIVES && (record.fence || me == 1 || step[1].sent) ->
		copyRecord(rec, record);
		begin(activating);
		mine.alive = me; rec.holder = me; rec.fence++;
#ifndef NO_NEW_EPOCH
		rec.epoch++;
#endif
	   }
	/* The guest crashes. */
	:: d_step { running && !pending -> running = false; begin(ending); abandon(mine) }

	/* Deliver. */
	:: atomic { running && !pending && !request && !answer && deliveries < DELIVERIES && ledger != BIT(IDS) - 1 ->
		if :: !(ledger & BIT(0)) -> id = 0 :: !(ledger & BIT(1)) && deliveries -> id = 1 fi;
		deliveries++;
		begin(delivering);
		mine.alive = me; mine.add = id + 1; rec.seq++; rec.unsaved = true;
#ifndef NO_RECORDING_EPOCHS
		rec.epoch = epoch;
#endif
#ifdef NO_SPENDING_FIRST
		request = id + 1;
#endif
		id = 0
	   }
	:: d_step { request ->
		assert(atMostOnce && !(delivered & BIT(request - 1)));
		delivered = delivered | BIT(request - 1);
		effects = effects | BIT(request - 1);
		request = 0;
		answer = true; answerEpoch = epoch; answerEffects = effects; madeLate = record.fence != rec.fence;
	   }
	/* Confirm. An answer counts from that moment. */
#if defined(NO_CONFIRM)
	:: d_step { answer && running ->
#elif defined(NO_FENCE_IN_CONFIRM)
	:: d_step { answer && running && HAS_LEASE(me) ->
#else
	:: d_step { answer && running && record.fence == rec.fence && HAS_LEASE(me) ->
#endif
		assert(oneIncarnation && !madeLate);
		assert(epochsOnlyRise && (rec.fence <= seenFence || answerEpoch > seenEpoch));
		assert(noSilentRollback && (rec.rollbacks != seenRollbacks || !(seenEffects & ~answerEffects)));
		seenFence = rec.fence; seenEpoch = answerEpoch; seenRollbacks = rec.rollbacks; seenEffects = answerEffects;
		answer = false; answerEpoch = 0; answerEffects = 0
	   }

	/* Cut, upload and commit. The guest runs on meanwhile. */
	:: d_step { running && !pending && !request && !cut && written < 2 && saves < SAVES ->
		cutPack = FIRST_PACK(rec.fence) + written; written++; saves++; epoch++;
		cut = true; cutSeq = rec.seq; cutEffects = effects; cutLedger = ledger
	   }
	:: d_step { cut && !uploaded ->
		assert(headIsWhole && !(record.packs & BIT(cutPack)));
#ifndef NO_SYNC
		stored = stored | BIT(cutPack);
#endif
		uploaded = true
	   }
	:: atomic { uploaded && running && !pending ->
		begin(committing);
		if
		:: rec.packs -> mine.garbage = rec.packs; rec.packs = 0 /* it has rewritten every page */
		:: true
		fi;
		mine.alive = me; rec.head = cutPack + 1; rec.packs = rec.packs | BIT(cutPack);
		rec.effects = cutEffects; rec.ledger = cutLedger;
		if :: rec.epoch < epoch - 1 -> rec.epoch = epoch - 1 :: else fi;
#ifdef NO_KEEPING_LATER_IDS
		mine.clear = rec.seq;
#else
		mine.clear = cutSeq;
#endif
#ifdef NO_KEEPING_UNSAVED
		rec.unsaved = false;
#else
		rec.unsaved = rec.seq > cutSeq;
#endif
		if
#ifdef NO_RELEASING_ONLY_CLEAN
		:: true ->
#else
		:: rec.seq == cutSeq && !answer ->
#endif
			pending = ending; running = false; rec.fence++; rec.holder = 0; rec.unsaved = false
		:: true
		fi;
		dropCut()
	   }

	/* A step is settled once the revision has moved: it has happened, or it never will. */
	:: d_step { pending && record.revision != rec.revision ->
		if
		:: pending == ending || record.stamp != me -> stop()
		:: else ->
			if
			:: pending == activating ->
				running = true; epoch = rec.epoch; effects = rec.effects; ledger = rec.ledger;
#ifndef NO_LOADING_ENTRIES
				ledger = ledger | (entry[0] > 0) | (entry[1] > 0) << 1
#endif
			:: pending == delivering ->
				ledger = ledger | BIT(mine.add - 1);
#ifndef NO_SPENDING_FIRST
				request = mine.add
#endif
			:: else
			fi;
			rec.revision = record.revision; pending = 0; reset(mine)
		fi
	   }
#ifdef NO_SETTLING
	/* A read shows no change, so the node tells the client that the request was not delivered. */
	:: d_step { pending == delivering && record.revision == rec.revision -> mine.disowned = true }
#endif
	od
}
