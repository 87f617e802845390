/*
 * What a seal of a node's log proves: one log, its keepers, its node, and whoever ends one of the node's incarnations.
 * journal/node-log.md states the protocol, which is not built yet.
 *
 * An append reaches each keeper at any time, or never. A seal hears any of the keepers. Any number of keepers may
 * restart or lose their disks, at any time. These names add faults, or change the log:
 *
 *   OLD=n      n keepers restart on a disk of any age.
 *   MEMORY=n   n keepers are put back together with their memory, to any age, so that they seem to have lasted.
 *   STALE      Any number are put back with their memory, to before a heartbeat that they had kept up with.
 *   ANCHORS    The log also has a keeper on each of the registry's three disks. OLD and MEMORY then count the store's
 *              keepers. The anchors may all be put back too, unless two of the store's keepers are.
 *   BOTH_KINDS lifts that last bound.
 *   COLD       The seal is a rebuild's, or has an operator's word. It hears every keeper, and needs none to have lasted.
 *              A lost disk then counts among OLD.
 *   RECOVERY   Checks that a seal does not wait for nothing. No disk is lost, and only a log that has a cold seal sees restarts.
 *
 * A seal is one step. A keeper's copy does not grow once it is sealed, so a slow seal finds what one of these does.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifndef OLD
#define OLD 0
#endif
#ifndef MEMORY
#define MEMORY 0
#endif
#ifndef KEEPERS
#define KEEPERS 4 /* or 3, in a cluster of three machines */
#endif
#ifdef ANCHORS
#define COPIES (KEEPERS + 3)
#else
#define COPIES KEEPERS
#endif

hidden byte atMostOnce = 1, oneIncarnation = 1, sealEnds = 1;

#define UNKNOWN 0   /* The keeper does not know the log. */
#define RESTARTED 1 /* It has found the log on its disk, and so takes it to be sealed. */
#if defined(ANCHORS) && !defined(NO_COLD_SEAL)
#define SEALED RESTARTED /* A seal with anchors does not tell the two apart. */
#else
#define SEALED 2
#endif
#define OPEN 3

typedef Copy {
	byte state = OPEN;
	byte length;    /* A copy is a prefix of the log. */
	byte acked;     /* the length that the node has heard from this keeper */
	byte beat;      /* acked, as the last heartbeat has it */
	bool keptUp;    /* for STALE only: the keeper had all of the log at that heartbeat */
}
Copy copy[COPIES];  /* The anchors come last. */

byte sent;          /* the length of the log, in the node's memory */
bool beaten;
bool ended;
byte found;         /* the length that the incarnation was ended with */
byte old, memory;   /* They are not counted if every keeper may be struck. */
byte forgotten;     /* with ANCHORS: how many times the store's keepers have been put back, up to 2 */
bool anchorsOld;

#define AMONG_KEEPERS(is) (is(0) + is(1) + is(2) + (KEEPERS == 4 && is(KEEPERS - 1)))
#define AMONG_ANCHORS(is) (is(KEEPERS) + is(KEEPERS + 1) + is(KEEPERS + 2))

#ifdef NO_THIRD_COPY
#define ENOUGH_KEEPERS 2
#else
#define ENOUGH_KEEPERS 3
#endif
#ifdef NO_SECOND_ANCHOR
#define ENOUGH_ANCHORS 1
#else
#define ENOUGH_ANCHORS 2
#endif
#ifdef ANCHORS
#define QUORUM(is) (AMONG_KEEPERS(is) >= ENOUGH_KEEPERS && AMONG_ANCHORS(is) >= ENOUGH_ANCHORS)
#else
#define QUORUM(is) (AMONG_KEEPERS(is) >= ENOUGH_KEEPERS)
#endif

/* The node gives up on a keeper that has less than it once acknowledged. */
#ifdef NO_DOUBTING_A_SHORTER_COPY
#define ANSWERS(k) (copy[k].state == OPEN)
#else
#define ANSWERS(k) (copy[k].state == OPEN && copy[k].length >= copy[k].acked)
#endif
#define ACKED_MORE(k) (copy[k].acked > found)
#define ACKED_ALL(k) (copy[k].acked == sent)
#if defined(NO_ANCHORS_IN_THE_CHECK)
#define CHECK_PASSES (AMONG_KEEPERS(ANSWERS) >= ENOUGH_KEEPERS)
#else
#define CHECK_PASSES QUORUM(ANSWERS)
#endif

/* What a seal makes of the keepers that it has heard. */
#define HEARD(k) (heard >> (k) & 1)
#if defined(NO_LENGTHS_IN_THE_HEARTBEAT) || defined(NO_LENGTH_FOR_EACH_KEEPER)
#define HAS_THE_BEAT(k) true
#else
#define HAS_THE_BEAT(k) (copy[k].length >= copy[k].beat)
#endif
#ifdef NO_DOUBTING_THE_EMPTY
#define WITNESS(k) (HEARD(k) && HAS_THE_BEAT(k))
#else
#define WITNESS(k) (HEARD(k) && copy[k].state != UNKNOWN && HAS_THE_BEAT(k))
#endif
#define LASTED(k) (WITNESS(k) && copy[k].state != RESTARTED)

#ifdef NO_THIRD_WITNESS
#define WITNESSES (KEEPERS - 2)
#else
#define WITNESSES (KEEPERS - 1)
#endif
#if defined(NO_PROOF)
#define PROOF true /* This was the prototype's rule. */
#elif defined(NO_COLD_SEAL)
#define PROOF (AMONG_KEEPERS(LASTED) >= 2)
#elif defined(ANCHORS)
#define PROOF (AMONG_ANCHORS(WITNESS) >= 2)
#elif defined(COLD) && defined(NO_HEARING_ALL)
#define PROOF true
#elif defined(COLD)
#define PROOF (AMONG_KEEPERS(HEARD) == KEEPERS)
#else
#define PROOF (AMONG_KEEPERS(LASTED) >= 2)
#endif
#ifdef NO_LENGTH_FOR_EACH_KEEPER
#define BEAT_IS_FOUND(k) (longest >= copy[k].beat)
#define WHOLE (AMONG_KEEPERS(WITNESS) >= WITNESSES && PROOF && AMONG_KEEPERS(BEAT_IS_FOUND) == KEEPERS)
#else
#define WHOLE (AMONG_KEEPERS(WITNESS) >= WITNESSES && PROOF)
#endif
/* A DELETE needs none of the log's entries, but only that no check passes again. */
#ifdef ANCHORS
#define HEARD_ENOUGH (AMONG_KEEPERS(HEARD) >= KEEPERS - 1 && AMONG_ANCHORS(HEARD) >= 2)
#elif defined(COLD)
#define HEARD_ENOUGH (AMONG_KEEPERS(HEARD) == KEEPERS)
#else
#define HEARD_ENOUGH (AMONG_KEEPERS(HEARD) >= KEEPERS - 1)
#endif
#ifdef NO_QUORUM_FOR_DELETE
#define FENCED (AMONG_KEEPERS(HEARD) >= 1)
#else
#define FENCED HEARD_ENOUGH
#endif

hidden byte i, j, longest;
hidden Copy spare;

inline assign(to, from) {
	to.state = from.state; to.length = from.length; to.acked = from.acked; to.beat = from.beat; to.keptUp = from.keptUp
}

/* Keepers of one kind are alike, so each step ends by sorting them. That only spares the search their permutations. */
#define RANK(c) (c.state << 7 | c.length << 5 | c.acked << 3 | c.beat << 1 | c.keptUp)
inline endStep() {
	for (i : 1 .. KEEPERS - 1) {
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
	copy[k].state = (copy[k].state == UNKNOWN && to == RESTARTED -> UNKNOWN : to);
	copy[k].length = length
}

inline strike(count, bound, to) {
	select (length : 0 .. copy[k].length);
	count = count + (bound < KEEPERS);
	forgotten = forgotten + (COPIES > KEEPERS && forgotten < 2);
	putBack(to)
}

#ifdef NO_SEALING_AT_RESTART
#define AFTER_RESTART OPEN
#else
#define AFTER_RESTART RESTARTED
#endif
#ifdef BOTH_KINDS
#define KEEPER_MAY_FORGET true
#define ANCHOR_MAY_FORGET true
#else
#define KEEPER_MAY_FORGET (!anchorsOld || forgotten == 0)
#define ANCHOR_MAY_FORGET (forgotten < 2)
#endif

active proctype steps() {
	byte k, heard, length;
end:	do
	:: d_step { sent < ENTRIES -> sent++ }
#ifdef STALE
	/* The first entry is the empty one that comes before a heartbeat. */
#ifdef NO_EMPTY_ENTRY
	:: d_step { !beaten ->
#else
	:: d_step { !beaten && sent > 0 && QUORUM(ACKED_ALL) ->
#endif
		beaten = true;
		for (i : 0 .. COPIES - 1) { copy[i].beat = copy[i].acked; copy[i].keptUp = ACKED_ALL(i) }
		endStep()
	   }
#endif

	/* A step of one keeper. */
	:: atomic { select (k : 0 .. COPIES - 1);
		if
		:: ANSWERS(k) && copy[k].length < sent ->
			copy[k].length++;
			if
			:: copy[k].acked = copy[k].length
#ifdef STALE
			:: true /* The answer is lost. That can only matter to a heartbeat. */
#endif
			fi
#if !defined(RECOVERY) || defined(ANCHORS) || defined(COLD)
		:: copy[k].state > RESTARTED -> copy[k].state = RESTARTED
#endif
#ifndef RECOVERY
#ifdef COLD
		:: old < OLD -> old++; putBack(UNKNOWN)
#else
		:: copy[k].state != UNKNOWN -> putBack(UNKNOWN)
#endif
#ifdef NO_NAMING_THE_PROCESS
		/* The call that opened the log arrives again, at a keeper that has lost its disk. */
		:: copy[k].state == UNKNOWN -> putBack(OPEN)
#endif
		:: k < KEEPERS && old < OLD && KEEPER_MAY_FORGET -> strike(old, OLD, AFTER_RESTART)
		:: k < KEEPERS && memory < MEMORY && KEEPER_MAY_FORGET -> strike(memory, MEMORY, OPEN)
		:: k >= KEEPERS && ANCHOR_MAY_FORGET -> select (length : 0 .. copy[k].length); anchorsOld = true; putBack(OPEN)
		:: copy[k].keptUp -> putBack(OPEN)
#endif
		:: else
		fi;
		d_step { endStep() }
	   }

	/* A reap or a rebuild, or else a DELETE. */
	:: atomic { !ended ->
#ifdef ANCHORS
		/* A seal that misses two keepers, or two anchors, ends nothing. */
		select (k : 0 .. KEEPERS); heard = ((1 << KEEPERS) - 1) & ~(1 << k);
		select (k : 0 .. 3); heard = heard | (7 & ~(1 << k)) << KEEPERS;
#else
		select (heard : 0 .. (1 << KEEPERS) - 1);
#endif
		d_step {
			longest = 0;
			for (i : 0 .. COPIES - 1) { longest = (HEARD(i) && copy[i].length > longest -> copy[i].length : longest) }
#ifdef RECOVERY
			assert(sealEnds && (WHOLE || !HEARD_ENOUGH));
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
