// Package transmit writes one client's RTP and RTCP packets, counts them against its estimate, and records them
// for feedback and repair. Package egress decides which packet is next.
package transmit
