# KB-21. A client that sends no revision can reach the next actor of an id

This bug is open.

It was recorded with the fixes of [NEW-645](NEW-645.md) and [NEW-751](NEW-751.md), and is also KD-14.

No server can fix it. A late request with neither a revision nor a uid has the very bytes of a new request for the next actor, which must be served.
The same goes for an older Go client's second fork under one name, which looks just like its repeat. A program is safe once it is built with the present client.
