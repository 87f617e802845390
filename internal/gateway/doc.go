// Package gateway is where a client's request comes in. The listener accepts it, and
// api or e2b checks it and hands it to the router. The dashboard is a web page.
//
// These packages may import router, node/peer, registry, template, auth, policy,
// telemetry, support/wait and agent/protocol.
package gateway
