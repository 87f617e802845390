// Package lab holds the tools that measure and test Torpor: the benchmarks, the
// simulator, the fault tests and their checker. They are no part of a node.
//
// These packages may import anything. Only cmd and test may import them.
package lab
