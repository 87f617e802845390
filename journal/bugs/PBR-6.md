# PBR-6. Python's blocking client failed once the main thread had ended

## How it showed

A model that tried other projects' bug reports on Torpor found it. `atexit.register(box.delete)` left its actor behind, if the router's URL had a host name.

## Cause

Names were looked up in a pool of threads, and Python shuts those down first.

## Fix

The client's loop starts a thread for each lookup or read of a file, and does the work itself if Python refuses one.

A first call of the program that comes only in `atexit` needs a thread for the loop, which some releases from Python 3.12 on refuse. That was not tried.

## Test

    make test TESTS='-run TestPythonWorksAtExit ./test/clients'

## Cost

A thread for each lookup.
