// Package auth holds the credentials. Package trust derives keys and certificates
// from the join secret, and token issues and checks bearer tokens.
//
// These packages import no other group.
package auth
