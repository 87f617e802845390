/*
 * The catalog as it is built: internal/catalog. journal/catalog-model.md says which invariant needs which mechanism.
 *
 * Each writer has one term, and may freeze between any two steps. A put is atomic here: catalog_copies.pml has the copies.
 * One of these names chooses the setting:
 *
 *   PUT_BACK  A cluster on store servers. Its registry is put back to a copy of any age.
 *   LONE      A lone node on a bucket, and a copy of its folder.
 *   SHARED    A cluster on a folder or a bucket, and a copy of its registry.
 *   REBUILDS=n  A cluster on store servers. The last n writers first rebuild a registry of their own.
 *
 * A history is the set of changes that a registry has made, and its revision is their count.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef REBUILDS
#define REBUILDS 0
#endif
#define CHANGES 3
#define OBJECTS (CHANGES + WRITERS + 1)
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define REVISION(history) (((history) & 1) + ((history) >> 1 & 1) + ((history) >> 2 & 1))
#define WITHIN(a, b) (!((a) & ~(b)))
#define GAP 8 /* between two eras or tenures */
#define ERA(claim) ((claim) / GAP)

hidden byte keepsConfirmed = 1, oneHistory = 1;

typedef Registry { byte generation, lineage, history, claims, mark, writer, life }
Registry registry[2];
bool copied;

/* An object has the changes that lead from base to history. The store lists them by generation and claim. */
typedef Object { bool snapshot; byte generation, claim, lineage, base, history }
Object object[OBJECTS];
byte objects = 1;
#define LAST object[objects - 1]

byte highestEra;           /* among the markers and the lone tenures */
byte tenures;              /* a set: of eras for a lone node, and else of writers */
byte named[8];             /* for a lone node, whose name each era's tenure has in it */
byte notice[WRITERS];      /* the history of a snapshot that may be on its way */
byte closed;               /* the last generation that has a closure */
byte bid[WRITERS];

byte changes, confirmed;
byte histories = 1;        /* the set of all histories that a registry has had */

hidden byte i, first, result, revision, ignored, laterStart, eraStart;

inline assignRegistry(to, from) {
	to.generation = from.generation; to.lineage = from.lineage; to.history = from.history;
	to.claims = from.claims; to.mark = from.mark; to.writer = 0; to.life++
}

/* This is read.go. It leaves in result what a rebuild would get. */
inline read() {
	first = 0;
	for (i : 0 .. objects - 1) { first = (object[i].snapshot -> i : first) }
	ignored = 0; laterStart = CHANGES; eraStart = CHANGES;
	i = objects - 1;
	do
	:: i > first ->
		if
#ifndef NO_IGNORING_EARLIER_ERAS
		:: laterStart < REVISION(object[i].history) -> ignored = ignored | BIT(i - 1)
#endif
		:: else -> eraStart = (REVISION(object[i].base) < eraStart -> REVISION(object[i].base) : eraStart)
		fi;
		laterStart = (ERA(object[i - 1].claim) != ERA(object[i].claim) -> eraStart : laterStart);
		i--
	:: else -> break
	od;
	result = object[first].history; revision = REVISION(result);
	for (i : first + 1 .. objects - 1) {
		if
		:: !(ignored & BIT(i - 1)) && REVISION(object[i].base) <= revision && revision < REVISION(object[i].history) ->
			result = result | object[i].history & ~object[i].base; revision = REVISION(object[i].history)
		:: else
		fi
	}
}

inline promises() {
	read();
	assert(keepsConfirmed && WITHIN(confirmed, result));
	assert(oneHistory && histories & BIT(result))
}

#define mine registry[r]
#define SAME_NAME(o, isSnapshot) (o.snapshot == isSnapshot && o.generation == generation && o.claim == claim)

/* A folder or a bucket refuses a name that is taken. Store servers do not. */
inline put(isSnapshot) {
	first = objects;
	for (i : 0 .. objects - 1) { first = (SAME_NAME(object[i], isSnapshot) -> i : first) }
	if
	:: first == objects ->
		do
		:: first > 0 && object[first - 1].generation * 256 + object[first - 1].claim > generation * 256 + claim ->
			object[first].snapshot = object[first - 1].snapshot; object[first].generation = object[first - 1].generation;
			object[first].claim = object[first - 1].claim; object[first].lineage = object[first - 1].lineage;
			object[first].base = object[first - 1].base; object[first].history = object[first - 1].history;
			first--
		:: else -> break
		od;
		objects++
#if defined(LONE) || defined(SHARED)
	:: else -> refused = true
#else
	:: else
#endif
	fi;
	if
	:: !refused ->
		object[first].snapshot = isSnapshot; object[first].generation = generation; object[first].claim = claim;
		object[first].lineage = lineage; object[first].base = base; object[first].history = history
	:: else
	fi;
	promises()
}

/* A node that has lost touch takes no answer from the registry until it has made the check again, which is a new term here. */
#ifdef NO_CHECK_AFTER_LOSING_TOUCH
#define IN_TOUCH (!refused)
#else
#define IN_TOUCH (!refused && mine.life == life)
#endif
#define IS_WRITER (IN_TOUCH && mine.writer == me + 1)

#ifdef NO_CHECK
#define CURRENT true
#else
#define CURRENT (closed < generation && LAST.generation == generation && LAST.lineage == lineage && \
	LAST.claim <= mine.claims && WITHIN(LAST.history, mine.history))
#endif

#if defined(LONE) && defined(NO_NAME_IN_THE_TENURE)
#define HAS_TENURE (tenures & BIT(era))
#elif defined(LONE) && !defined(NO_LONE_TENURE)
#define HAS_TENURE (tenures & BIT(era) && named[era] == me)
#elif defined(SHARED) && !defined(NO_SHARED_TENURE)
#define HAS_TENURE (tenures & BIT(me))
#else
#define HAS_TENURE true
#endif
#ifdef NO_CLOSURE
#define NOT_CLOSED true
#else
#define NOT_CLOSED (closed < generation)
#endif

/* An idle registry uses up claims with no segment, so a claim may skip a number. */
inline makeClaim() {
	if :: mine.claims++ :: mine.claims = mine.claims + 2 fi;
	claim = mine.claims; history = mine.history
}

inline change() {
	mine.history = mine.history | BIT(changes); changes++;
	histories = histories | BIT(mine.history)
}

inline putSnapshot() {
#if defined(SHARED) && !defined(NO_NOTICE)
	notice[me] = history;
	HAS_TENURE;
#endif
	d_step { put(true); base = history }
}

proctype term(byte me) {
	byte r, life, generation, lineage, era, heldInEra, claim, base, history, endClaim, endGeneration;
	bool refused, rival, snapshotted;

	if
	:: me >= WRITERS - REBUILDS ->
		d_step {
			r = (WRITERS - me) % 2; lineage = me + 1;
			read(); history = result; endClaim = LAST.claim; endGeneration = LAST.generation;
			generation = MAX(MAX(closed, endGeneration), MAX(bid[WRITERS - 1], bid[WRITERS - 2])) + 1
		}
		closed = MAX(closed, generation - 1);
#ifndef NO_BID
		bid[me] = generation;
		closed < generation && bid[2 * WRITERS - 3 - me] < generation;
#endif
#ifndef NO_LAST_LOOK
		LAST.claim == endClaim && LAST.generation == endGeneration;
#endif
		d_step {
			put(true); endClaim = 0; endGeneration = 0;
			mine.generation = generation; mine.lineage = lineage; mine.history = history; mine.mark = history; mine.claims = 0
		}
#if defined(LONE) || defined(SHARED)
	:: me % 2 && copied -> r = 1
	:: !(me % 2)
#else
	:: else
#endif
	fi;

	/* It takes over, and makes the check. */
	d_step {
		mine.writer = me + 1; life = mine.life; generation = mine.generation; lineage = mine.lineage; base = mine.mark;
		history = 0
	}
	d_step { IN_TOUCH && CURRENT -> era = MAX(MAX(highestEra, ERA(LAST.claim)), ERA(mine.claims)) + 1 }

#if defined(LONE) && !defined(NO_LONE_TENURE)
	d_step { !(tenures & BIT(era)) -> tenures = tenures | BIT(era); named[era] = me; highestEra = MAX(highestEra, era) }
	d_step { tenures < BIT(era + 1) -> tenures = tenures & BIT(era) }
#ifndef NO_CHECK_AFTER_THE_TENURE
	CURRENT;
#endif
	mine.claims = MAX(mine.claims, era * GAP);
#ifndef NO_SNAPSHOT_WITH_THE_TENURE
	rival = true;
#endif
#endif

#if defined(SHARED) && !defined(NO_SHARED_TENURE)
	tenures = tenures | BIT(me);
	tenures = tenures & BIT(me);
#ifndef NO_CHECK_AFTER_THE_TENURE
	d_step { CURRENT -> era = MAX(era, MAX(highestEra, ERA(LAST.claim)) + 1) }
#endif
	d_step { for (i : 0 .. WRITERS - 1) { rival = rival || !WITHIN(notice[i], mine.history) } skip }
#endif

#if !defined(LONE) && !defined(NO_ERAS)
#ifndef NO_MARKER
	highestEra = MAX(highestEra, era);
#endif
	d_step { IN_TOUCH -> mine.claims = MAX(mine.claims, era * GAP) }
	HAS_TENURE;
#endif

	if
	:: rival -> atomic { IS_WRITER -> makeClaim() }; putSnapshot()
	:: else
	fi;

	do
	:: atomic { IS_WRITER && changes < CHANGES -> change(); makeClaim() }
#if (defined(LONE) || defined(SHARED)) && !defined(NO_TENURE_IN_EACH_ERA)
		d_step { ERA(claim) == MAX(era, heldInEra) || HAS_TENURE -> heldInEra = ERA(claim) }
#endif
		d_step { put(false) }
		HAS_TENURE && NOT_CLOSED;
		/* The mark rises, and the change may be reported. A claim raises no mark once its era is over. */
		d_step { IN_TOUCH && ERA(mine.claims) == ERA(claim) ->
			mine.mark = mine.mark | history; base = history; confirmed = confirmed | history;
			claim = 0; history = 0;
			promises()
		}
#if defined(LONE) || defined(SHARED)
	:: atomic { IS_WRITER && changes < CHANGES && !snapshotted -> change(); makeClaim(); snapshotted = true }
		putSnapshot()
#endif
	od
}

init {
	atomic {
		object[0].snapshot = true; object[0].generation = 1; registry[0].generation = 1;
		for (i : 0 .. WRITERS - 1) { run term(i) }
	}
#if !REBUILDS
	d_step { assignRegistry(registry[1], registry[0]); copied = true }
#endif
#ifdef PUT_BACK
	d_step { i = registry[0].writer; assignRegistry(registry[0], registry[1]); registry[0].writer = i }
#endif
}
