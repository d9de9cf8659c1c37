package moderation_test

import (
	"slices"
	"testing"
	"time"
)

func TestSuccessorLearnsThePredecessorsAgeFromAnyOwner(t *testing.T) {
	const maxExcess = 7 * time.Second
	for name, injectFault := range map[string]func(*meeting){
		"power loss": func(m *meeting) {
			processes := slices.Concat(m.Nodes, m.Gateways)
			for _, process := range processes {
				process.Kill()
			}
			m.Loop.RunFor(20 * time.Second)
			for _, process := range processes {
				process.Restart()
			}
			m.WaitUntil(30*time.Second, "the host has resumed", m.host.IsConfirmed)
		},
		"new owner": func(m *meeting) {
			m.Loop.RunFor(20 * time.Second)
			m.killOwner()
		},
		"successor without a manifest": func(m *meeting) {
			m.Loop.RunFor(20 * time.Second)
			m.leaveRoom(m.startClient(func(c *client) { c.Claims = m.newRecorder().Claims }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBothLayouts(t, func(t *testing.T, m *meeting) {
				recorder := m.startWithOnlyRecorder()
				m.Loop.RunFor(time.Minute)
				recorder.IsOffline = true
				failureTime := m.Loop.Now()
				injectFault(m)
				successor := m.waitForRecorder(m.serveRecordings(), 1, takeoverDeadline)
				m.WaitUntil(2*time.Second, "the successor has a status", func() bool { return successor.RecorderStatus.PredecessorAgeMillis != 0 })
				// The status has taken a few milliseconds to arrive.
				minAge := m.Loop.Now().Sub(failureTime) - 100*time.Millisecond
				if age := time.Duration(successor.RecorderStatus.PredecessorAgeMillis) * time.Millisecond; age < minAge || age > minAge+maxExcess {
					t.Errorf("the predecessor's age is %s, expected %s to %s", age, minAge, minAge+maxExcess)
				}
			})
		})
	}
}

func TestMembersAreToldWhileNoMediaReachesTheRecorder(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorder := m.startWithOnlyRecorder()
		isStalled := func() bool { return m.guests[0].RoomState.IsRecorderStalled }
		version := m.ReadHeader(room).Version
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "the roster's version without a fault", version, m.ReadHeader(room).Version)
		checkEqual(t, "the stall without a fault", false, isStalled())
		for _, node := range m.Nodes {
			node.BlockedClients = append(node.BlockedClients, recorder)
		}
		m.WaitUntil(takeoverDeadline, "a guest sees the stall", isStalled)
		m.checkRecording(true)
		for _, node := range m.Nodes {
			node.BlockedClients = nil
		}
		m.WaitUntil(takeoverDeadline, "a guest sees the end of the stall", func() bool { return !isStalled() })
	})
}

func TestRecorderWithAHungDiskIsReplacedFromItsLastWrite(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorder := m.startWithOnlyRecorder()
		m.Loop.RunFor(10 * time.Second)
		hangTime := m.Loop.Now()
		m.Loop.RunEvery(10*time.Millisecond, func() { recorder.WriteDelay = m.Loop.Now().Sub(hangTime) })
		m.WaitUntil(15*time.Second, "a guest sees the stall", func() bool { return m.guests[0].RoomState.IsRecorderStalled })
		m.Loop.RunFor(15 * time.Second)
		successor := m.waitForRecorder(m.serveRecordings(), 1, takeoverDeadline)
		m.WaitUntil(2*time.Second, "the successor has a status", func() bool { return successor.RecorderStatus.PredecessorAgeMillis != 0 })
		age, expected := time.Duration(successor.RecorderStatus.PredecessorAgeMillis)*time.Millisecond, m.Loop.Now().Sub(hangTime)
		if (age - expected).Abs() > 200*time.Millisecond {
			t.Errorf("the predecessor's age is %s, expected %s", age, expected)
		}
	})
}
