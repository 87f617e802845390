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
#define NAMES 15 /* These are both steps of both sets. */
#define FLAG(n) BIT((n) + 4)
#define SEGMENT BIT(7)

hidden byte keepsConfirmed = 1;

byte begun[SETS];  /* begun has the objects of which some server of the set may have a copy. */
byte stored[SETS]; /* stored has those with three copies. */

/* A layout is the sets in use, as bits. The lowest is the established one. */
#define LOWEST(l) ((l) & 1 -> 0 : ((l) & 2 -> 1 : 2))
#define IS_MOVING(l) ((l) != BIT(LOWEST(l)))

/* Repair may remove the object from a set as soon as it can have seen a later one established. */
#define LATER(n) ((n) == 0 -> ESTABLISHED(1) | ESTABLISHED(2) : ((n) == 1 -> ESTABLISHED(2) : 0))
#define TRIMMED(n) ((begun[0] | begun[1] | begun[2]) & LATER(n))

#ifdef NO_LISTING_THE_OLDEST_FIRST
#define NEXT(l) ((l) & 4 -> 2 : ((l) & 2 -> 1 : 0))
#else
#define NEXT(l) LOWEST(l)
#endif

inline maybe(object) {
	if
	:: begun[s] & ~found & (object) -> found = found | (object)
	:: skip
	fi
}

inline learn() {
	known = known | (found & PROPOSED(1) && known & 1 -> 2 : 0) | (found & PROPOSED(2) -> 4 : 0);
	known = (found & ESTABLISHED(1) && known & 1 -> known & 4 | 2 : known);
	known = (found & ESTABLISHED(2) -> 4 : known);
	found = found & SEGMENT
}

/* wanted is SEGMENT, or 0 if the caller only wants to learn of the sets. */
inline list(wanted) {
	do
	:: atomic {
			if :: !todo -> asked = known; todo = known :: else fi;
			s = NEXT(todo);
			todo = todo & ~BIT(s);
			found = found | stored[s] & (NAMES | (TRIMMED(s) -> 0 : wanted));
			maybe(PROPOSED(1)); maybe(PROPOSED(2)); maybe(ESTABLISHED(1)); maybe(ESTABLISHED(2));
			s = 0;
			if
			:: todo
			:: else ->
				learn();
				if
#ifndef NO_LISTING_THE_NEXT_SET
				:: known != asked -> asked = 0
#endif
				:: else -> asked = 0; break
				fi
			fi
		}
	od
}

#define addTo(n, copies, sets, object) copies[n] = copies[n] | ((sets) & BIT(n) -> (object) : 0)
#define add(c, sets, object) atomic { addTo(0, c, sets, object); addTo(1, c, sets, object); addTo(2, c, sets, object) }

#define ME (_pid + 1)

/* A mover's own puts also look for a flag. That is left out, since all that it can do is to make the move start again sooner. */
active [2] proctype mover() {
	byte known = 1, before, asked, todo, found, s;

	list(0);
	atomic { known < BIT(ME) -> known = known | BIT(ME) }
	do
	:: atomic {
#ifndef NO_GIVING_WAY
			known < BIT(ME + 1) ->
#endif
			before = known;
			found = 0;
			add(begun, known, PROPOSED(ME))
		}
		add(stored, known, PROPOSED(ME));
#ifdef NO_FLAGGING_PROPOSED_SETS
		add(stored, known, FLAG(LOWEST(known)));
#else
		add(stored, known, (known & (BIT(ME) - 1)) * FLAG(0));
#endif
		list(SEGMENT);
		if
#ifndef NO_STARTING_AGAIN
		:: known != before
#endif
		:: else -> break
		fi
	od;
	atomic {
		before = 0;
#ifndef NO_COPYING
		stored[ME] = stored[ME] | found;
#endif
		found = 0;
		add(begun, known, ESTABLISHED(ME))
	}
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
	list(0);
	do
	:: atomic {
			used = known;
#ifdef NO_PUTTING_IN_BOTH_SETS
			add(stored, BIT(LOWEST(known)), SEGMENT)
#else
			add(stored, known, SEGMENT)
#endif
		}
		if
#ifndef NO_LOOKING_FOR_THE_FLAG
		:: stored[LOWEST(known)] & FLAG(LOWEST(known)) && !IS_MOVING(known)
#endif
#ifndef NO_LISTING_DURING_A_MOVE
		:: IS_MOVING(known)
#endif
		:: else -> break
		fi;
		list(0);
		if
		:: known != used
		:: else -> break
		fi
	od;
	atomic { used = 0; startAnywhere() }
	list(SEGMENT);
	assert(keepsConfirmed && found == SEGMENT)
}
