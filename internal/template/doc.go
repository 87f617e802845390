// Package template holds what a new actor starts from. Package rootfs flattens a
// folder, a tar or an OCI image, and base is the ready-made template.
//
// These packages may import support, auth and agent/protocol.
package template
