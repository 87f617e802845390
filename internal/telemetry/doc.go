// Package telemetry holds what an operator can see: metrics, traces, logs, the output
// of guests, each actor's timeline, and the summary of the cluster.
//
// These packages may import policy and support/wait.
package telemetry
