# NEW-754. A token for reading showed the values of templates' variables

## How it showed

A stress test listed the templates with a token for reading, and got a key that had been given with `--env`. Such tokens are handed to dashboards and to Prometheus.

## Fix

Only an admin's list has the values. Any other has the names. The API takes no other way to a template's variables.

## Test

    go test ./test/front -run TestOnlyAnAdminSeesTheValues

## Cost

None. A token that may create actors can still read the variables from inside one, as tokens.md says. A template's command is shown whole.
