package moderation_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

var newRecordFields = regexp.MustCompile(`,"(tokenDigest|inheritsAdmission|hostOnly|disclosureVersion)":[^,}]*`)

// restartWithEarlierRecords restarts the servers on the records that the previous release would have stored.
func (m *meeting) restartWithEarlierRecords() {
	processes := slices.Concat(m.Nodes, m.Gateways)
	for _, process := range processes {
		process.Kill()
	}
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.GetRosterPrefix(room))}}
	for _, entry := range m.Database.Apply(read).Entries[0] {
		m.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: entry.Key, Value: newRecordFields.ReplaceAll(entry.Value, nil)}}})
	}
	for _, process := range processes {
		process.Restart()
	}
	m.Loop.RunFor(5 * time.Second)
}

func TestAdmissionsAndReturnsOfThePreviousReleaseHold(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	guest := m.startClient(func(c *client) { c.Claims.MustWait = true })
	m.runHostCommands(command{Action: protocol.ActionAdmitAll})
	guest = m.reloadClient(guest)
	m.restartWithEarlierRecords()
	checkEqual(t, "the guest's join with a new token", "admitted", describeJoin(m.reloadClient(guest)))
	m.Loop.RunFor(time.Minute)
	checkEqual(t, "a return with an expired token", "admitted", describeJoin(m.reloadWithReturnToken(m.guests[0])))
}
