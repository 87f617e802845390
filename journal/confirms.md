# Confirming streams without swamping the registry

2027-01-05. Status: in use.

Each chunk of a stream was confirmed by its own read of the registry. With 10,000 streams, a wake's calls to the registry took 873 ms at p99, and not 33.
Now a node confirms all its streams together, in *rounds*, and each member of the registry tells the nodes how long to pause between them.
Every chunk is still covered by a read that began after it was made. Uploads are pipelined.

    make fleet FLEET="nodes=1 actors=50000 bare load=600,3s load=600,12s streams=10000,25ms rest=2s load=600,12s"
    go run ./journal/confirms bin/torpor
