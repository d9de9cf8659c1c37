// Package capture maps RTP timestamps to capture times on the node's clock, and those to outgoing timestamps.
package capture
