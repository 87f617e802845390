/*
 * The catalog as one log with terms, in a folder or a bucket, which can only refuse a name that is taken.
 * journal/catalog-model.md states the protocol, which is not built yet.
 *
 * An entry's name is its index, and indexes have no gaps. A term seals by taking the next index, with its opening entry.
 * Each writer has a registry of its own, which it rebuilds from what it reads, and may freeze between any two steps.
 * It may put an empty entry. It makes one change, which it may log in a snapshot. It then prunes.
 *
 * A history is a set of changes.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef WRITERS
#define WRITERS 3
#endif
#define ENTRIES (3 * WRITERS + 2)
#define BIT(n) (1 << (n))
#define WITHIN(a, b) (!((a) & ~(b)))

hidden byte keepsConfirmed = 1, oneHistory = 1;

/* An entry that names a snapshot has a whole history. Any other has only its own change. */
mtype = { opening, segment, naming };
mtype kind[ENTRIES];
byte changes[ENTRIES];
byte last;                 /* the highest index that is taken */
byte looseAt, loose;       /* the newest snapshot, whether or not an entry names it: its index, and its history */

byte confirmed;
int histories = 1;         /* the set of all histories that a registry has had */

hidden byte i, result;

inline read() {
	result = 0;
	for (i : 1 .. last) {
		result = (kind[i] == naming -> changes[i] : result | changes[i]);
#ifdef NO_NAMING_SNAPSHOTS
		result = (i == looseAt -> loose : result)
#endif
	}
	skip
}

inline promises() {
	read();
	assert(keepsConfirmed && WITHIN(confirmed, result));
	assert(oneHistory && histories & BIT(result))
}

inline put(withKind, withChanges) {
	at++; kind[at] = withKind; changes[at] = withChanges; last = (at > last -> at : last);
	promises()
}

#ifdef NO_PUT_IF_ABSENT
#define FREE true
#else
#define FREE (!kind[at + 1])
#endif
#ifdef NO_KEEPING_OPENINGS
#define PRUNABLE(n) true
#else
#define PRUNABLE(n) (kind[n] != opening)
#endif

active [WRITERS] proctype writer() {
	byte at, history, n;

	d_step { read(); history = result; at = last }
	d_step { FREE -> put(opening, 0) }
	/* The index may have been free only because it was pruned. */
#ifndef NO_LISTING_AFTER_OPENING
	at == last;
#endif
	if :: d_step { FREE -> put(segment, 0) } :: true fi;
	atomic { history = history | BIT(_pid); histories = histories | BIT(history) }
	if
	:: d_step { FREE -> put(segment, BIT(_pid)) }
	:: d_step { if :: looseAt <= at -> looseAt = at + 1; loose = history :: else fi; promises() }
		d_step { FREE -> put(naming, history) }
	fi;
	d_step { confirmed = confirmed | history; promises() }

	/* Entries that come before a named snapshot may go, in any order. */
	do
	:: atomic { kind[at] == naming -> select (n : 1 .. ENTRIES - 1);
		if
		:: n < at && PRUNABLE(n) -> kind[n] = 0; changes[n] = 0
		:: else
		fi;
		n = 0
	   }
	od
}
