// Package connection holds what both directions of a media session read: its configuration, presence and
// shedding step, the Worker that the sessions of one event loop share, and the Replica that continues a session.
package connection
