package wsdialer

import (
	"context"
	"slices"
	"time"

	"github.com/coder/websocket"
)

const (
	// HeadStart is how long the first attempt's gateway has before the others are dialled too. A shorter one prefers
	// a gateway that is only a little nearer, and costs more handshakes. web/sdk/gateway-race.js has the same values.
	HeadStart = 150 * time.Millisecond
	// maxRaceCount bounds the handshakes of one race, and raceTimeout the wait for those that lose it.
	maxRaceCount = 16
	raceTimeout  = 3 * time.Second
)

type dialResult struct {
	url    string
	socket *websocket.Conn
	err    error
}

// dialNearest dials urls[0], and the others after HeadStart. It returns the first socket to open, or the failure of
// urls[0] if that comes earlier. The other sockets carry no message, and only rank their gateways.
func (d *Dialer) dialNearest(ctx context.Context, urls []string) dialResult {
	urls = urls[:min(len(urls), maxRaceCount)]
	results, winner := make(chan dialResult, len(urls)), make(chan dialResult, 1)
	// The end of raceCtx does not close a socket that has opened.
	raceCtx, cancel := context.WithTimeout(ctx, HeadStart+raceTimeout)
	go func() { results <- d.dialURL(raceCtx, urls[0]) }()
	select {
	case result := <-results:
		cancel()
		return result
	case <-time.After(HeadStart):
	}
	for _, url := range urls[1:] {
		go func() { results <- d.dialURL(raceCtx, url) }()
	}
	go func() {
		defer cancel()
		isDecided := false
		for range urls {
			result := <-results
			if result.err == nil {
				d.recordOpen(result.url)
			}
			if !isDecided && (result.err == nil || result.url == urls[0]) {
				isDecided = true
				winner <- result
			} else if result.err == nil {
				_ = result.socket.CloseNow()
			}
		}
	}()
	return <-winner
}

// recordOpen moves url ahead of the gateways that have not answered the race yet.
func (d *Dialer) recordOpen(url string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index := slices.Index(d.urlOrder[d.rankedCount:], url); index >= 0 {
		d.urlOrder = slices.Insert(slices.Delete(d.urlOrder, d.rankedCount+index, d.rankedCount+index+1), d.rankedCount, url)
		d.rankedCount++
	}
}
