package stopsignal

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAQuickRepeatIsAnEcho(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Echoes
		if e.Has(syscall.SIGINT) || !e.Has(syscall.SIGINT) || e.Has(syscall.SIGTERM) {
			t.Error("of SIGINT, SIGINT and SIGTERM, only the second is an echo")
		}
		time.Sleep(echoWithin)
		if e.Has(syscall.SIGTERM) {
			t.Error("a later signal is taken for an echo")
		}
	})
}
