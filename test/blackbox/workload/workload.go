// Package workload plays the clients and the application of a cluster, and records what they send and receive.
// It judges nothing but timeouts.
package workload

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/test/blackbox/cluster"
	"github.com/curvato/steadycall/test/blackbox/record"
)

const (
	// answerTimeout spans several faults in a row.
	answerTimeout = 100 * time.Second
	// deliveryTime is how long the residents wait for the last messages, with no fault.
	deliveryTime = 5 * time.Second
)

// roomPlan describes a room. Residents stay for the whole run, and each visitor is followed by the next.
type roomPlan struct {
	name                        string
	residentCount, visitorCount int
	// chatInterval is the mean time between a resident's messages.
	chatInterval time.Duration
	// hasMedia adds two resident talkers and a visiting one, who together fill the three audio slots.
	hasMedia bool
	// viewerCount adds as many residents in the audience, and a visiting viewer for every five.
	viewerCount int
}

// Workload is a running load.
type Workload struct {
	// TargetRooms are the busy rooms, at whose nodes faults are aimed.
	TargetRooms []string

	cluster  *cluster.Cluster
	recorder *record.Recorder
	serial   atomic.Int64
	rooms    sync.Map
	// group has the goroutines that end when stopping is closed, and residents those that wait for settled.
	group, residents  sync.WaitGroup
	stopping, settled chan struct{}
}

// Start starts a few busy rooms and many quiet ones. scale multiplies their number.
func Start(servers *cluster.Cluster, recorder *record.Recorder, scale int) (*Workload, error) {
	w := &Workload{cluster: servers, recorder: recorder, stopping: make(chan struct{}), settled: make(chan struct{})}
	listener, err := net.Listen("tcp", cluster.WebhookAddress)
	if err != nil {
		return nil, err
	}
	go func() { panic(http.Serve(listener, http.HandlerFunc(w.handleWebhook))) }()
	for index := range scale {
		for _, plan := range []roomPlan{
			{fmt.Sprint("media-", index), 2, 2, time.Second, true, 0},
			{fmt.Sprint("other media-", index), 1, 1, time.Second, true, 0},
			{fmt.Sprint("chat/%2F é-", index), 5, 6, 200 * time.Millisecond, false, 0},
			{fmt.Sprint("large-", index), 55, 3, 10 * time.Second, false, 0},
			{fmt.Sprint("town hall-", index), 2, 1, 3 * time.Second, false, 15},
		} {
			w.TargetRooms = append(w.TargetRooms, plan.name)
			w.startRoom(plan)
		}
		for quietIndex := range 12 {
			w.startRoom(roomPlan{fmt.Sprint("quiet-", index, "-", quietIndex), 3, 0, 5 * time.Second, false, 0})
		}
		w.startRoom(roomPlan{name: fmt.Sprint("often empty-", index), visitorCount: 1})
		w.repeatUntilStop(func() { w.runMeeting(w.addRoom(fmt.Sprint("meeting-", w.serial.Add(1)))) })
		for range 4 {
			w.repeatUntilStop(func() { w.runHostedMeeting(w.addRoom(fmt.Sprint("hosted-", w.serial.Add(1)))) })
		}
		w.repeatUntilStop(func() {
			w.runMeeting(w.addRoom(fmt.Sprint("recurring-", index)))
			time.Sleep(drawDuration(8 * time.Second)) // An empty room is released after 5 s.
		})
	}
	return w, nil
}

// Stop lets every client finish and leave, and then reads each room's whole log.
func (w *Workload) Stop() {
	close(w.stopping)
	w.group.Wait()
	time.Sleep(deliveryTime)
	close(w.settled)
	w.residents.Wait()
	for room := range w.rooms.Range {
		session{Workload: w, room: room.(string)}.waitOrFail("the last read", func() bool {
			status := w.callAPI("members", room.(string), "").Status
			return status == http.StatusOK || status == http.StatusNotFound
		})
	}
}

func (w *Workload) addRoom(name string) string {
	w.rooms.Store(name, true)
	return name
}

func (w *Workload) repeatUntilStop(action func()) {
	w.group.Go(func() {
		for !w.isStopping() {
			action()
		}
	})
}

func (w *Workload) startRoom(plan roomPlan) {
	w.addRoom(plan.name)
	for index := range plan.residentCount {
		w.repeatUntilStop(func() { w.runResident(plan, fmt.Sprint("resident-", index)) })
	}
	for index := range plan.viewerCount {
		w.repeatUntilStop(func() { w.runResident(plan, fmt.Sprint(record.ViewerPrefix, index)) })
	}
	for range plan.viewerCount / 5 {
		w.repeatUntilStop(func() { w.runViewerVisit(plan.name) })
	}
	for range plan.visitorCount {
		w.repeatUntilStop(func() { w.runVisit(plan.name) })
	}
	if plan.hasMedia {
		for index := range 2 {
			w.repeatUntilStop(func() { w.runTalker(plan, fmt.Sprint("talker-", index)) })
		}
		w.repeatUntilStop(func() { w.runMediaVisit(plan.name) })
	}
	w.repeatUntilStop(func() {
		time.Sleep(drawDuration(4 * time.Second / time.Duration(1+plan.visitorCount)))
		w.callAPI("members", plan.name, "")
	})
	w.repeatUntilStop(func() {
		if w.sleepUnlessStopping(drawDuration(4 * time.Second)) {
			w.sendServerData(plan.name)
		}
	})
}

// runResident chats until the run or its session ends, and is offline for some seconds in each minute or so.
func (w *Workload) runResident(plan roomPlan, identity string) {
	c := w.createClient(plan.name, identity)
	if !c.joinRoom() {
		return
	}
	for w.sleepUnlessStopping(drawDuration(2*plan.chatInterval)) && !c.getState().hasEnded {
		c.sendChat()
		if drawChance(int(30 * time.Second / plan.chatInterval)) {
			c.waitUntil("the resume", func(state clientState) bool { return state.isConfirmed })
			c.setOffline(true)
			time.Sleep(drawDuration(3 * time.Second))
			c.setOffline(false)
		}
	}
	c.waitForEchoes()
	c.leaveWhenSettled(func() bool { return c.getState().hasEnded }, c.leaveRoom)
}

func (w *Workload) runTalker(plan roomPlan, identity string) {
	c := w.joinWithMedia(plan.name, identity)
	if c == nil {
		return
	}
	for w.sleepUnlessStopping(drawDuration(2*plan.chatInterval)) && !c.hasEnded() {
		c.sendChat()
	}
	c.leaveWhenSettled(c.hasEnded, c.leaveRoom)
}

func (s session) leaveWhenSettled(hasEnded func() bool, leaveRoom func()) {
	s.residents.Go(func() {
		if <-s.settled; !hasEnded() {
			s.addEvent(record.Event{IsSettled: true})
			leaveRoom()
		}
	})
}

// sleepUnlessStopping reports whether the run goes on.
func (w *Workload) sleepUnlessStopping(duration time.Duration) bool {
	select {
	case <-w.stopping:
		return false
	case <-time.After(duration):
		return true
	}
}

func (w *Workload) isStopping() bool { return isClosed(w.stopping) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (s session) waitOrFail(description string, condition func() bool) bool {
	isMet := cluster.WaitUntil(answerTimeout, condition)
	if !isMet {
		s.addEvent(record.Event{Failure: fmt.Sprintf("timed out after %v waiting for %s", answerTimeout, description)})
	}
	return isMet
}

// createText returns a text that is unique in the run, with characters that JSON escapes. A few are long.
func (w *Workload) createText() string {
	text, length := []rune(fmt.Sprint(w.serial.Add(1), ":")), rand.IntN(12)
	if drawChance(100) {
		length = 500
	}
	for range length {
		text = append(text, drawItem([]rune("ab\"\\\n\x00<é\u2028\ufffd😀")))
	}
	return string(text)
}

// drawChance returns true in one of count calls.
func drawChance(count int) bool { return rand.IntN(count) == 0 }

func drawDuration(maximum time.Duration) time.Duration { return rand.N(maximum) }

func drawItem[T any](items []T) T { return items[rand.IntN(len(items))] }
