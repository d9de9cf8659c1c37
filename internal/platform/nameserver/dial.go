package nameserver

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxRetention bounds the time for which a slow lookup's result serves new dials. It exceeds the redial delays of the store's clients and the mesh.
	maxRetention = time.Second
	// nextAddressDelay is the wait for one of a host's addresses before the next is dialled too, as in net.Dialer.FallbackDelay.
	nextAddressDelay = 300 * time.Millisecond
)

// lookups holds a *lookup for each host name that is being resolved or is retained.
var lookups sync.Map

type lookup struct {
	// done is closed when addresses and err are set.
	done      chan struct{}
	addresses []net.IPAddr
	err       error
}

// Dial is dialer.DialContext for TCP, except that the end of ctx does not cancel the lookup of a host name. The
// caller's next dial continues that lookup, so that a repeated dial succeeds however long the resolver takes.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // DialContext reports a malformed address.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dialer.DialContext(ctx, "tcp", address)
	}
	stored, wasStarted := lookups.LoadOrStore(host, &lookup{done: make(chan struct{})})
	shared := stored.(*lookup)
	if !wasStarted {
		go shared.resolveHost(context.WithoutCancel(ctx), host)
	}
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	case <-shared.done:
	}
	if shared.err != nil {
		return nil, shared.err
	}
	return dialAddresses(ctx, dialer, shared.addresses, port)
}

// resolveHost retains the result for as long as the lookup has taken, since it may arrive between two dials or too late in one.
func (l *lookup) resolveHost(ctx context.Context, host string) {
	startTime := time.Now()
	l.addresses, l.err = net.DefaultResolver.LookupIPAddr(ctx, host)
	l.addresses = alternateFamilies(l.addresses)
	close(l.done)
	if l.err == nil {
		time.Sleep(min(time.Since(startTime), maxRetention))
	}
	lookups.Delete(host)
}

// alternateFamilies interleaves IPv6 and IPv4 as in RFC 8305, so that a family without a route delays a dial only once.
func alternateFamilies(addresses []net.IPAddr) (ordered []net.IPAddr) {
	var families [2][]net.IPAddr
	for _, address := range addresses {
		index := 0
		if (address.IP.To4() == nil) != (addresses[0].IP.To4() == nil) {
			index = 1
		}
		families[index] = append(families[index], address)
	}
	for rank := range addresses {
		for _, family := range families {
			if rank < len(family) {
				ordered = append(ordered, family[rank])
			}
		}
	}
	return ordered
}

// dialAddresses returns the first connection that succeeds, or else the first error. net.Dialer accepts no list of addresses.
func dialAddresses(ctx context.Context, dialer *net.Dialer, addresses []net.IPAddr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(addresses))
	var firstErr error
	for index, failureCount := 0, 0; failureCount < len(addresses); index++ {
		if index < len(addresses) {
			go func() {
				connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[index].String(), port))
				if err == nil {
					select {
					case connections <- connection:
						return
					case <-ctx.Done():
						_, err = connection.Close(), ctx.Err()
					}
				}
				failures <- err
			}()
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			firstErr, failureCount = cmp.Or(firstErr, err), failureCount+1
		case <-time.After(nextAddressDelay):
		}
	}
	return nil, firstErr
}
