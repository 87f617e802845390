/*
 * A pack that forks share stays while any head names it, and goes in the end: internal/registry/pins.go and internal/service/gc.
 *
 * Packs do not affect each other, so there is one. Actor 0 owns it, and the others are forks, of any actor, made in any order.
 * Pin i is of actor i's checkpoint, and lists the pack. Each atomic block is one transaction or one read.
 *
 * Each NO_ name takes one guard out.
 */

#define ACTORS 4
#define BIT(n) (1 << (n))

hidden byte headIsWhole = 1, nothingLeaks = 1; /* put a name in the message of the assertion */

bool stored = true;
byte born = 1, alive = 1, naming = 1; /* sets of actors; the last is those whose heads name the pack */
bool lent;                            /* in the owner's record */
byte pins;                            /* a set */
byte holders[ACTORS];                 /* a set of actors for each pin */

byte unpinNotes;                      /* a set of pins */
byte packNotes;                       /* a count of those that must ask */
byte busy;                            /* collectors */

inline remove() {
	stored = false;
	assert(headIsWhole && naming == 0)
}

/* The owner's head has dropped the pack, or is gone. */
inline dropped() {
#ifdef NO_NOTING_WHAT_IS_LENT
	remove()
#else
	if :: lent -> packNotes++ :: else -> remove() fi
#endif
}

inline any(i) { if :: i = 0 :: i = 1 :: i = 2 :: i = 3 fi }

active proctype actors() {
	byte i, p;
end:	do
	:: atomic { naming != 0 -> any(i);
		if
		:: naming & BIT(i) -> naming = naming & ~BIT(i); if :: i == 0 -> dropped() :: else fi
		:: else
		fi; i = 0 }
	:: atomic { alive != 0 -> any(i);
		if
		:: (alive & ~naming) & BIT(i) ->
			alive = alive & ~BIT(i);
			for (p : 0 .. ACTORS - 1) {
				if
				:: holders[p] & BIT(i) -> holders[p] = holders[p] & ~BIT(i); unpinNotes = unpinNotes | BIT(p)
				:: else
				fi
			}
		:: else
		fi; i = 0; p = 0 }
	od
}

active proctype forker() {
	byte source, fork;
end:	do
	:: atomic { naming != 0 -> any(source); if :: naming & BIT(source) :: else -> source = 0; goto end fi };
		atomic { any(fork);
		if
#ifdef NO_REVISION_IN_FORK
		:: !(born & BIT(fork)) ->
#else
		:: !(born & BIT(fork)) && naming & BIT(source) ->
#endif
			born = born | BIT(fork); alive = alive | BIT(fork); naming = naming | BIT(fork);
			pins = pins | BIT(source); holders[source] = holders[source] | BIT(fork);
			lent = lent || source == 0;
			assert(headIsWhole && stored)
		:: else
		fi; source = 0; fork = 0 }
	od
}

inline readHead() {
#ifndef NO_ASKING_THE_OWNER
	needed = needed || naming & 1
#else
	skip
#endif
}

inline readPins() {
#ifdef NO_ONE_READ_OF_PINS
	needed = needed || pins & 3; needed = needed || pins & 12
#else
	needed = needed || pins != 0
#endif
}

inline judge() {
#ifdef NO_HEAD_FIRST
	readPins(); readHead();
#else
	readHead(); readPins();
#endif
	atomic { if :: !needed -> remove() :: else fi; needed = false }
}

active [2] proctype collector() {
	byte p;
	bool needed;
end:	do
	:: atomic { packNotes > 0 -> packNotes--; busy++ }; judge(); busy--
	:: atomic { unpinNotes != 0 -> any(p);
			if :: unpinNotes & BIT(p) -> unpinNotes = unpinNotes & ~BIT(p) :: else -> p = 0; goto end fi;
			if :: holders[p] == 0 && pins & BIT(p) -> busy++ :: else -> p = 0; goto end fi };
#ifdef NO_UNPINNING_FIRST
		readHead(); needed = needed || pins & ~BIT(p);
		atomic { if :: !needed && naming == 0 -> remove() :: else fi; needed = false };
		atomic { if :: holders[p] == 0 -> pins = pins & ~BIT(p) :: else fi; p = 0; busy-- }
#else
		atomic {
			if
#ifdef NO_HOLDERS_IN_UNPIN
			:: pins & BIT(p) ->
#else
			:: pins & BIT(p) && holders[p] == 0 ->
#endif
				pins = pins & ~BIT(p); packNotes++
			:: else
			fi; p = 0; busy-- }
#endif
	od
}

/* It may come at any time or never, so it cannot hide a leak. */
active proctype scrubber() {
	bool needed;
	judge()
}

active proctype ending() {
end:	atomic { alive == 0 && unpinNotes == 0 && packNotes == 0 && busy == 0 -> assert(nothingLeaks && !stored && pins == 0) }
}
