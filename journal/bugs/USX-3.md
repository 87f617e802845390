# USX-3. Ctrl-C did not stop a bash script

## How it showed

A model that tested a new user's work found it. Ctrl-C during `actor cp` went on to the script's `actor delete`.

## Cause

bash stops a script only if its child died of SIGINT, and the program exited with the number 130.

## Fix

A command that has had SIGINT and fails raises that signal after its cleanup. `exec` does so unless its command has ended with a status of its own, which includes 137 after a second Ctrl-C. The servers keep their statuses.

## Test

    make test TESTS='-run TestCtrlCEndsTheProgram ./test/clients'

## Cost

A parent that is no shell sees a signal in place of 130.
