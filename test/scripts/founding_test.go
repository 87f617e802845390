package scripts

import "testing"

func TestAServerThatIsAheadOfARebuildFailsReady(t *testing.T) { run(t, "deployed_ahead.py") }
