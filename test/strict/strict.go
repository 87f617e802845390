// Package strict selects the harder form of a few tests. A right system can fail that form on a swamped machine,
// so `make test` leaves it out. `make test-strict` runs it, and so does test/verify/check.sh.
package strict

import "os"

// On reports whether the harder form is wanted.
func On() bool { return os.Getenv("STRICT_TESTS") != "" }
