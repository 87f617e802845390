# USE-9. An E2B build kept `$HOME` as text

## How it showed

A model that tested the clients found it. `setEnvs({NVM_DIR: '$HOME/.nvm'})` led to a folder that was called `$HOME`.

## Cause

The plan knew only the variables that the image and the build had set.

## Fix

`HOME` is `/root` in a variable's value, since E2B expands those as root. In a path it is the user's home.

## Test

    go test ./test/templates -run TestARelativeFolderStays

## Cost

None.

## Review

A model that tested this fix found RWL-2: `setWorkdir('/srv$HOME/x')` made `/srv~/x`. Only a `$HOME` that begins a path is now the user's home, and any other is `/root`.

    go test ./internal/builder/e2bplan -run TestHomeInAPathIsNeverATilde
