/*
 * The store's objects move from one named set of servers to another, as internal/storage/store/replica/sets.go describes.
 * Two processes each make a move, a third puts an object, and a listing must then find it. Any may stop for good at any step.
 *
 * A set is one place here, since a put's three servers and a listing's three have one in common. An object that has
 * reached fewer is in doubt: each reading may find it or not. Sets that share servers only find more.
 * The listing starts at any set that somebody may have taken for established. That covers a process that was frozen, or is new.
 * Set n is that of mover n. If the first mover knew of the second's set, it would pick a higher id, which is the mirror case.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#define SETS 3
#define BIT(n) (1 << (n))

/* These are the objects, as bits. */
#define PROPOSED(n) BIT((n) - 1)
#define ESTABLISHED(n) BIT((n) + 1)
#define FLAG(n) BIT((n) + 4)
#define SEGMENT BIT(7)

hidden byte keepsConfirmed = 1;

byte begun[SETS];  /* begun has the objects of which some server of the set may have a copy. */
byte stored[SETS]; /* stored has those with three copies. */

/* A layout is the sets in use, as bits. The lowest is the established one. */
#define LOWEST(l) ((l) & 1 -> 0 : ((l) & 2 -> 1 : 2))
#define IS_MOVING(l) ((l) != BIT(LOWEST(l)))

inline maybe(object) {
	if
	:: begun[s] & ~stored[s] & (object) -> found = found | (object)
	:: skip
	fi
}

inline readSet() {
	found = found | stored[s];
	maybe(PROPOSED(1)); maybe(PROPOSED(2)); maybe(ESTABLISHED(1)); maybe(ESTABLISHED(2));
	found = found & ~(FLAG(0) | FLAG(1))
}

inline learn() {
	known = known | (found & PROPOSED(1) && known & 1 -> 2 : 0) | (found & PROPOSED(2) -> 4 : 0);
	known = (found & ESTABLISHED(1) && known & 1 -> known & 4 | 2 : known);
	known = (found & ESTABLISHED(2) -> 4 : known);
	found = found & SEGMENT
}

#define EACH_SET(step) do :: atomic { todo -> s = LOWEST(todo); todo = todo & ~BIT(s); step; s = 0 } :: else -> break od

inline list() {
	do
	:: atomic { asked = known; todo = known }
		EACH_SET(readSet());
		atomic { learn();
			if
#ifndef NO_LISTING_THE_NEXT_SET
			:: known != asked
#endif
			:: else -> asked = 0; break
			fi
		}
	od
}

inline write(object) { stored[s] = stored[s] | (object) }

#ifdef NO_PUTTING_IN_BOTH_SETS
#define TARGETS BIT(LOWEST(known))
#else
#define TARGETS known
#endif

inline put(object) {
	do
	:: d_step {
			used = known; todo = TARGETS;
			for (s : 0 .. SETS - 1) { begun[s] = begun[s] | (todo & BIT(s) -> (object) : 0) }
			s = 0
		}
		EACH_SET(write(object));
		if
#ifndef NO_LOOKING_FOR_THE_FLAG
		:: stored[LOWEST(known)] & FLAG(LOWEST(known)) && !IS_MOVING(known)
#endif
#ifndef NO_LISTING_DURING_A_MOVE
		:: IS_MOVING(known)
#endif
		:: else -> used = 0; break
		fi;
		list();
		if
		:: known != used
		:: else -> used = 0; break
		fi
	od
}

#define ME (_pid + 1)

active [2] proctype mover() {
	byte known = 1, before, used, asked, todo, found, s;

	list();
	known = known | (known < BIT(ME + 1) || known & 1 -> BIT(ME) : 0);
	do
	:: before = known;
#ifndef NO_GIVING_WAY
		known < BIT(ME + 1);
#endif
		put(PROPOSED(ME));
		if :: before & 1 -> put(FLAG(0)) :: else fi;
#ifndef NO_FLAGGING_PROPOSED_SETS
		if :: ME == 2 && before & 2 -> put(FLAG(1)) :: else fi;
#else
		if :: ME == 2 && before == 6 -> put(FLAG(1)) :: else fi;
#endif
		found = 0;
		list();
		if
#ifndef NO_STARTING_AGAIN
		:: known != before
#endif
		:: else -> break
		fi
	od;
#ifndef NO_COPYING
	stored[ME] = stored[ME] | found;
#endif
	put(ESTABLISHED(ME))
}

/* Repair may have removed the object from a set once a later one is established, so only the sets from that one on count. */
#define TRIMMED(n) ((n) < 2 && (begun[0] | begun[1] | begun[2]) & (ESTABLISHED(2) | ((n) == 0 -> ESTABLISHED(1) : 0)))

active proctype trimmer() {
	do
	:: d_step { TRIMMED(0) && stored[0] & SEGMENT -> stored[0] = stored[0] & ~SEGMENT }
	:: d_step { TRIMMED(1) && stored[1] & SEGMENT -> stored[1] = stored[1] & ~SEGMENT }
	od
}

inline startAnywhere() {
	if
	:: known = 1
	:: begun[1] & ESTABLISHED(1) -> known = 2
	:: begun[2] & ESTABLISHED(2) -> known = 4
	fi
}

active proctype writerAndThenReader() {
	byte known, used, asked, todo, found, s;

	atomic { startAnywhere() }
	list();
	put(SEGMENT);
	atomic { startAnywhere(); found = 0 }
	list();
	assert(keepsConfirmed && found == SEGMENT)
}
