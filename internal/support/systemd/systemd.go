// Package systemd tells the service manager, if there is one, that this process serves.
package systemd

import (
	"fmt"
	"os"

	"github.com/coreos/go-systemd/v22/daemon"
)

// Ready tells systemd that a unit of Type=notify has finished starting.
func Ready() {
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // if that fails, the start times out and says so
}

// ReadyAsMain is Ready for a process that may have taken the place of the unit's first.
func ReadyAsMain() {
	_, _ = daemon.SdNotify(false, fmt.Sprintf("MAINPID=%d\n%s", os.Getpid(), daemon.SdNotifyReady))
}
