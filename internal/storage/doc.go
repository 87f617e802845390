// Package storage holds a sleeping actor's bytes. Package checkpoint turns pages
// into packs and back, store keeps the packs, and datakey keeps the key that
// encrypts them.
//
// These packages may import support, auth, policy and telemetry. They never
// import registry or sandbox.
package storage
