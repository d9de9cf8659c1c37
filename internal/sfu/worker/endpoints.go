package worker

import "github.com/curvato/steadycall/internal/transport/ice"

// endpointCacheSize is several times the sessions of a worker, so that few of them collide.
const endpointCacheSize = 4096

// endpointTable holds the session that each endpoint last sent an authentic
// check to. A map lookup costs three cache misses, so a direct-mapped cache precedes it.
type endpointTable struct {
	sessions map[ice.Endpoint]*session
	// cached[i] is nil, or a session that sessions holds for its cachedEndpoint if that has index i.
	cached [endpointCacheSize]*session
}

func getCacheIndex(endpoint ice.Endpoint) uint16 {
	ip := endpoint.Address.Addr().As16()
	return (endpoint.Address.Port() + uint16(ip[14])<<8 + uint16(ip[15])*31) % endpointCacheSize
}

// getCacheEntry does not read the entry, which may hold nil or the session of another endpoint.
func (t *endpointTable) getCacheEntry(endpoint ice.Endpoint) **session {
	return &t.cached[getCacheIndex(endpoint)]
}

func (t *endpointTable) findSession(endpoint ice.Endpoint) *session {
	entry := t.getCacheEntry(endpoint)
	if *entry != nil && (*entry).cachedEndpoint == endpoint {
		return *entry
	}
	s := t.sessions[endpoint]
	if s != nil {
		if previous := &t.cached[getCacheIndex(s.cachedEndpoint)]; *previous == s {
			*previous = nil
		}
		*entry, s.cachedEndpoint = s, endpoint
	}
	return s
}

// setSession removes the endpoint if s is nil.
func (t *endpointTable) setSession(endpoint ice.Endpoint, s *session) {
	t.cached[getCacheIndex(endpoint)] = nil
	if s == nil {
		delete(t.sessions, endpoint)
	} else {
		t.sessions[endpoint] = s
	}
}
