/*
 * The catalog as one log with terms, on one set of store servers that refuse a stale writer themselves.
 * journal/catalog-model.md states the protocol, which is not built yet. catalog_moves.pml replaces the servers.
 *
 * A takeover, a restart and a rebuild are each one writer here, with a term of its own. The terms begin in any order.
 * A writer may freeze between any two steps, and each of its calls reaches each server at any time, or never.
 * Any number of servers may restart, and OLD=n of them may do so on an old disk. With EMPTY, any number may lose their disks.
 * With TWO_REGISTRIES, the registry is copied at some time. Writers may use either, and may rebuild it first.
 * With PUT_BACK too, the first registry may be put back to the copy. With ONLY_REBUILDS, each writer after an old disk rebuilds.
 *
 * A history is a set of changes, and stands for a log and for its hash. Each writer makes one change.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef SERVERS
#define SERVERS 5
#endif
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef OLD
#define OLD 0
#endif
#define LEAST (SERVERS < 5 -> 2 : 3) /* the fewest copies that confirm anything */
#ifndef COPIES
#define COPIES LEAST                 /* the copies that this run's changes wait for */
#endif
#define BIT(n) (1 << (n))
#define WITHIN(a, b) (!((a) & ~(b)))

hidden byte keepsConfirmed = 1, oneHistory = 1;

typedef Server {
	bool wiped;            /* It does not know this set, and never will again. */
	bool doubted;          /* It has restarted since it last took an append. */
	bool session;          /* The process that runs now is the one that granted promised. */
	byte promised;         /* the highest term that has sealed it */
	byte term, history;    /* its log, and the term that last appended to that */
	byte heardBy;          /* the set of writers that have read it, and have not yet begun to append */
}
Server server[SERVERS];

typedef Registry { byte history, mark, life }
Registry registry[2];
bool copied;

byte old, confirmed;
byte histories = 1;        /* the set of all histories that a registry has had */

hidden byte i, j;
hidden Server spare;

inline assign(to, from) {
	to.wiped = from.wiped; to.doubted = from.doubted; to.session = from.session; to.promised = from.promised;
	to.term = from.term; to.history = from.history; to.heardBy = from.heardBy
}

/* The servers are alike, so each step ends by sorting them. That only spares the search their permutations. */
#define RANK(s) (s.wiped << 12 | s.doubted << 11 | s.session << 10 | s.promised << 8 | s.term << 6 | s.history << 3 | s.heardBy)
inline sort() {
	for (i : 1 .. SERVERS - 1) {
		for (j : 1 .. SERVERS - i) {
			if
			:: RANK(server[j - 1]) > RANK(server[j]) ->
				assign(spare, server[j]); assign(server[j], server[j - 1]); assign(server[j - 1], spare)
			:: else
			fi
		}
	}
	k = 0
}

#define it server[k]
#define mine registry[r]

#ifdef NO_READING_AFTER_THE_LAST_SEAL
#define MAY_SEAL true
#else
#define MAY_SEAL (heard == 0)
#endif
#ifdef NO_DOUBTING_THE_EMPTY
#define GRANTS (term > it.promised)
#else
#define GRANTS (term > it.promised && !it.wiped)
#endif
#if defined(NO_REFUSING_OLD_TERMS)
#define ACCEPTS (!it.wiped && it.session)
#elif defined(NO_SESSIONS)
#define ACCEPTS (!it.wiped && term >= it.promised)
#else
#define ACCEPTS (!it.wiped && term == it.promised && it.session)
#endif
#ifdef NO_ORDERING_BY_TERM
#define NEWER (it.history && !log)
#else
#define NEWER (it.term > newest)
#endif

/* The seal has met every quorum of an append, among servers that cannot have forgotten it. */
#if defined(NO_DOUBTING_THE_RESTARTED)
#define PROVEN (heard > SERVERS - LEAST)
#elif defined(NO_OVERLAP)
#define PROVEN (trusted >= SERVERS - LEAST)
#else
#define PROVEN (trusted > SERVERS - LEAST)
#endif
#define MAY_TAKE_OVER (PROVEN || heard >= SERVERS - 1)
#ifdef NO_HEARING_ALL_IN_A_REBUILD
#define MAY_REBUILD MAY_TAKE_OVER
#else
#define MAY_REBUILD (PROVEN || heard == SERVERS)
#endif

#ifdef NO_CHECKING_THE_REGISTRY
#define REGISTRY_IS_CURRENT true
#else
#define REGISTRY_IS_CURRENT WITHIN(log, mine.history)
#endif
#ifdef NO_CHECKING_THE_MARK
#define STORE_IS_CURRENT true
#else
#define STORE_IS_CURRENT WITHIN(mine.mark, log)
#endif
#ifdef NO_NEW_TERM_AFTER_LOSING_TOUCH
#define IN_TOUCH true
#else
#define IN_TOUCH (mine.life == life)
#endif

active [WRITERS] proctype writer() {
	byte term = _pid + 1;
	byte k, r, life, heard, trusted, newest, log, base, acks;

	do
	/* Seal. */
	:: atomic { MAY_SEAL -> select (k : 0 .. SERVERS - 1);
		d_step {
			if
			:: GRANTS -> it.wiped = false; it.promised = term; it.session = true; sort()
			:: else -> k = 0
			fi
		}
	   }
	/* Read. Only a server that is still in this term's session answers. */
	:: atomic { select (k : 0 .. SERVERS - 1);
		d_step {
			if
			:: it.promised == term && it.session && !(it.heardBy & BIT(_pid)) ->
				it.heardBy = it.heardBy | BIT(_pid); heard++; trusted = trusted + !it.doubted;
				if :: NEWER -> newest = it.term; log = it.history :: else fi;
				sort()
			:: else -> k = 0
			fi
		}
	   }
	:: atomic { MAY_TAKE_OVER || MAY_REBUILD ->
		if :: r = 0 :: copied -> r = 1 fi;
		if
#ifdef ONLY_REBUILDS
		:: !old && MAY_TAKE_OVER && REGISTRY_IS_CURRENT && STORE_IS_CURRENT
#else
		:: MAY_TAKE_OVER && REGISTRY_IS_CURRENT && STORE_IS_CURRENT
#endif
#ifdef TWO_REGISTRIES
		:: MAY_REBUILD && STORE_IS_CURRENT -> mine.history = log; mine.mark = log; mine.life++
#endif
		fi;
		d_step {
			life = mine.life; base = mine.mark; heard = 0; trusted = 0; newest = 0;
			for (i : 0 .. SERVERS - 1) { server[i].heardBy = server[i].heardBy & ~BIT(_pid) }
			sort()
		}
		break
	   }
	od;

	/* The registry keeps only the changes since its mark. */
	atomic { IN_TOUCH ->
		mine.history = mine.history | BIT(_pid); histories = histories | BIT(mine.history);
		log = log | mine.history & ~base; base = 0
	}

	/* Append. It brings a server all that it lacks of the writer's log, and removes what that log lacks. */
	do
	:: atomic { acks < COPIES -> select (k : 0 .. SERVERS - 1);
		d_step {
			if
			:: ACCEPTS && it.term != term -> it.promised = term; it.term = term; it.history = log; it.doubted = false; acks++; sort()
			:: else -> k = 0
			fi
		}
	   }
	:: d_step { acks == COPIES && IN_TOUCH ->
		assert(keepsConfirmed && (WITHIN(confirmed, log) || WITHIN(log, confirmed)));
		assert(oneHistory && histories & BIT(log));
		confirmed = confirmed | log; mine.mark = mine.mark | log;
		r = 0; life = 0; log = 0; acks = 0
	   }
	   break
	od
}

active proctype faults() {
	byte k;
	do
	:: atomic { select (k : 0 .. SERVERS - 1);
		if
		:: !it.wiped -> it.session = false; it.doubted = true
#ifdef EMPTY
		:: !it.wiped -> it.wiped = true; it.session = false; it.doubted = false; it.promised = 0; it.term = 0; it.history = 0
#endif
		:: !it.wiped && old < OLD && it.promised ->
			old = old + (OLD < SERVERS); it.session = false; it.doubted = true;
			if :: it.term = 0; it.history = 0 :: true fi;
			it.promised = it.term
		:: else
		fi;
		d_step { sort() }
	   }
	od
}

#ifdef TWO_REGISTRIES
active proctype operator() {
	d_step { registry[1].history = registry[0].history; registry[1].mark = registry[0].mark; copied = true }
#ifdef PUT_BACK
	d_step { registry[0].history = registry[1].history; registry[0].mark = registry[1].mark; registry[0].life++ }
#endif
}
#endif
