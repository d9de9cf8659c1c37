package client

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/protocol"
)

// connectWithMessages joins a room of members 1 and 2, whose gateway then sends messages.
func connectWithMessages(t *testing.T, messages ...protocol.ServerMessage) (*Room, <-chan Event) {
	joined := protocol.ServerMessage{Joined: &protocol.Joined{MemberID: 1, RosterVersion: 2, Members: []protocol.Member{{ID: 1}, {ID: 2}}}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		_, _, err = socket.Read(t.Context())
		for _, message := range append([]protocol.ServerMessage{joined}, messages...) {
			_ = socket.Write(t.Context(), websocket.MessageText, message.Encode()) // The next read observes a failure.
		}
		for err == nil {
			_, _, err = socket.Read(t.Context())
		}
	}))
	t.Cleanup(server.Close)
	events := make(chan Event, 256)
	room := connectRoom(t, Options{URLs: []string{server.URL}, IsSignallingOnly: true, HandleEvent: func(_ *Room, event Event) { events <- event }})
	t.Cleanup(room.Close)
	return room, events
}

func waitForEvent[T Event](t *testing.T, events <-chan Event) T {
	t.Helper()
	timeout := time.After(30 * time.Second)
	for {
		select {
		case event := <-events:
			if expected, ok := event.(T); ok {
				return expected
			}
		case <-timeout:
			t.Fatalf("timeout: expected an event of type %v", reflect.TypeFor[T]())
		}
	}
}

func TestHandlerOwnsTheMembersOfJoined(t *testing.T) {
	room, events := connectWithMessages(t)
	clear(waitForEvent[Joined](t, events).Members)
	if members := room.GetMembers(); len(members) != 2 || members[1].ID != 2 {
		t.Errorf("expected members 1 and 2, actual %+v", members)
	}
}

func TestSpeakersAreMembersOfTheRoster(t *testing.T) {
	newChange := func(version uint64, kind protocol.ChangeKind, id protocol.MemberID) protocol.ServerMessage {
		return protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{{Version: version, Kind: kind, Member: protocol.Member{ID: id}}}}}
	}
	_, events := connectWithMessages(t, protocol.ServerMessage{Speakers: &protocol.Speakers{Dominant: 2, Active: []protocol.MemberID{2, 3}}},
		newChange(3, protocol.ChangeJoin, 3), newChange(4, protocol.ChangeLeave, 2))
	for _, expected := range []protocol.Speakers{
		{Dominant: 2, Active: []protocol.MemberID{2}}, {Dominant: 2, Active: []protocol.MemberID{2, 3}}, {Active: []protocol.MemberID{3}},
	} {
		if actual := waitForEvent[SpeakersChanged](t, events).Speakers; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestGoDocNamesTheFieldsOfAliases(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "doc", "-all", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]any{"ReceivedAudio": ReceivedAudio{}, "ReceivedVideo": ReceivedVideo{}}
	for _, value := range []any{
		VideoConfig{}, Layer{}, EncoderTarget{}, AudioFrame{}, VideoFrame{}, Joined{}, RosterChanged{}, RosterReplaced{}, Acknowledged{},
		DataReceived{}, DataUnconfirmed{}, SlotsChanged{}, SpeakersChanged{}, Refused{}, SignallingChanged{}, SessionConnected{},
		ProtectionChanged{}, TakenOver{}, NodeDrained{}, Rejoining{}, Closed{},
	} {
		values[reflect.TypeOf(value).Name()] = value
	}
	for name, value := range values {
		comment := regexp.MustCompile(`(?m)^type ` + name + ` = .*\n(?:    .*\n)*`).FindString(string(output))
		_, fieldList, _ := strings.Cut(comment, "Fields:")
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if !strings.Contains(fieldList, field.Name) {
				t.Errorf("go doc does not name %s.%s", name, field.Name)
			}
		}
	}
}
