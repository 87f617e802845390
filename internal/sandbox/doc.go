// Package sandbox holds the machine that an actor sees: the gVisor process, the
// pager that serves its memory, its cgroup, its network and its volume. None of
// them knows where an actor's bytes are stored.
//
// These packages may import support, auth, policy and telemetry. They never
// import registry or storage.
package sandbox
