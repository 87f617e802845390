/*
 * One router's requests keep their order through a failover: internal/router/queue.go and internal/policy/mailbox.
 *
 * The registry records nothing about order. Each attempt names the one fence that it may be delivered under:
 * the record's if that is held, and else the next. Any attempt may reach the holder at any time after it was
 * sent, any number of times, or never. The router's reads of the record may be overtaken by later ones.
 * lease.pml shows that only the incarnation with the record's fence can deliver, and each id only once.
 *
 * Each NO_ name takes one guard out.
 */

#ifndef LIVES
#define LIVES 3
#endif
#define REQUESTS 4 /* their counters run from 1 */
#define BIT(n) (1 << (n))
#define LIFE(fence) ((fence) / 2) /* an odd fence is held, and an even one leads to the next */

hidden byte inOrder = 1; /* puts a name in the message of the assertion */

byte fence;
byte taken;                   /* the highest counter that this incarnation has taken */
byte spent, latest;           /* the set of requests delivered, and the last of them */
byte first = 1;               /* the oldest request that the router has not yet answered */

/* The attempts in the network: for each request, the set of incarnations that they name. */
byte leading[REQUESTS + 1];   /* sent when the request was first */
byte following[REQUESTS + 1]; /* sent behind the one before it, by the same route */

active proctype router() {
	byte known, read, last, route;
end:	do
	:: atomic { first <= REQUESTS ->
		do :: read < fence -> read++ :: break od;
#ifdef FALLING_FENCES
		known = read;
#else
		known = (read > known -> read : known);
#endif
		read = 0; last = first; route = LIFE(known);
		leading[first] = leading[first] | BIT(route)
	   }
	:: d_step { last >= first && last < REQUESTS -> last++; following[last] = following[last] | BIT(route) }
	/* It has been delivered, or the router gives up and says that it cannot tell. */
	:: d_step { first <= REQUESTS -> first++ }
	od
}

#ifdef NO_NAMED_FENCE
#define ARRIVES(attempts) (attempts)
#else
#define ARRIVES(attempts) (attempts & BIT(LIFE(fence)))
#endif
#ifdef NO_COUNTER
#define IN_TIME(n) true
#else
#define IN_TIME(n) (n >= taken)
#endif
#ifdef NO_AFTER
#define MAY_FOLLOW(n) true
#else
#define MAY_FOLLOW(n) (taken >= n - 1 || first >= n)
#endif

active proctype holder() {
	byte n;
end:	do
	/* An incarnation begins or ends. */
	:: d_step { fence < 2 * LIVES - 1 -> fence++; taken = 0 }
#ifdef NO_KEEPING_COUNTERS_ASLEEP
	/* An actor that sleeps and stays held, as in journal/node-log.md, wakes under the same fence. */
	:: d_step { fence % 2 -> taken = 0 }
#endif
	:: atomic { fence % 2 ->
		select (n : 1 .. REQUESTS);
		if
		:: (ARRIVES(leading[n]) || ARRIVES(following[n]) && MAY_FOLLOW(n)) && IN_TIME(n) ->
			taken = n;
			if
			:: !(spent & BIT(n)) -> assert(inOrder && n > latest); spent = spent | BIT(n); latest = n
			:: else
			fi
		:: else
		fi;
		n = 0
	   }
	od
}
