package main

import "os"

// callerID returns the id of the shell, which stands for a session of processes here.
func callerID() int { return os.Getppid() }
