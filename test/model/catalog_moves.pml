/*
 * The catalog moves to other store servers, while writers take over, freeze, and start from registries of any age.
 * journal/catalog-model.md states the protocol, which is not built yet.
 *
 * Each set of servers is one fenced log here, as catalog_terms.pml allows. An append that has reached too few servers is
 * in doubt: each later seal may find it or not, until a later append has reached enough.
 * A writer starts at any set that has begun. That covers a registry that is old, and a rebuild that asks the servers.
 * A set whose servers have died is one that nobody seals again.
 *
 * A history is a set of changes. Each writer makes one change.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef WRITERS
#define WRITERS 3
#endif
#ifndef SETS
#define SETS 3
#endif
#define BIT(n) (1 << (n))
#define WITHIN(a, b) (!((a) & ~(b)))

hidden byte keepsConfirmed = 1;

/* next is the set that the log's last entry moves it to, or 0. */
typedef Log { bool exists; byte history, next }
typedef Set {
	byte promised;         /* A set has begun once a term has sealed it. The first has always begun. */
	Log chosen;
	Log doubt[WRITERS];
}
Set set[SETS];
byte sets = 1;
byte confirmed;

hidden byte i;

#define here set[s]

#ifdef NO_WAITING_FOR_A_SET_TO_BEGIN
#define BEGUN (s < sets)
#else
#define BEGUN (s == 0 || here.promised)
#endif

inline seal() {
	atomic { term > here.promised ->
		here.promised = term;
		select (k : 0 .. WRITERS - 1);
		if
		:: history = here.chosen.history; next = here.chosen.next
		:: here.doubt[k].exists -> history = here.doubt[k].history; next = here.doubt[k].next
		fi;
		k = 0
	}
}

inline append() {
	d_step { here.promised == term -> here.doubt[_pid].exists = true; here.doubt[_pid].history = history; here.doubt[_pid].next = next }
	d_step { here.promised == term ->
		here.chosen.history = history; here.chosen.next = next;
		for (i : 0 .. WRITERS - 1) { here.doubt[i].exists = false; here.doubt[i].history = 0; here.doubt[i].next = 0 }
		skip
	}
}

active [WRITERS] proctype writer() {
	byte term = _pid + 1;
	byte s, k, history, next;
	bool changed;

	atomic { select (s : 0 .. SETS - 1); s = (BEGUN -> s : 0) }
follow:
	seal();
	if
#ifndef NO_FOLLOWING_THE_MOVE
	:: next ->
#ifndef NO_FINISHING_THE_MOVE
		append();
#endif
		s = next; goto follow
#endif
	:: else -> next = 0
	fi;
	do
	:: d_step { !changed -> history = history | BIT(_pid); changed = true }
		append();
		d_step {
			assert(keepsConfirmed && (WITHIN(confirmed, history) || WITHIN(history, confirmed)));
			confirmed = confirmed | history
		}
	/* It opens a new set with a copy of the log, and then ends this set's log with an entry that names the new one. */
	:: d_step { sets < SETS ->
			next = sets; sets++;
#ifndef NO_COPYING_FIRST
			set[next].chosen.history = history
#endif
		}
#ifndef NO_ENTRY_FOR_THE_MOVE
		append();
#endif
		s = next; goto follow
	od
}
