// Package admin holds what the command line does for an operator. A running node
// uses none of it.
//
// These packages may import client, registry, storage, sandbox, template, auth,
// policy and support/wait.
package admin
