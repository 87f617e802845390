/*
 * The copies of one change in today's catalog, on four store servers: interim.go and hearing.go in internal/catalog.
 * catalog_today.pml takes a listing to show all that was confirmed. This model says when that is so.
 *
 * OLD=n servers may get an old disk. With INTERIM, the change may be confirmed by an interim segment.
 * With REBUILD, the listing is a rebuild's, and otherwise it is that of a node whose registry may have been put back.
 * Each NO_ name takes one guard out. Each assertion begins with the name of what it promises.
 */

#ifndef OLD
#define OLD 0
#endif
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

hidden byte keepsConfirmed = 1, garbageWaitsForThree = 1, answersOnTwo = 1;

#if defined(REBUILD) && !defined(NO_HEARING_ALL)
#define MUST_HEAR 4
#elif defined(NO_HEARING_MOST)
#define MUST_HEAR 2
#else
#define MUST_HEAR 3
#endif

init {
	byte up, holders, forgetful, heard;
	bool confirmed, marked;

	select (up : 0 .. 15);
	select (holders : 0 .. 15);
	!(holders & ~up) && COUNT(holders) == (COUNT(up) > 3 -> 3 : COUNT(up));
	if
	:: COUNT(holders) == 3 -> confirmed = true; marked = true
#if defined(INTERIM) && !defined(NO_INTERIM)
	:: COUNT(holders) == 2 -> confirmed = true;
#ifdef NO_SECOND_MARK
		marked = true
#endif
#endif
	:: else
	fi;
	assert(garbageWaitsForThree && (!marked || COUNT(holders) == 3));
#ifdef INTERIM
	assert(answersOnTwo && (confirmed || COUNT(up) < 2));
#endif

	select (forgetful : 0 .. 15);
	select (heard : 0 .. 15);
	COUNT(forgetful) <= OLD && COUNT(heard) >= MUST_HEAR;
	assert(keepsConfirmed && (!confirmed || heard & holders & ~forgetful))
}
