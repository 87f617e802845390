// Package support holds small helpers that several groups use.
//
// These packages import no other group.
package support
