package wsdialer

import (
	"context"
	"slices"
	"time"

	"github.com/coder/websocket"
)

// web/sdk/gateway-race.js has the same values.
const (
	// HeadStart is how long an attempt's gateway has before its rivals are dialled too. A shorter one prefers
	// a gateway that is only a little nearer, and costs more handshakes.
	HeadStart       = 150 * time.Millisecond
	firstRivalCount = 15
	// RedialRivalCount bounds the rivals of a later attempt. The clients of a lost region redial
	// together, so more would multiply the handshakes of the gateways that are left.
	RedialRivalCount = 2
	// A redial after SilenceTime without a dial or a message follows the client's timeout of a silent gateway.
	SilenceTime = 2500 * time.Millisecond
	// raceTimeout bounds the wait for the handshakes that lose, from the end of the first. The caller's timeout bounds that one.
	raceTimeout = 3 * time.Second
)

type dialResult struct {
	url    string
	socket *websocket.Conn
	err    error
}

// listRivals returns the URLs that race against that of attempt. A later attempt has rivals only while an earlier
// connection is open or has just been silent, since its gateway may have failed together with its region. No gateway with an open
// connection is a rival, so a near one that lacks the room's owner cannot win every race.
func (d *Dialer) listRivals(attempt uint32) (rivals []string) {
	count := firstRivalCount
	if attempt > 1 {
		count = RedialRivalCount
	}
	openURLs, inputTime := d.listOpenURLs(), d.inputTime.Load()
	followsSilence := inputTime != nil && time.Since(*inputTime) >= SilenceTime
	if !d.PrefersNearest || attempt > 1 && len(openURLs) == 0 && !followsSilence {
		return nil
	}
	for offset := 1; offset < len(d.URLs) && len(rivals) < count; offset++ {
		if url := d.GetURL(attempt + uint32(offset)); !slices.Contains(openURLs, url) {
			rivals = append(rivals, url)
		}
	}
	return rivals
}

func (d *Dialer) listOpenURLs() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.openURLs)
}

// markOpen records a connection to url until ctx ends.
func (d *Dialer) markOpen(ctx context.Context, url string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openURLs = append(d.openURLs, url)
	context.AfterFunc(ctx, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		index := slices.Index(d.openURLs, url)
		d.openURLs = slices.Delete(d.openURLs, index, index+1)
	})
}

// dialAttempt dials the URL of attempt with subprotocols, and its rivals after HeadStart. It returns the first socket to open, or the
// failure of that URL if it comes earlier. The rivals that lose carry no message, and only rank their gateways.
func (d *Dialer) dialAttempt(ctx context.Context, attempt uint32, subprotocols []string) dialResult {
	url, rivals := d.GetURL(attempt), d.listRivals(attempt)
	if d.inputTime.Store(new(time.Now())); len(rivals) == 0 {
		return d.dialURL(ctx, url, subprotocols)
	}
	results, winner := make(chan dialResult, 1+len(rivals)), make(chan dialResult, 1)
	// The end of raceCtx does not close a socket that has opened.
	raceCtx, cancel := context.WithCancel(ctx)
	go func() { results <- d.dialURL(raceCtx, url, subprotocols) }()
	select {
	case result := <-results:
		cancel()
		return result
	case <-time.After(HeadStart):
	}
	for _, rival := range rivals {
		go func() { results <- d.dialURL(raceCtx, rival, nil) }()
	}
	go func() {
		defer cancel()
		isDecided, nextAttempt := false, attempt
		for range 1 + len(rivals) {
			result := <-results
			if result.err == nil {
				d.assignURL(nextAttempt, result.url)
				nextAttempt++
			}
			if !isDecided && (result.err == nil || result.url == url) {
				isDecided = true
				time.AfterFunc(raceTimeout, cancel)
				winner <- result
			} else if result.err == nil {
				_ = result.socket.CloseNow()
			}
		}
	}()
	return <-winner
}

// assignURL exchanges url with the URL of attempt.
func (d *Dialer) assignURL(attempt uint32, url string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	i, j := int(attempt-1)%len(d.urlOrder), slices.Index(d.urlOrder, url)
	d.urlOrder[i], d.urlOrder[j] = d.urlOrder[j], d.urlOrder[i]
}
