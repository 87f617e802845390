package agent

import (
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestALargeFileIsCopiedWithItsModeAndTimeAcrossMoves(t *testing.T) {
	t.Parallel()
	b, dir := newBox(t), t.TempDir()
	local(t, dir, `mkdir here back; cd here; head -c 12M /dev/urandom >large; chmod 555 large; touch -d '2020-02-02 2:2:2.123456789' large`)
	const listing = `stat -c '%a %.9Y' large; sha256sum large`
	want := local(t, dir+"/here", listing)
	rig.Check(t, b.CopyIn(b.ctx, dir+"/here/large", "~", io.Discard))
	rig.Check(t, b.CopyOut(b.ctx, "~/large", dir+"/back", &mover{box: b, every: 5 << 20}))
	rig.Equal(t, "the copy back", local(t, dir+"/back", listing), want)

	b.sh(`chmod 0 ~/large`)
	if err := b.CopyOut(b.ctx, "~/large", dir+"/back", io.Discard); err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Errorf("a copy of a file that the user cannot read gave %v", err)
	}
}
