/*
 * The gate of one node that has two actors, each with a stream: exchange.relay, flow.send, and the registry's batcher.
 * lease.pml takes a confirm to be one step. Here it is several, and the streams share their reads.
 *
 * Any process may stall between any two steps, for any time. So a stream's wait for its round needs no step of its own.
 * An actor may be fenced while its node's lease lives, as by a DELETE or a reboot. The lease may end at any
 * time, and be taken again. The member that answers may be behind. The registry may be replaced by an old copy.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#define ACTORS 2
#define BIT(n) (1 << (n))
#define ALL (BIT(ACTORS) - 1)

/* This is never false. It puts a name in the message of an assertion that fails. */
hidden byte oneIncarnation = 1;

byte fenced;           /* the set of actors that have ever been fenced */

/* What the registry has committed, and what the member that answers has applied. */
byte held = ALL;       /* the set of actors whose records still have this node's fence */
bool lease = true;
bool sameRegistry = true;
byte memberHeld = ALL;
bool memberLease = true;
bool memberSameRegistry = true;

/* Sets of actors, by how far their confirms have come. */
byte queued, sent, confirmed;

inline catchUp() { memberHeld = held; memberLease = lease; memberSameRegistry = sameRegistry }

inline fence(actors) { held = held & ~(actors); fenced = fenced | (actors) }

active proctype registry() {
end:	do
	:: d_step { fence(BIT(0)) }
	:: d_step { fence(BIT(1)) }
	:: lease = !lease
	/* An old copy has the records and the lease as they once were. Its identity or its mark gives it away. */
	:: d_step { sameRegistry -> sameRegistry = false; fenced = ALL; held = ALL; lease = true }
	:: d_step { catchUp() }
	od
}

active proctype batcher() {
	byte good; /* the set of actors that the read has shown to be held */

end:	do
	:: d_step { queued -> sent = queued; queued = 0 };
#ifndef NO_READ_INDEX
	   d_step { catchUp() };
#endif
	   d_step {
#ifdef NO_READING_EACH_RECORD
		good = ALL;
#else
		good = memberHeld;
#endif
#ifndef NO_IDENTITY
		good = (memberSameRegistry -> good : 0);
#endif
		good = (memberLease -> good : 0)
	   };
	   /* The answer arrives. The other actors ask again, which allows all that giving up does. */
	   d_step { confirmed = confirmed | sent & good; queued = queued | sent & ~good; sent = 0; good = 0 }
	od
}

active [ACTORS] proctype stream() {
	byte me = BIT(_pid % ACTORS);
	bool waiting, waitingIsLate; /* the bytes that the guest has made; late ones were made after its fence */
	bool taken, takenIsLate;     /* the bytes that are at the gate */

end:	do
	:: d_step { waiting = true; waitingIsLate = waitingIsLate || fenced & me }

	/* The stream takes its bytes, and then asks. */
	:: d_step { waiting && !taken ->
		taken = true; takenIsLate = waitingIsLate; waiting = false; waitingIsLate = false;
#ifdef NO_WAITING_FOR_THE_NEXT_READ
		if :: sent -> sent = sent | me :: else -> queued = queued | me fi
#else
		queued = queued | me
#endif
	   }

	:: d_step { taken && confirmed & me ->
#ifdef NO_TAKING_FIRST
		takenIsLate = takenIsLate || waitingIsLate;
#endif
		assert(oneIncarnation && !takenIsLate);
#ifndef NO_FORGETTING_A_CONFIRM
		confirmed = confirmed & ~me;
#endif
		taken = false
	   }
	od
}
