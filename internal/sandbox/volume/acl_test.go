package volume

import (
	"archive/tar"
	"bytes"
	"testing"
)

// A tar may come straight to the API, without the command line's own check.
func TestAnACLThatWouldNotBeEnforcedIsRefused(t *testing.T) {
	var files bytes.Buffer
	out := tar.NewWriter(&files)
	acl := map[string]string{"SCHILY.acl.access": "user::rw-,user:1000:---,group::r--,mask::r--,other::r--"}
	must(t, out.WriteHeader(&tar.Header{Name: "file", Mode: 0o644, PAXRecords: acl}))
	must(t, out.Close())
	wantRefusal(t, &files, "setfacl")
}
