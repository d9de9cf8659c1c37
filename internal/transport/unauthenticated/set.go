// Package unauthenticated bounds the connections whose client is not yet known.
//
// A server that refused new connections at such a limit would refuse existing members together with everyone else.
// A Set closes the oldest one instead: a member authenticates within a few round trips, and so is never the oldest.
package unauthenticated

import (
	"container/list"
	"sync"
)

// Set holds at most Limit connections. It is safe for concurrent use.
type Set struct {
	Limit   int
	mutex   sync.Mutex
	closers list.List
}

// AddConnection adds a connection, and closes the oldest one if that exceeds Limit. The caller calls
// remove, any number of times, when the connection has authenticated or ended.
func (s *Set) AddConnection(closeConnection func()) (remove func()) {
	s.mutex.Lock()
	element, closeOldest := s.closers.PushBack(closeConnection), func() {}
	if s.closers.Len() > s.Limit {
		closeOldest = s.closers.Remove(s.closers.Front()).(func())
	}
	s.mutex.Unlock()
	closeOldest()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.closers.Remove(element)
	}
}
