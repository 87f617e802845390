// Package template holds what a new actor starts from. Package rootfs flattens a
// folder, a tar or an OCI image, and base is the ready-made template.
// To boot and save a template takes a sandbox, so that is in node/instance/template.go.
//
// These packages may import support, auth and agent/protocol.
package template
