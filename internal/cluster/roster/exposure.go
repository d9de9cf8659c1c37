package roster

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// Exposure says which members a node may still serve from an outdated roster. Its slices are immutable.
// The zero value means that every node with a replica of the room is a holder, and has every leave.
type Exposure struct {
	// Records has one element for each dropped grant that may still forward between two members.
	Records []ExposureRecord `json:"records,omitempty"`
	// Leaves has, in ID order, the leaves that a holder or a record may lack, and that the client has not acknowledged.
	Leaves []UnacknowledgedLeave `json:"leaves,omitempty"`
	// UnlistedVersion bounds the versions of further such leaves, which exceed the size limit of Leaves.
	UnlistedVersion uint64 `json:"unlistedVersion,omitzero"`
	// AcknowledgedVersion is a roster version that every holder has reached.
	AcknowledgedVersion uint64 `json:"acknowledgedVersion,omitzero"`
}

// ExposureRecord is a grant that the header has dropped. Its replica has a roster version from MinVersion to MaxVersion.
// In a section, MaxVersion also bounds its member IDs.
type ExposureRecord struct {
	Grant      Grant  `json:"grant"`
	MinVersion uint64 `json:"minVersion,omitzero"`
	MaxVersion uint64 `json:"maxVersion"`
}

// UnacknowledgedLeave is the leave, at Version, of a member whose client has neither requested nor acknowledged it.
type UnacknowledgedLeave struct {
	MemberID protocol.MemberID `json:"id"`
	Identity string            `json:"identity"`
	Version  uint64            `json:"version"`
}

// MayHaveMember reports whether the replica may have the join of the member with id.
func (r ExposureRecord) MayHaveMember(id protocol.MemberID) bool { return uint64(id) <= r.MaxVersion }

// MayLackLeave reports whether the replica may have the member of leave.
func (r ExposureRecord) MayLackLeave(leave UnacknowledgedLeave) bool {
	return r.MayHaveMember(leave.MemberID) && r.MinVersion < leave.Version
}

// IsEmpty reports whether e has no record and no leave.
func (e Exposure) IsEmpty() bool { return len(e.Records) == 0 && !e.HasLeaves() }

// HasLeaves reports whether a node may still serve some former member.
func (e Exposure) HasLeaves() bool { return len(e.Leaves) > 0 || e.UnlistedVersion > 0 }

// HasLeaveOf reports whether a node may still serve a former member with identity.
func (e Exposure) HasLeaveOf(identity string) bool {
	return e.UnlistedVersion > 0 ||
		slices.ContainsFunc(e.Leaves, func(leave UnacknowledgedLeave) bool { return leave.Identity == identity })
}

// ListAddresses returns the sorted addresses of the recorded grants.
func (e Exposure) ListAddresses() (addresses []string) {
	for _, record := range e.Records {
		addresses = append(addresses, record.Grant.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// ListIdentities returns the sorted identities of Leaves.
func (e Exposure) ListIdentities() (identities []string) {
	for _, leave := range e.Leaves {
		identities = append(identities, leave.Identity)
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

// HasHolder reports whether h names grant as its owner or as a standby.
func (h Header) HasHolder(grant Grant) bool {
	return grant.Address != "" && (grant == h.Owner || grant == h.Standby || grant == h.SecondStandby)
}

// recordDroppedHolders adds a record for each holder of previous that the claimed header h does not name.
func (h *Header) recordDroppedHolders(previous Header) {
	if h.MemberCount == 0 && !h.Exposure.HasLeaves() {
		return
	}
	for _, holder := range previous.ListHolders() {
		if !h.HasHolder(holder) {
			record := ExposureRecord{
				Grant: holder, MinVersion: h.Exposure.AcknowledgedVersion, MaxVersion: max(h.Version, uint64(h.Span.MaxMemberID)),
			}
			h.Exposure.Records = append(slices.Clip(h.Exposure.Records), record)
		}
	}
}

// storedHeader is a Header of any format.
type storedHeader struct {
	Header
	Rivals *legacyRivals `json:"rivals"`
}

func (h *storedHeader) toHeader() Header {
	if h.Rivals != nil {
		h.Exposure = h.Rivals.toExposure(h.Version)
	}
	return h.Header
}

// legacyRivals is the field "rivals" of a header of format 1 or 2: nodes that may serve the members with Identities.
type legacyRivals struct {
	NodeAddresses []string                     `json:"nodes"`
	Identities    map[protocol.MemberID]string `json:"identities"`
}

// toExposure converts the rivals of a header at version. They do not say which members have left, so all are
// listed as leaves, and the next owner deletes those of present members. Their grants have only an address.
func (r *legacyRivals) toExposure(version uint64) (exposure Exposure) {
	ids := slices.Sorted(maps.Keys(r.Identities))
	if len(ids) == 0 {
		return Exposure{}
	}
	for _, id := range ids {
		exposure.Leaves = append(exposure.Leaves, UnacknowledgedLeave{id, r.Identities[id], version})
	}
	for _, address := range r.NodeAddresses {
		record := ExposureRecord{Grant: Grant{Address: address}, MaxVersion: uint64(slices.Max(ids))}
		exposure.Records = append(exposure.Records, record)
	}
	return exposure
}
