//go:build unix

package main

import (
	"testing"

	"github.com/torpor-dev/torpor/client"
)

func TestAPlainNameInFromIsNeverAnotherTenantsPrivateTemplate(t *testing.T) {
	t.Parallel()
	private := client.Template{Name: "buildpack-deps", Tenant: "buildpack"}
	shared := private
	shared.Shared = true
	for building, want := range map[string]bool{"app": false, "acme-app": false, "buildpack": false, "buildpack-app": true} {
		if got := hidesImage(private, building); got != want {
			t.Errorf("a build of %s takes the private template: %v, want %v", building, got, want)
		}
		if !hidesImage(shared, building) || !hidesImage(client.Template{Name: "os"}, building) {
			t.Errorf("a build of %s passes over a shared template, or the admins'", building)
		}
	}
}
