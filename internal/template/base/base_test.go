package base

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestItIsMadeOnlyOnDemandAndOnceForAllWhoWait(t *testing.T) {
	bin := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var builds int
		var outcome error
		m := &Maker{
			Bin: bin,
			Log: slog.New(slog.DiscardHandler),
			Build: func(_ context.Context, _ string, _ actor.Spec, tar io.Reader) (actor.Template, error) {
				builds++
				_, err := io.Copy(io.Discard, tar)
				time.Sleep(time.Minute)
				return actor.Template{}, errors.Join(err, outcome)
			},
		}
		go m.Run(t.Context())
		ask := func(wait time.Duration, code actor.Code, total int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			err := m.Make(ctx, Name)
			synctest.Wait()
			if actor.CodeOf(err) != code || (err == nil) != (code == "") || builds != total {
				t.Errorf("got %v after %d builds, want %q after %d", err, builds, code, total)
			}
		}
		ask(time.Hour, actor.NotFound, 0) // This install has no files.

		var files bytes.Buffer
		w := tar.NewWriter(&files)
		err := errors.Join(w.WriteHeader(&tar.Header{Name: "file"}), w.Close(),
			os.WriteFile(filepath.Join(bin, "base.tar.zst"), files.Bytes(), 0o644), os.WriteFile(filepath.Join(bin, "torpor-agent"), nil, 0o755))
		if err != nil {
			t.Fatal(err)
		}
		outcome = errors.New("the store is away")
		ask(time.Hour, actor.NotDelivered, 1)
		outcome = nil
		ask(time.Second, actor.NotDelivered, 2)
		ask(time.Hour, "", 2)
		outcome = actor.Errorf(actor.Conflict, "another has made it")
		ask(time.Hour, "", 3)
	})
}
