package protocol

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

// requireStandardEncoding checks that encoding/json reads text as it reads its own encoding of message, and returns the result.
func requireStandardEncoding[Message any](t *testing.T, message Message, text []byte) Message {
	t.Helper()
	standardText, err := json.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	var expected, actual Message
	if err := json.Unmarshal(standardText, &expected); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(text, &actual); err != nil || !reflect.DeepEqual(expected, actual) {
		t.Fatalf("encoding is %s (error %v), expected %s", text, err, standardText)
	}
	return expected
}

func FuzzEncodingMatchesTheStandardLibrary(f *testing.F) {
	for seed := range int64(200) {
		f.Add(seed, "a=b\r\n<\"\\>\x00\u2028\xff😀")
	}
	f.Fuzz(func(t *testing.T, seed int64, text string) {
		random := rand.New(rand.NewSource(seed))
		clientValue, _ := quick.Value(reflect.TypeFor[ClientMessage](), random)
		client := clientValue.Interface().(ClientMessage)
		requireStandardEncoding(t, client, client.Encode())

		serverValue, _ := quick.Value(reflect.TypeFor[ServerMessage](), random)
		server := serverValue.Interface().(ServerMessage)
		server.Data = &Data{Text: text}
		expected := requireStandardEncoding(t, server, server.Encode())
		if actual, err := DecodeServerMessage(server.Encode()); err != nil || !reflect.DeepEqual(*actual, expected) {
			t.Fatalf("DecodeServerMessage(%s) is %+v, error %v", server.Encode(), actual, err)
		}
	})
}

func FuzzDecodeServerMessage(f *testing.F) {
	f.Add([]byte(`{"joined":{"room":"r\u00e9","memberId":1,"members":[{"id":1,"identity":"a"}]},"unknown":[{},null]}`))
	f.Add([]byte(`{"offer":{"sessionId":1,"sdp":"v=0\r\n","standby":{"addresses":["a"]}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if message, err := DecodeServerMessage(text); err == nil && !json.Valid(message.Encode()) {
			t.Fatalf("%q decodes to a message whose encoding %q is invalid", text, message.Encode())
		}
	})
}

func TestSharedEncodingsDecodeAsTheirMessages(t *testing.T) {
	members := []Member{{ID: 1, Identity: `a"}}`}, {ID: 2, Name: "<b>"}}
	joined := Joined{Room: "}}", MemberID: 2, Members: members, IsProvisional: true}
	changes := []RosterChange{{Version: 3, Kind: ChangeJoin, Member: members[0]}, {Version: 4, Kind: ChangeLeave, Member: members[1]}}
	for text, expected := range map[string]*ServerMessage{
		string(joined.EncodeWithMembers(EncodeMembers(members))):                        {Joined: &joined},
		string(EncodeRosterMessage([][]byte{changes[0].Encode(), changes[1].Encode()})): {Roster: &RosterChanges{Changes: changes}},
	} {
		if actual, err := DecodeServerMessage([]byte(text)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s decodes as %+v with error %v, expected %+v", text, actual, err, expected)
		}
	}
}
