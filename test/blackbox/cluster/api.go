package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// HTTPClient uses no proxy, and no connection twice.
var HTTPClient = &http.Client{Timeout: 12 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// GetSignallingAddress returns the address at which a gateway serves clients and the server API.
func (p *Process) GetSignallingAddress() string { return p.IP + ":7880" }

// SignAccessToken issues a token with the rights and claims that package record defines for identity.
func (c *Cluster) SignAccessToken(room, identity string) string {
	return c.signToken(jwt.MapClaims{
		"aud": "steadycall:access", "sub": identity, "room": room,
		"audienceMember": record.IsViewer(identity), "mustWait": record.MustWait(identity),
		"rights": map[string]bool{
			"publish": !record.IsViewer(identity), "subscribe": true, "data": true, "host": identity == record.HostIdentity,
		},
	})
}

func (c *Cluster) signToken(claims jwt.MapClaims) string {
	now := time.Now()
	claims["iat"], claims["exp"] = float64(now.UnixMicro())/1e6, now.Add(time.Hour).Unix()
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	token.Header["kid"] = "token-1"
	text, err := token.SignedString(c.tokenSecret)
	if err != nil {
		panic(err)
	}
	return text
}

// CallAPI calls an operation of the server API, which may have a query. The status is 0 if there was no response.
func (c *Cluster) CallAPI(gateway *Process, method, operation string) (status int, body []byte) {
	return c.CallAPIWithBody(gateway, method, operation, "")
}

// CallAPIWithBody is CallAPI with the request's body.
func (c *Cluster) CallAPIWithBody(gateway *Process, method, operation, text string) (status int, body []byte) {
	return c.sendRequest(method, gateway.GetSignallingAddress()+"/v1/admin/"+operation, text)
}

func (c *Cluster) sendRequest(method, address, text string) (status int, body []byte) {
	request, err := http.NewRequest(method, "http://"+address, strings.NewReader(text))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+c.signToken(jwt.MapClaims{"aud": "steadycall:admin", "sub": "test"}))
	response, err := HTTPClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

// findHolders returns the owner and the first standby of the section of room that fraction selects, and describes that.
// It substitutes other nodes for those that it lacks.
func (c *Cluster) findHolders(room string, fraction float64) (owner, standby *Process, description string) {
	type holders struct{ OwnerAddress, StandbyAddress string }
	var rooms []struct {
		holders
		Name     string
		Sections []holders
	}
	_, body := c.CallAPI(c.Gateways[0], http.MethodGet, "rooms")
	_ = json.Unmarshal(body, &rooms) // An error leaves no room.
	sections := []holders{{}}
	for _, summary := range rooms {
		if summary.Name == room {
			sections = append([]holders{summary.holders}, summary.Sections...)
		}
	}
	// Section 0 also writes the roster, and so gets over half of the faults.
	index := max(0, int((2*fraction-1)*float64(len(sections))))
	owner = findProcess(c.Nodes, sections[index].OwnerAddress)
	standby = findProcess(excludeProcesses(c.Nodes, owner), sections[index].StandbyAddress)
	return owner, standby, fmt.Sprintf("section %d of %d in %q", index, len(sections), room)
}

func findProcess(candidates []*Process, address string) *Process {
	for _, process := range candidates {
		if strings.HasPrefix(address, process.IP+":") {
			return process
		}
	}
	return candidates[0]
}
