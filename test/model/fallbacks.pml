/*
 * A pack stays while the head or a fallback names it, and goes in the end: internal/policy/ownership/fallbacks.go and internal/service/gc.
 *
 * Packs do not affect each other, so there is one. Each atomic block is one transaction or one read.
 * A note must ask if the record has a fallback before or after its step, since every fallback here is newer than the pack.
 *
 * Each NO_ name takes one guard out.
 */

#define COMMITS 6

hidden byte headIsWhole = 1, fallbackIsWhole = 1, nothingLeaks = 1; /* put a name in the message of the assertion */

bool stored = true;
bool head = true, older, newer; /* whether each of the record's checkpoints names the pack */
byte fallbacks, commits;
bool deleted;
byte notes;                     /* a count of those that must ask */
byte busy;                      /* collectors */

inline remove() {
	stored = false;
	assert(headIsWhole && !head);
	assert(fallbackIsWhole && !older && !newer)
}

inline note(asks) {
	if :: asks -> notes++ :: else -> remove() fi
}

/* A fallback is given up. The note lists all its packs. */
inline release(named) {
#ifdef NO_NOTE_OF_A_RELEASE
	skip
#else
	listed = listed || named
#endif
}

active proctype holder() {
	bool listed;
end:	do
	:: atomic { !deleted && commits < COMMITS -> commits++;
		if
		:: fallbacks == 0 -> older = head; fallbacks = 1
		:: fallbacks == 1 -> newer = head; fallbacks = 2
		:: fallbacks == 2 -> release(older); older = newer; newer = head
		:: fallbacks == 2
		fi;
		if :: head -> head = false; listed = true :: true fi;
		if
#ifdef NO_ASKING_FOR_FALLBACKS
		:: listed -> note(false)
#else
		:: listed -> note(true)
#endif
		:: else
		fi; listed = false }
	:: atomic { !deleted && fallbacks > 0 -> /* The store is short of room. */
		release(older); release(newer); older = false; newer = false; fallbacks = 0;
		if
#ifdef NO_ASKING_AFTER_THE_LAST
		:: listed -> note(false)
#else
		:: listed -> note(true)
#endif
		:: else
		fi; listed = false }
	:: atomic { !deleted -> deleted = true; listed = head;
#ifndef NO_FALLBACKS_IN_DELETION
		listed = listed || older || newer;
#endif
		head = false; older = false; newer = false; fallbacks = 0;
		if :: listed -> note(false) :: else fi; listed = false }
	od
}

/* A client goes back to a fallback that names the pack. */
active proctype rewind() {
end:	older || newer;
	atomic {
		if
#ifdef NO_FINDING_THE_FALLBACK
		:: !deleted ->
#else
		:: older || newer ->
#endif
			head = true;
			if :: newer -> fallbacks = 1 :: else -> older = false; fallbacks = 0 fi;
			newer = false; notes++;
			assert(headIsWhole && stored)
		:: else
		fi }
}

inline judge() {
#ifdef NO_READING_FALLBACKS
	needed = head;
#else
#ifdef NO_ONE_READ_OF_THE_RECORD
	needed = head; needed = needed || older || newer;
#else
	needed = head || older || newer;
#endif
#endif
	atomic { if :: !needed -> remove() :: else fi; needed = false }
}

active [2] proctype collector() {
	bool needed;
end:	do
	:: atomic { notes > 0 -> notes--; busy++ }; judge(); busy--
	od
}

/* It may come at any time or never, so it cannot hide a leak. */
active proctype scrubber() {
	bool needed;
	judge()
}

active proctype ending() {
end:	atomic { !head && !older && !newer && notes == 0 && busy == 0 -> assert(nothingLeaks && !stored) }
}
