package sdp

import (
	"cmp"
	"fmt"
	"strings"
)

// BuildFragment returns the part of a description that an ICE restart changes:
// the credentials of transport, and in an offer the candidates of nodes.
func BuildFragment(transport Transport, nodes []Node) string {
	var output strings.Builder
	fmt.Fprintf(&output, "a=ice-ufrag:%s\r\na=ice-pwd:%s\r\n", transport.Username, transport.Password)
	if len(nodes) > 0 {
		writeCandidates(&output, nodes)
	}
	return output.String()
}

// ParseCredentials reads the ICE credentials of a fragment or of a whole description.
func ParseCredentials(text string) (Transport, error) {
	scanned, _, err := scanLines(text, func(int, string, string) error { return nil })
	return Transport{Username: scanned.Username, Password: scanned.Password}, cmp.Or(err, checkCredentials(scanned))
}

// ApplyFragment replaces the ICE credentials and the candidates of the offer with those in text.
func (o *Offer) ApplyFragment(text string) error {
	o.Candidates = nil
	scanned, _, err := scanLines(text, func(_ int, name, value string) error {
		if name != "candidate" {
			return nil
		}
		candidate, err := parseCandidate(value)
		o.Candidates = append(o.Candidates, candidate)
		return err
	})
	o.Username, o.Password = scanned.Username, scanned.Password
	return cmp.Or(err, checkCredentials(scanned))
}
