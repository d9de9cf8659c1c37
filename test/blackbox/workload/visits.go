package workload

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// visits are what a visitor does between its join and its leave. The checker judges the answers.
var visits = []func(*signallingClient){
	func(*signallingClient) {},
	runRemoval, runReplacement, runMute, runStaleAttempt, runEarlierToken, runCancellation,
}

func (w *Workload) createIdentity() string { return fmt.Sprint("visitor é/", w.serial.Add(1)) }

func (w *Workload) runVisit(room string) {
	c := w.createClient(room, w.createIdentity())
	if !c.joinRoom() {
		return
	}
	c.sendChat()
	c.setPublishing(record.Publishing{Microphone: true})
	time.Sleep(drawDuration(2 * time.Second))
	if c.waitForUpdate() {
		drawItem(visits)(c)
	}
	if drawChance(40) {
		c.abandonSession()
		return
	}
	c.leaveRoom()
	if drawChance(4) {
		c.probeDeparture()
	}
}

func (w *Workload) runViewerVisit(room string) {
	c := w.createClient(room, record.ViewerPrefix+w.createIdentity())
	if !c.joinRoom() {
		return
	}
	c.sendChat()
	time.Sleep(drawDuration(2 * time.Second))
	drawItem([]func(*signallingClient){visits[0], runRemoval, runReplacement, runStaleAttempt})(c)
	c.leaveRoom()
}

// probeDeparture tries to return as a member who has left: by a resume at each gateway, and by the earlier join.
func (c *signallingClient) probeDeparture() {
	state := c.getState()
	for _, gateway := range c.cluster.Gateways {
		c.runLocked(func(current *clientState) { current.attempt++; state.attempt = current.attempt })
		c.sendProbe(gateway, state.token, c.createFirstMessage(state))
	}
	c.sendProbe(drawItem(c.cluster.Gateways), state.token, c.createJoin(state.token, state.attempt+1))
	c.callAPI("members", c.room, "")
}

// joinWithEarlierToken starts another join of the client's identity with the client's token.
func (c *signallingClient) joinWithEarlierToken() {
	successor := c.createClient(c.room, c.identity)
	successor.keepsToken, successor.state.token = true, c.getState().token
	if successor.joinRoom() {
		successor.leaveRoom()
	}
}

// runRemoval often removes a member that is offline, and so cannot acknowledge.
func runRemoval(c *signallingClient) {
	c.setOffline(drawChance(2))
	c.storeRequest("remove")
	c.sendChat()
	if c.getState().isOffline {
		c.probeDeparture()
	}
	c.setOffline(false)
	c.joinWithEarlierToken()
	c.enforceRequest("remove")
	if successor := c.createClient(c.room, c.identity); successor.joinRoom() {
		time.Sleep(drawDuration(time.Second))
		successor.leaveRoom()
	}
}

func runReplacement(c *signallingClient) {
	if successor := c.createClient(c.room, c.identity); successor.joinRoom() {
		c.probeDeparture()
		successor.leaveRoom()
	}
}

// runMute lets the mute race with an update from before it, which must not undo it.
func runMute(c *signallingClient) {
	c.setOffline(drawChance(2))
	c.setPublishing(record.Publishing{Microphone: true, Camera: true})
	c.storeRequest("mute")
	c.setOffline(false)
	c.waitForUpdate()
	time.Sleep(drawDuration(3 * time.Second))
	c.callAPI("members", c.room, "")
	if drawChance(2) {
		c.setPublishing(record.Publishing{Microphone: true})
		c.waitForUpdate()
	}
}

func runStaleAttempt(c *signallingClient) {
	earlier := c.getState()
	c.setOffline(true)
	c.setOffline(false)
	hasResumed := func(state clientState) bool { return state.isConfirmed && state.attempt > earlier.attempt }
	if c.waitUntil("the resume", hasResumed) {
		c.sendProbe(drawItem(c.cluster.Gateways), earlier.token, c.createFirstMessage(earlier))
	}
}

// runEarlierToken uses a token that is old enough for a loss of the store to have voided it, now and then.
func runEarlierToken(c *signallingClient) {
	c.group.Go(func() {
		visitor := c.createClient(c.room, c.createIdentity())
		time.Sleep(drawDuration(10 * time.Second))
		visitor.joinWithEarlierToken()
	})
}

// runCancellation gives up a join on another connection, while the join is in flight, and then repeats it.
func runCancellation(c *signallingClient) {
	visitor := c.createSession(c.room, c.createIdentity())
	token := visitor.issueToken()
	c.group.Go(func() { visitor.sendProbe(drawItem(c.cluster.Gateways), token, visitor.createJoin(token, 1)) })
	time.Sleep(drawDuration(10 * time.Millisecond))
	cancellation := record.ClientMessage{Leave: &record.Leave{Token: token.text, RequestID: visitor.requestID}}
	answer := visitor.sendProbe(drawItem(c.cluster.Gateways), token, cancellation)
	if answer != nil && answer.Error != nil && answer.Error.Code == "left" {
		visitor.sendProbe(drawItem(c.cluster.Gateways), token, visitor.createJoin(token, 2))
	}
	visitor.addEvent(record.Event{IsAbandoned: true})
}

// runMediaVisit has a talker muted or removed, mostly while its signalling is blocked.
func (w *Workload) runMediaVisit(room string) {
	c := w.joinWithMedia(room, w.createIdentity())
	if c == nil {
		return
	}
	time.Sleep(time.Second + drawDuration(2*time.Second))
	c.setOffline(!drawChance(4))
	c.storeRequest(drawItem([]string{"mute", "remove"}))
	time.Sleep(1500 * time.Millisecond)
	c.setOffline(false)
	time.Sleep(500 * time.Millisecond)
	c.leaveRoom()
}

// runMeeting fills a room and ends it. One member is offline at the end.
func (w *Workload) runMeeting(room string) {
	var clients []*signallingClient
	for range 3 {
		if c := w.createClient(room, w.createIdentity()); c.joinRoom() {
			c.sendChat()
			clients = append(clients, c)
		}
	}
	if len(clients) == 0 {
		return
	}
	time.Sleep(drawDuration(3 * time.Second))
	clients[0].setOffline(true)
	clients[0].storeRequest("end")
	clients[0].probeDeparture()
	clients[0].setOffline(false)
	clients[0].enforceRequest("end")
	for _, c := range clients {
		c.leaveRoom()
	}
}
