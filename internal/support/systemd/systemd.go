// Package systemd tells the service manager, if there is one, that this process serves.
package systemd

import "github.com/coreos/go-systemd/v22/daemon"

// Ready tells systemd that a unit of Type=notify has finished starting.
func Ready() {
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // if that fails, the start times out and says so
}
