/*
 * What a node's log must say, so that a reap can write the record that a deliver and a hold in the registry would have left:
 * the ids, the seq, the epoch and the rollback. docs/protocol.md states the protocol.
 *
 * One actor stays held while it sleeps. Requests overlap, and their appends do too. The guest may work with no request.
 * The guest or the node may crash at any time, and a later incarnation may use the same log. A reap may find entries that
 * were never acknowledged. log_change.pml shows that a node whose log is sealed lets nothing more out, so here it is dead.
 *
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef LIVES
#define LIVES 2
#endif
#ifndef ENTRIES
#define ENTRIES 3          /* appends in all */
#endif
#ifndef CUTS
#define CUTS 2             /* in all */
#endif
#define IDS 2
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

hidden byte atMostOnce = 1, inOrder = 1, seqsOnlyRise = 1, epochsOnlyRise = 1, noSilentRollback = 1, noFalseRollback = 1,
	pauseHoldsAll = 1;

/* A deliver has an id and a seq. A hold has neither. Both name the head that the record had, or was being given. */
typedef Entry { byte fence, head, epoch, seq, id }
Entry log[ENTRIES];
byte length, acked;        /* Entries are acknowledged in order. */
byte appends, cuts;

/* The record. Sets of ids are bit masks. */
byte fence;                /* It is odd while the actor is held. */
byte epoch, seq, spent;
bool mark;                 /* the mark of unsaved work, as the last commit left it */
byte headEpoch, headSeq, headLedger;

/* The holder's memory. */
byte ownEpoch, ownSeq;     /* the epoch that the next cut ends, and the last seq given out */
byte taken;                /* the ids that it takes to be spent */
byte handed, handedSeq, handedIds; /* the entries that it has acted on, as a set; the last seq and the ids that the guest has seen */
bool asleep, busy;         /* busy: the guest has a hold, or an open request */
bool worked;               /* The guest has worked since the last cut. */
bool cut, cutBusy;         /* cutBusy: the commit of that cut must leave the mark */
byte cutEpoch, cutSeq, cutLedger;
bool sent, sentMark;       /* The commit of that cut is on its way, and has this mark. */
bool keepsMark;            /* The mark is there both before and after it. */

/* For the checks only. */
byte delivered, lastSeq, seenEpoch;
byte owedEpoch;            /* the last epoch of this incarnation whose loss must count */
byte workEpoch;            /* the last epoch in which it has worked, or was about to */
byte floorEpoch;           /* seenEpoch, when it began */

hidden byte i, rollback;

#ifdef NO_NEW_HEAD_BESIDE_A_COMMIT
#define OWN_HEAD headEpoch
#else
#define OWN_HEAD (sent -> cutEpoch : headEpoch)
#endif

inline append(withSeq, withId) {
	log[length].fence = fence; log[length].epoch = ownEpoch; log[length].seq = withSeq; log[length].id = withId;
	log[length].head = OWN_HEAD; length++; appends++; workEpoch = ownEpoch
}

/* The last acknowledged entry, if it is of this incarnation, has such a field. */
#define LAST_HAS(field, value) (acked > 0 && log[acked - 1].fence == fence && log[acked - 1].field == value)
/* The holder's own copy of the record has the mark, and will still have it after the save in progress. */
#define MARKED (((sent -> keepsMark : mark) || LAST_HAS(head, OWN_HEAD)) && (!cut || sent || cutBusy || ownSeq > cutSeq))
#ifdef NO_HOLD_FOR_A_NEW_EPOCH
#define EPOCH_IS_KNOWN true
#else
#define EPOCH_IS_KNOWN LAST_HAS(epoch, ownEpoch)
#endif

#ifdef NO_FENCE_IN_ENTRIES
#define OWN(entry) true
#else
#define OWN(entry) (entry.fence == fence)
#endif
#if defined(NO_HOLDS_IN_THE_VERDICT)
#define UNSAVED(entry) (entry.seq > headSeq)
#elif defined(NO_SPARING_THE_SLEEPER)
#define UNSAVED(entry) true
#else
#define UNSAVED(entry) (entry.head >= headEpoch)
#endif

/* The incarnation ends, with the first n entries of the log. */
inline endWith(n) {
	rollback = mark; mark = false;
#ifdef NO_KEEPING_THE_REGISTRYS_IDS
	spent = 0;
#endif
	for (i : 0 .. ENTRIES - 1) {
		if
		:: i < n && OWN(log[i]) ->
			rollback = rollback || UNSAVED(log[i]);
#ifndef NO_IDS_IN_THE_REAP
			spent = (spent | log[i].id) & ~headLedger;
#endif
#ifndef NO_SEQ_IN_THE_REAP
			seq = MAX(seq, log[i].seq);
#endif
#ifndef NO_EPOCH_IN_THE_REAP
			epoch = MAX(epoch, log[i].epoch);
#endif
		:: else
		fi
	}
	assert(atMostOnce && !(delivered & ~(headLedger | spent)));
	assert(noSilentRollback && (rollback || owedEpoch <= headEpoch));
	assert(noFalseRollback && (!rollback || workEpoch > headEpoch || ownSeq > handedSeq));
	fence++;
	ownEpoch = 0; ownSeq = 0; taken = 0; handedSeq = 0; handedIds = 0; asleep = false; busy = false; worked = false;
	owedEpoch = 0; workEpoch = 0; floorEpoch = 0;
	dropCut()
}

inline dropCut() { cut = false; sent = false; sentMark = false; keepsMark = false; cutBusy = false; cutEpoch = 0; cutSeq = 0; cutLedger = 0 }

inline work() { worked = true; workEpoch = ownEpoch }

#define HELD (fence % 2)
#ifdef NO_DELIVERING_IN_LOG_ORDER
#define IN_TURN(n) true
#else
#define IN_TURN(n) (handed == BIT(n) - 1)
#endif

active proctype steps() {
	byte n;
end:	do
	/* Activate. It is today's step, and the only one that a wake on another node adds. */
	:: d_step { !HELD && fence < 2 * LIVES ->
		fence++; epoch++;
		ownEpoch = epoch; ownSeq = seq; handedSeq = seq; handedIds = headLedger | spent; taken = handedIds;
		handed = BIT(length) - 1; acked = length; floorEpoch = seenEpoch
	   }

	/* A request wakes a sleeper with no step in the registry. The ids are alike, so the lowest free one is used. */
	:: d_step { HELD && appends < ENTRIES && taken != BIT(IDS) - 1 ->
		n = (taken & 1 -> 2 : 1); taken = taken | n; ownSeq++; append(ownSeq, n); n = 0
	   }
	:: d_step { HELD && appends < ENTRIES && !asleep && !(MARKED && EPOCH_IS_KNOWN) -> append(0, 0); cutBusy = cut }
	:: d_step { cut && !sent && !cutBusy && !asleep -> cutBusy = true; workEpoch = ownEpoch }
	:: d_step { HELD && acked < length -> acked++ }
	:: atomic { HELD && handed != BIT(acked) - 1 -> select (n : 0 .. ENTRIES - 1);
		if
		:: n < acked && !(handed & BIT(n)) && IN_TURN(n) ->
			handed = handed | BIT(n);
			if
			:: log[n].id ->
				assert(atMostOnce && !(delivered & log[n].id));
				assert(inOrder && log[n].seq > handedSeq);
				assert(seqsOnlyRise && log[n].seq > lastSeq);
				delivered = delivered | log[n].id; handedIds = handedIds | log[n].id;
				handedSeq = log[n].seq; lastSeq = handedSeq;
				asleep = false; busy = true; work(); owedEpoch = ownEpoch
			:: else
			fi
		:: else
		fi;
		n = 0
	   }

	/* The guest works, with or without a request. It may be woken for that, as by a resume. */
	:: d_step { HELD && (!worked || asleep) -> asleep = false; work(); owedEpoch = (busy -> ownEpoch : owedEpoch) }
	:: d_step { HELD && !asleep && !busy && MARKED -> busy = true }
	:: d_step { busy -> busy = false }
	:: d_step { HELD && !asleep && !busy -> asleep = true }
	/* Its work shows, in an answer, in outbound traffic or in its output. */
#ifdef NO_MARK_BEFORE_OUTPUT
	:: d_step { worked ->
#else
	:: d_step { worked && MARKED ->
#endif
		owedEpoch = ownEpoch
	   }
	/* An answer shows its epoch too. */
	:: d_step { worked && MARKED && EPOCH_IS_KNOWN -> assert(epochsOnlyRise && ownEpoch > floorEpoch); seenEpoch = ownEpoch }

	/* Cut and commit. A request that has been appended, and has not reached the guest, is not in the cut. */
	:: d_step { HELD && !cut && cuts < CUTS ->
		cut = true; cuts++; cutEpoch = ownEpoch; ownEpoch++; worked = false; cutLedger = handedIds;
		cutBusy = busy; workEpoch = (busy -> ownEpoch : workEpoch);
#ifdef NO_CUTTING_AT_THE_DELIVERED
		cutSeq = ownSeq
#else
		cutSeq = handedSeq
#endif
	   }
	/* A commit cancels every entry before it, so it must itself say whether there is unsaved work. */
	:: d_step { cut && !sent && acked == length ->
#if defined(NO_BUSY_IN_THE_COMMIT)
		sentMark = ownSeq > cutSeq;
#elif defined(NO_SEQ_IN_THE_COMMIT)
		sentMark = cutBusy;
#else
		sentMark = cutBusy || ownSeq > cutSeq;
#endif
#ifdef NO_NEW_MARK_BESIDE_A_COMMIT
		keepsMark = mark || LAST_HAS(head, headEpoch);
#else
		keepsMark = MARKED;
#endif
		sent = true
	   }
	/* Delivers and holds go on until the registry has it. */
	:: d_step { sent ->
		mark = sentMark;
		headEpoch = cutEpoch; headSeq = cutSeq; headLedger = cutLedger; spent = spent & ~headLedger;
		epoch = MAX(epoch, headEpoch); seq = MAX(seq, headSeq);
		dropCut()
	   }

	/* A pause, a fork or a move finds nothing left to save. Only the holder can tell, since the record has no mark. */
#ifdef NO_ASKING_THE_HOLDER
	:: d_step { HELD -> assert(pauseHoldsAll && owedEpoch <= headEpoch) }
#endif
	:: d_step { HELD && asleep && !cut && workEpoch <= headEpoch && ownSeq == handedSeq ->
		assert(pauseHoldsAll && owedEpoch <= headEpoch);
		endWith(length)
	   }
	/* The guest crashes. The node ends the incarnation from its memory, and keeps its log. */
	:: d_step { HELD -> endWith(length) }
	/* The node dies. The next holder has another log. */
	:: atomic { HELD -> select (n : acked .. length);
		d_step {
			endWith(n);
			for (i : 0 .. ENTRIES - 1) { log[i].fence = 0; log[i].head = 0; log[i].epoch = 0; log[i].seq = 0; log[i].id = 0 }
			length = 0; acked = 0; handed = 0; n = 0
		}
	   }
	od
}
