package placement

// LastNodeWorkerWait is how long a holder keeps a request waiting for a worker, if its actor is saved and could wake elsewhere.
const LastNodeWorkerWait = lastNodeWorkerWait
