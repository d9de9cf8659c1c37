package roster

import (
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

func TestClaimRecordsTheDroppedHoldersInItsOwnWrite(t *testing.T) {
	s := newUnreliableStore(1)
	previous := s.claimRoom(t)
	previous.StageJoin(Record{Member: protocol.Member{Identity: "ada"}})
	previous.StageStandbys(previous.IssueGrant("standby", 1), Grant{})
	s.loop.RunFor(time.Second)
	header := previous.GetHeader()
	expected := []ExposureRecord{{Grant: header.Owner, MaxVersion: 1}, {Grant: header.Standby, MaxVersion: 1}}
	if actual := s.claimRoom(t).GetHeader().Exposure.Records; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the records are %+v, expected %+v", actual, expected)
	}
}

func TestRivalsOfAnEarlierFormatOpenAsExposureRecords(t *testing.T) {
	header, err := parseHeader([]store.Entry{{Value: []byte(`{"format":2,"record":{"room":"meeting","version":9,"memberCount":1,
		"rivals":{"nodes":["a:1","b:1"],"gateways":["g:1"],"members":[2,5],"identities":{"2":"ada","5":"bob"},"expiry":1},
		"failedStandbys":{"addresses":["a:1"],"time":1},"lostHolders":["a:1"]}}`)}})
	expected := Exposure{
		Records: []ExposureRecord{{Grant: Grant{Address: "a:1"}, MaxVersion: 5}, {Grant: Grant{Address: "b:1"}, MaxVersion: 5}},
		Leaves:  []UnacknowledgedLeave{{2, "ada", 9}, {5, "bob", 9}},
	}
	if err != nil || !reflect.DeepEqual(header.Exposure, expected) {
		t.Fatalf("the exposure is %+v with error %v, expected %+v", header.Exposure, err, expected)
	}
}
