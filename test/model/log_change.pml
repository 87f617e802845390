/*
 * One incarnation, while its node changes logs, falls back to the registry, and comes back from it.
 * docs/protocol.md states the protocol.
 *
 * A place is where the node spends request ids: a log, or the registry. A log is one fenced set here, as log_seal.pml allows.
 * An append that fails may still be found by a seal. No lease is ever checked, so the actor may be reaped or deleted at any time.
 * The catalog lags. The registry may be put back to what the catalog has, or be rebuilt from that, while the node runs on.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef PLACES
#define PLACES 3
#endif
#ifndef IDS
#define IDS 1
#endif
#define BIT(n) (1 << (n))

hidden byte atMostOnce = 1, oneIncarnation = 1, noSilentRollback = 1, refusedIsRefused = 1, namedLogExists = 1;

mtype = { open, sealed, freed, inRegistry };
#define DISSOLVED PLACES   /* the registry, when another node has put it in the key */
mtype state[PLACES + 1];   /* 0 until the node first uses it */
byte kept[PLACES + 1];     /* Sets of ids are bit masks. */

typedef Registry {
	bool activated, ended, deleted, rollback;
	byte place;            /* the node's key, which names its log or says that it has none */
	byte head;             /* the ids in the head's ledger */
	byte spent;            /* the ids that the registry itself holds */
}
Registry registry, catalog;
bool rebuilt;              /* The node's registry is no longer the one that counts, and its mark stands still. */
bool endedBefore;          /* The incarnation had ended in that old registry. */
bool lostWrites;           /* The registry has been put back or rebuilt. */
bool awaiting;             /* The dissolver waits for the catalog to have what it has read and written. */

/* What the guest and the clients have seen. */
byte delivered, answered, refused;

/* The node's memory. */
byte current, next;        /* next differs from current during a change */
byte used, live;           /* all the ids that it has taken, and those that it would carry to a new place */
byte pending;              /* an id whose append has no answer yet */
byte output;               /* the id whose answer is at the gate */
bool madeLate;             /* for the checks only: that answer was made after the incarnation had ended */
bool gateClosed;
bool warned;               /* A DELETE may come with no seal, so each confirm reads the registry too. */
byte named;                /* the last place that it has put in the key */
bool cutOff;               /* The registry has lost one of its writes, so its steps on the record fail. */

inline assign(to, from) {
	to.activated = from.activated; to.ended = from.ended; to.deleted = from.deleted; to.rollback = from.rollback;
	to.place = from.place; to.head = from.head; to.spent = from.spent
}

/* As today, a registry that loses writes may forget an id that has only reached the guest. */
#define KNOWN (registry.head | registry.spent)
#define OVER (registry.ended || !registry.activated)
inline promises() {
	assert(atMostOnce && (!OVER || registry.deleted || !((lostWrites -> answered : delivered) & ~KNOWN)));
	assert(noSilentRollback && (!OVER || registry.deleted || !(answered & ~registry.head) || registry.rollback));
	assert(refusedIsRefused && !(refused & KNOWN));
	assert(namedLogExists && state[catalog.place] != freed)
}

#define HOLDS (!cutOff && !registry.ended)
#define TAKES(p) (state[p] == open || state[p] == inRegistry && HOLDS)

inline write(p, ids) {
	if
	:: state[p] == inRegistry -> registry.spent = registry.spent | (ids) & ~registry.head
	:: else -> kept[p] = kept[p] | ids
	fi
}

/* The check of a log needs no disk and no registry. That of the registry is today's: it waits for the catalog to have the id. */
#ifdef NO_CATALOG_IN_THE_FALLBACK
#define RECORDED true
#else
#define RECORDED (output & (catalog.head | catalog.spent))
#endif
#define PASSES(p) (state[p] == open || state[p] == inRegistry && HOLDS && RECORDED)

#if defined(NO_WRITING_TO_THE_OLD)
#define FIRST next
#define SECOND next
#elif defined(NO_WRITING_TO_THE_NEW)
#define FIRST current
#define SECOND current
#else
#define FIRST current
#define SECOND next
#endif
#if defined(NO_HEEDING_THE_WARNING)
#define CHECK_PASSES (PASSES(current) && PASSES(next))
#elif defined(NO_CHECKING_BOTH)
#define CHECK_PASSES ((PASSES(current) || PASSES(next)) && (!warned || HOLDS))
#else
#define CHECK_PASSES (PASSES(current) && PASSES(next) && (!warned || HOLDS))
#endif

proctype requests() {
	byte written;          /* the places that have acknowledged pending */
end:	do
	:: d_step { !pending && !output && !gateClosed && used != BIT(IDS) - 1 ->
		pending = used + 1; used = used | pending; live = live | pending
	   }
	:: d_step { pending && !(written & BIT(FIRST)) && TAKES(FIRST) -> write(FIRST, pending); written = written | BIT(FIRST) }
	:: d_step { pending && !(written & BIT(SECOND)) && TAKES(SECOND) -> write(SECOND, pending); written = written | BIT(SECOND) }
#ifdef NO_SETTLING
	/* The append has timed out, so the node tells the client that its id is not spent. */
	:: d_step { pending -> refused = refused | pending; live = live & ~pending; pending = 0; written = 0 }
#endif
#ifdef NO_APPENDING_FIRST
	:: d_step { pending && !gateClosed ->
#else
	:: d_step { pending && !gateClosed && written & BIT(FIRST) && written & BIT(SECOND) ->
#endif
		delivered = delivered | pending; output = pending; madeLate = registry.ended;
		pending = 0; written = 0;
		promises()
	   }
	/* Confirm. An answer counts from that moment. */
#if defined(NO_CHECK)
	:: d_step { output && !gateClosed && catalog.activated ->
#elif defined(NO_CATALOG_BEFORE_OUTPUT)
	:: d_step { output && !gateClosed && CHECK_PASSES ->
#else
	:: d_step { output && !gateClosed && catalog.activated && CHECK_PASSES ->
#endif
		assert(oneIncarnation && !madeLate);
		answered = answered | output; output = 0;
		promises()
	   }

	/* A commit keeps the actor on this node. */
	:: d_step { HOLDS && delivered & ~registry.head ->
		registry.head = delivered; registry.spent = registry.spent & ~delivered;
#ifdef NO_CATALOG_BEFORE_FORGETTING
		live = live & ~delivered
#endif
	   }
	:: d_step { live & catalog.head -> live = live & ~catalog.head }

	:: d_step { !warned && !gateClosed && !registry.ended && registry.activated && !rebuilt ->
		warned = true; registry.ended = true; registry.deleted = true
	   }

	/* The node ends its own incarnation, for a crash of the guest or a release. That needs no seal. */
	:: d_step { !gateClosed -> gateClosed = true }
#ifdef NO_CLOSING_THE_GATE_FIRST
	:: d_step { HOLDS ->
#else
	:: d_step { HOLDS && gateClosed ->
#endif
		registry.ended = true;
#ifndef NO_IDS_IN_ITS_OWN_END
		registry.spent = (registry.spent | live) & ~registry.head;
#endif
		registry.rollback = registry.spent != 0;
		promises()
	   }
	od
}

proctype changes() {
	byte carried;          /* the ids that it has put in the registry, to fall back */
end:	do
	:: atomic { next < PLACES - 1 ->
		next++;
		if :: state[next] = open :: state[current] != inRegistry -> state[next] = inRegistry fi
	   };
#ifndef NO_CARRYING_OVER
		d_step { TAKES(next) -> write(next, live); carried = (state[next] == inRegistry -> live : 0) };
#endif
#ifndef NO_CATALOG_BEFORE_THE_FALLBACK
		!(carried & ~(catalog.head | catalog.spent));
#endif
		d_step { !rebuilt -> registry.place = next; named = next; carried = 0 };
#ifndef NO_CATALOG_BEFORE_THE_SWITCH
		catalog.place == next;
#endif
		/* It reads the record again, unless the old log is still open. After a rebuild, its old registry may still answer that nothing has changed. */
		d_step {
#ifndef NO_READING_AGAIN
			gateClosed = gateClosed || state[current] != open && (rebuilt -> endedBefore : registry.ended);
#endif
			current = next
		}
	od
}

#if defined(NO_COMPARING_LOGS)
#define SAME_PLACE true
#elif defined(NO_COMPARING_WITH_NO_LOG)
#define SAME_PLACE (registry.place == p || state[p] == inRegistry)
#else
#define SAME_PLACE (registry.place == p)
#endif

inline seal(p) { state[p] = (state[p] == open -> sealed : state[p]) }

/* A reap, a DELETE on another node, or a rebuild's end of the incarnation. The result of a seal may be used at any later time. */
proctype ender() {
	byte p, found;
	bool deleting;
end:	do
	:: atomic { !registry.ended && registry.activated && state[registry.place] != freed ->
		p = registry.place;
		if :: deleting = true :: true fi;
#if defined(NO_SEAL_IN_A_DELETE)
		if :: !deleting -> seal(p) :: else fi;
#elif defined(NO_SEAL_IN_A_REAP)
		if :: deleting -> seal(p) :: else fi;
#else
		seal(p);
#endif
		found = kept[p]
	   };
	   d_step {
		if
		:: !registry.ended && registry.activated && SAME_PLACE ->
			registry.ended = true; registry.deleted = deleting;
			registry.spent = (registry.spent | found) & ~registry.head;
			registry.rollback = registry.spent != 0 || rebuilt;
			promises()
		:: else
		fi;
		p = 0; found = 0; deleting = false
	   }
	od
}

/* Another node moves a log's ids into the registry, and writes "no log". That ends no incarnation. */
proctype dissolver() {
	byte p;
	bool lostBefore;
end:	d_step { state[registry.place] == open || state[registry.place] == sealed ->
		p = registry.place; seal(p); awaiting = true; lostBefore = lostWrites;
#ifndef NO_IDS_IN_DISSOLVING
		registry.spent = registry.spent | (OVER -> 0 : kept[p] & ~registry.head)
#endif
	};
#if defined(NO_TOUCH_IN_DISSOLVING)
end1:	!awaiting;
#elif !defined(NO_CATALOG_IN_DISSOLVING)
end1:	!awaiting && lostWrites == lostBefore; /* It gives up if it has lost touch with the registry. */
#endif
end2:	d_step { registry.place == p && !rebuilt -> registry.place = DISSOLVED; p = 0; lostBefore = false }
}

#ifdef NO_CATALOG_BEFORE_FREEING
#define UNNEEDED(p) (p <= named && registry.place != p)
#else
#define UNNEEDED(p) (p <= named && registry.place != p && catalog.place != p)
#endif

proctype world() {
	byte p;
end:	do
	:: d_step { assign(catalog, registry); awaiting = false }
	/* The registry is put back or rebuilt. Nothing tells the node to stop using its log. */
	:: atomic { !lostWrites ->
		cutOff = !catalog.activated ||
			registry.place != catalog.place || registry.head != catalog.head || registry.spent != catalog.spent;
		assign(registry, catalog); lostWrites = true; madeLate = madeLate && registry.ended;
		if
		:: rebuilt = true; cutOff = true; endedBefore = registry.ended;
#ifdef NO_SEAL_IN_A_REBUILD
			registry.ended = true; registry.rollback = true /* This is what a rebuild does today. */
#endif
		:: true
		fi;
		promises()
	   }
	:: d_step {
		for (p : 0 .. PLACES - 1) {
			if
			:: (state[p] == open || state[p] == sealed) && UNNEEDED(p) -> state[p] = freed; kept[p] = 0
			:: else
			fi
		}
		p = 0; promises()
	   }
	od
}

init {
	atomic {
		registry.activated = true; state[DISSOLVED] = inRegistry;
		if :: state[0] = open :: state[0] = inRegistry fi;
		run requests(); run changes(); run ender(); run dissolver(); run world()
	}
}
