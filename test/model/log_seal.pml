/*
 * What a seal of a node's log proves: one log, its keepers and anchors, its node, and whoever ends one of the node's incarnations.
 * journal/node-log.md states the protocol, and internal/nodelog/seal.go has these proofs.
 *
 * An append reaches each copy at any time, or never. A seal hears any of the copies. Any number of them may restart or lose their
 * disks, at any time. A copy may also forget: it is put back to any age, with or without its memory, so that it may be open again.
 * Either all keepers may forget, or else all anchors and one keeper. These names change the faults, the log or the seal:
 *
 *   KEEPERS=n, ANCHORS=n  The log has so many of each.
 *   BOTH_KINDS  Any copies may forget.
 *   STALE       Any copies may also restart on old disks, once a heartbeat has had all that was acknowledged.
 *   OLDER       Any copies may also be put back, even with their memory, to less than a heartbeat says of them. That may come at any time.
 *   ALL_HEARD   The seal may use the proof for which everybody must answer. A lost disk then counts as forgetting.
 *   LASTED      The seal may do with a keeper fewer if the anchors have never restarted. A member's memory is then put back only if
 *               no keeper forgets: a node's check of a registry whose members have lasted does not wait for silent servers either.
 *   REBUILD=n   The seal is a rebuild's, which trusts no anchor. n keepers may have old or empty disks.
 *   RECOVERY    Checks that a seal does not wait for nothing. There are only restarts.
 *
 * A seal is one step. A copy does not grow once it is sealed, so a slow seal finds what one of these does.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifndef KEEPERS
#define KEEPERS 4
#endif
#ifndef ANCHORS
#define ANCHORS 3
#endif
#define COPIES (KEEPERS + ANCHORS)

hidden byte atMostOnce = 1, oneIncarnation = 1, sealEnds = 1;

#define UNKNOWN 0 /* The keeper does not know the log. */
#define SEALED 1  /* It was asked to seal the log, or has found it on its disk. */
#define OPEN 2

typedef Copy {
	byte state = OPEN;
	byte length;    /* A copy is a prefix of the log. */
	byte acked;     /* the length that the node has heard from this keeper */
	byte beat;      /* acked, as the last heartbeat has it */
}
Copy copy[COPIES];  /* The anchors come last. */

byte sent;          /* the length of the log, in the node's memory */
bool beaten;
bool ended;
byte found;         /* the length that the incarnation was ended with */
byte forgotten;     /* how many times keepers have forgotten, for as long as that matters */
bool anchorsOld, anchorsSeemToLast;

#define AMONG_KEEPERS(is) (is(0) + (KEEPERS > 1 && is(1 % KEEPERS)) + (KEEPERS > 2 && is(2 % KEEPERS)) + (KEEPERS > 3 && is(3 % KEEPERS)))
#define AMONG_ANCHORS(is) (is(KEEPERS) + (ANCHORS > 1 && is(COPIES - 1)) + (ANCHORS > 2 && is(COPIES - 2)))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

#define KEEPERS_QUORUM MIN(3, KEEPERS)
#define ANCHORS_QUORUM MIN(2, ANCHORS)
#if defined(NO_THIRD_COPY)
#define QUORUM(is) (AMONG_KEEPERS(is) >= 2 && AMONG_ANCHORS(is) >= ANCHORS_QUORUM)
#elif defined(NO_SECOND_ANCHOR)
#define QUORUM(is) (AMONG_KEEPERS(is) >= KEEPERS_QUORUM && AMONG_ANCHORS(is) >= 1)
#else
#define QUORUM(is) (AMONG_KEEPERS(is) >= KEEPERS_QUORUM && AMONG_ANCHORS(is) >= ANCHORS_QUORUM)
#endif
/* So many copies have one in common with every quorum. */
#define KEEPERS_OVERLAP (KEEPERS - KEEPERS_QUORUM + 1)
#define ANCHORS_OVERLAP (ANCHORS - ANCHORS_QUORUM + 1)
#if defined(NO_THIRD_WITNESS) || defined(NO_LASTING)
#define SEAL_QUORUM(is) (AMONG_KEEPERS(is) >= KEEPERS_OVERLAP && AMONG_ANCHORS(is) >= ANCHORS_OVERLAP)
#elif defined(LASTED)
#define HAS_LASTED(k) (HEARD(k) && copy[k].state == OPEN)
#define SEAL_QUORUM(is) (AMONG_ANCHORS(is) >= ANCHORS_OVERLAP && \
	AMONG_KEEPERS(is) >= MIN(KEEPERS_OVERLAP + (AMONG_ANCHORS(HAS_LASTED) < ANCHORS_OVERLAP), KEEPERS))
#else
#define SEAL_QUORUM(is) (AMONG_KEEPERS(is) >= MIN(KEEPERS_OVERLAP + 1, KEEPERS) && AMONG_ANCHORS(is) >= ANCHORS_OVERLAP)
#endif

/* A keeper that has less than it once acknowledged is out of step with its connection, which then fails. */
#ifdef NO_DOUBTING_A_SHORTER_COPY
#define ANSWERS(k) (copy[k].state == OPEN)
#else
#define ANSWERS(k) (copy[k].state == OPEN && copy[k].length >= copy[k].acked)
#endif
#define ACKED_MORE(k) (copy[k].acked > found)
#define ACKED_ALL(k) (copy[k].acked == ENTRIES)
#ifdef NO_ANCHORS_IN_THE_CHECK
#define CHECK_PASSES (AMONG_KEEPERS(ANSWERS) >= KEEPERS_QUORUM)
#else
#define CHECK_PASSES QUORUM(ANSWERS)
#endif

/* What a seal makes of the copies that it has heard. */
#define HEARD(k) (heard >> (k) & 1)
#ifdef NO_LENGTHS_IN_THE_HEARTBEAT
#define HAS_THE_BEAT(k) true
#elif defined(NO_LENGTH_FOR_EACH_KEEPER)
#define BEAT_IS_FOUND(k) (longest >= copy[k].beat)
#define HAS_THE_BEAT(k) beatsFound
#else
#define HAS_THE_BEAT(k) (copy[k].length >= copy[k].beat)
#endif
#ifdef NO_DOUBTING_THE_EMPTY
#define WITNESS(k) (HEARD(k) && HAS_THE_BEAT(k))
#elif defined(NO_TRUSTING_THE_RESTARTED)
#define WITNESS(k) (HEARD(k) && copy[k].state == OPEN && HAS_THE_BEAT(k))
#else
#define WITNESS(k) (HEARD(k) && copy[k].state != UNKNOWN && HAS_THE_BEAT(k))
#endif

#ifdef NO_HEARING_ALL
#define NOBODY_IS_SILENT true
#elif defined(REBUILD)
#define NOBODY_IS_SILENT (AMONG_KEEPERS(HEARD) == KEEPERS)
#else
#define NOBODY_IS_SILENT (heard == (1 << COPIES) - 1)
#endif
#if defined(REBUILD)
#define WHOLE (NOBODY_IS_SILENT && AMONG_KEEPERS(WITNESS) >= KEEPERS_OVERLAP)
#elif defined(ALL_HEARD)
#define WHOLE (SEAL_QUORUM(WITNESS) || \
	NOBODY_IS_SILENT && (AMONG_KEEPERS(WITNESS) >= KEEPERS_OVERLAP || AMONG_ANCHORS(WITNESS) >= ANCHORS_OVERLAP))
#elif defined(NO_PROOF)
#define WHOLE (AMONG_KEEPERS(WITNESS) > KEEPERS_OVERLAP) /* This was the prototype's rule. */
#else
#define WHOLE SEAL_QUORUM(WITNESS)
#endif
/* A DELETE needs none of the log's entries, but only that no check passes again. */
#ifdef NO_QUORUM_FOR_DELETE
#define FENCED (AMONG_KEEPERS(HEARD) >= 1)
#else
#define FENCED SEAL_QUORUM(HEARD)
#endif

hidden byte i, j, longest, beatsFound;
hidden Copy spare;

inline assign(to, from) {
	to.state = from.state; to.length = from.length; to.acked = from.acked; to.beat = from.beat
}

/* Keepers of one kind are alike, so each step ends by sorting them. That only spares the search their permutations. */
#define RANK(c) (c.state << 7 | c.length << 5 | c.acked << 3 | c.beat << 1)
inline endStep() {
	for (i : 1 .. 3) {
		for (j : 1 .. COPIES - 1) {
			if
			:: j != KEEPERS && RANK(copy[j - 1]) > RANK(copy[j]) ->
				assign(spare, copy[j]); assign(copy[j], copy[j - 1]); assign(copy[j - 1], spare)
			:: else
			fi
		}
	}
	assert(atMostOnce && !(ended && QUORUM(ACKED_MORE)));
	assert(oneIncarnation && !(ended && CHECK_PASSES));
	k = 0; heard = 0; length = 0
}

inline sealHeard() {
	for (i : 0 .. COPIES - 1) {
#ifndef NO_SEALING
		copy[i].state = (HEARD(i) && copy[i].state == OPEN -> SEALED : copy[i].state);
#endif
		skip
	}
}

inline putBack(to) {
	copy[k].state = (copy[k].state == UNKNOWN && to == SEALED -> UNKNOWN : to);
	copy[k].length = length
}

#ifdef NO_SEALING_AT_RESTART
#define AFTER_RESTART OPEN
#else
#define AFTER_RESTART SEALED
#endif

/* A lone node's one keeper is its whole store. */
#define TOO_MANY MIN(2, KEEPERS)
#if defined(REBUILD)
#define MAY_FORGET (k < KEEPERS && forgotten < REBUILD)
#define COUNTED REBUILD
#elif defined(BOTH_KINDS)
#define MAY_FORGET true
#define COUNTED 0
#else
#define MAY_FORGET (k < KEEPERS -> !anchorsOld || !anchorsSeemToLast && forgotten + 1 < TOO_MANY : forgotten < TOO_MANY)
#define COUNTED TOO_MANY
#endif

#ifdef OLDER
#define MAY_BEAT true
#else
#define MAY_BEAT QUORUM(ACKED_ALL)
#endif

inline forget(to) {
	forgotten = forgotten + (k < KEEPERS && forgotten < COUNTED);
	anchorsOld = anchorsOld || k >= KEEPERS;
	putBack(to)
}

active proctype steps() {
	byte k, heard, length;
end:	do
	:: d_step { sent < ENTRIES -> sent++ }
#if defined(STALE) || defined(OLDER)
	:: d_step { !beaten && MAY_BEAT ->
		beaten = true;
		for (i : 0 .. COPIES - 1) { copy[i].beat = copy[i].acked }
		endStep()
	   }
#endif

	/* A step of one copy. */
	:: atomic { select (k : 0 .. COPIES - 1);
		if
		:: ANSWERS(k) && copy[k].length < sent -> copy[k].length++; copy[k].acked = copy[k].length
		:: copy[k].state != UNKNOWN -> copy[k].state = AFTER_RESTART
#ifndef RECOVERY
#if defined(REBUILD) || defined(ALL_HEARD)
		:: MAY_FORGET -> forget(UNKNOWN)
#else
		:: putBack(UNKNOWN)
#endif
#ifdef NO_NAMING_THE_PROCESS
		/* The call that opened the log arrives again, at a keeper that has lost its disk. */
		:: copy[k].state == UNKNOWN -> putBack(OPEN)
#endif
		:: MAY_FORGET -> select (length : 0 .. copy[k].length); forget(SEALED)
#ifdef LASTED
		:: k < KEEPERS && MAY_FORGET -> select (length : 0 .. copy[k].length); forget(OPEN)
		:: k >= KEEPERS && forgotten == 0 -> select (length : 0 .. copy[k].length); anchorsSeemToLast = true; forget(OPEN)
#elif !defined(REBUILD)
		:: MAY_FORGET -> select (length : 0 .. copy[k].length); forget(OPEN)
#endif
#ifdef OLDER
		:: copy[k].beat > 0 -> select (length : 0 .. copy[k].beat - 1); putBack(OPEN)
#else
		:: beaten -> select (length : 0 .. copy[k].length); putBack(SEALED)
#endif
#endif
		:: else
		fi;
		d_step { endStep() }
	   }

	/* A reap or a rebuild, or else a DELETE. */
	:: atomic { !ended ->
#if defined(NO_PROOF) || defined(NO_HEARING_ALL) || defined(NO_QUORUM_FOR_DELETE) || defined(NO_THIRD_WITNESS) || defined(LASTED)
		select (heard : 0 .. (1 << COPIES) - 1);
#elif defined(REBUILD)
		heard = (1 << KEEPERS) - 1;
#else
		/* A seal that misses two keepers, or two anchors, ends nothing. */
		select (k : 0 .. KEEPERS); heard = ((1 << KEEPERS) - 1) & ~(1 << k);
		select (k : 0 .. ANCHORS); heard = heard | (((1 << ANCHORS) - 1) & ~(1 << k)) << KEEPERS;
#endif
		d_step {
			longest = 0;
			for (i : 0 .. COPIES - 1) { longest = (HEARD(i) && copy[i].length > longest -> copy[i].length : longest) }
#ifdef NO_LENGTH_FOR_EACH_KEEPER
			beatsFound = (AMONG_KEEPERS(BEAT_IS_FOUND) + AMONG_ANCHORS(BEAT_IS_FOUND) == COPIES);
#endif
#ifdef RECOVERY
			assert(sealEnds && (WHOLE || !SEAL_QUORUM(HEARD)));
#endif
			if
			:: WHOLE -> sealHeard(); ended = true; found = longest; endStep()
			:: !WHOLE && FENCED -> sealHeard(); ended = true; found = ENTRIES; endStep()
			:: else -> k = 0; heard = 0
			fi
		}
	   }
	od
}
