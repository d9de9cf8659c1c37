package scenario

// Isolation is what an Action blocks between a process and the other servers, and between it and the clients.
type Isolation struct {
	Servers, Clients Directions
	// IsPartitioned cuts the process off from the servers for which it is not set.
	IsPartitioned bool
}

// Directions are those of the isolated process.
type Directions struct{ IsInboundBlocked, IsOutboundBlocked bool }

// GetIsolation returns the zero Isolation unless the action blocks traffic.
func (a Action) GetIsolation() Isolation {
	both, inbound := Directions{true, true}, Directions{IsInboundBlocked: true}
	return map[Action]Isolation{
		ActionIsolate:                {Servers: both, Clients: both},
		ActionIsolateInbound:         {Servers: inbound, Clients: inbound},
		ActionIsolatePeers:           {Servers: both},
		ActionIsolateClients:         {Clients: both},
		ActionIsolateClientsOutbound: {Clients: Directions{IsOutboundBlocked: true}},
		ActionPartition:              {IsPartitioned: true},
	}[a]
}
