package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// requestTimeout exceeds the time after which a gateway gives up on a node.
const requestTimeout = 15 * time.Second

// maxNamedIdentities bounds the message of a PendingError.
const maxNamedIdentities = 10

// Client calls the server API of one gateway.
type Client struct {
	// URL is the gateway's base URL, and Token an admin token.
	URL   string
	Token string
}

// PendingError is the reply 202 to a mute, removal or end.
type PendingError wire.Enforcement

func (e *PendingError) Error() string {
	identities := fmt.Sprintf("%q", e.Pending[:min(len(e.Pending), maxNamedIdentities)])
	if len(e.Pending) > maxNamedIdentities {
		identities += fmt.Sprintf(" and %d more", len(e.Pending)-maxNamedIdentities)
	}
	return "the change is stored, but not proven to be enforced for " + identities + ", whom a lost node may still " +
		"serve; repeat the request, or retire that node if it has stopped for good"
}

// Call runs the named operation with the values of its parameters, in order, and
// decodes the reply into result. A refusal is a *protocol.Error.
// A mute, removal or end that is stored and not proven to be enforced is decoded too, and returns a *PendingError.
func (c Client) Call(ctx context.Context, result any, name string, values ...string) error {
	operation, query := operations[name], url.Values{}
	var requestBody io.Reader
	for index, name := range strings.FieldsFunc(strings.Join(operation.parameters, "|"), func(r rune) bool { return r == '|' }) {
		if index == len(values) {
			break
		}
		if name == bodyParameter {
			requestBody = strings.NewReader(values[index])
		} else if values[index] != "" {
			query.Set(strings.TrimSuffix(name, "?"), values[index])
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, operation.method, strings.TrimSuffix(c.URL, "/")+APIPath+name+"?"+query.Encode(), requestBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	isSuccess := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusAccepted
	if isSuccess && json.Unmarshal(body, result) == nil {
		if response.StatusCode == http.StatusOK {
			return nil
		}
		var pending PendingError
		if json.Unmarshal(body, &pending) == nil && pending.Pending != nil {
			return &pending
		}
	}
	var refusal protocol.Error
	if json.Unmarshal(body, &refusal) == nil && refusal.Code != "" {
		return &refusal
	}
	return fmt.Errorf("%s answered %s with %.80q, expected a reply of a Steadycall gateway", c.URL, response.Status, body)
}
