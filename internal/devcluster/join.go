package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

const (
	defaultRoom        = "demo"
	guestTokenLifetime = 24 * time.Hour
	// gatewayCheckTimeout is how long a paused gateway delays a redirect.
	gatewayCheckTimeout = time.Second
)

// ServeJoinLink serves a link that redirects each visitor to the meeting page
// with a token of their own. The query may set room, identity, name, region, and host=true or
// audience=true. The path /admin under the link redirects to the status page.
func (c *Cluster) ServeJoinLink() (string, error) {
	ports, err := reservePorts(loopback)
	if err != nil {
		return "", err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", c.redirectToMeeting)
	routes.HandleFunc("GET /admin", func(writer http.ResponseWriter, request *http.Request) {
		c.redirectToGateway(writer, request, admin.PagePath+"#token="+c.AdminToken)
	})
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	c.listeners = append(c.listeners, server)
	go func() { _ = server.Serve(ports) }()
	return "http://" + ports.getAddress(0) + "/", nil
}

func (c *Cluster) redirectToMeeting(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	isAudience := query.Get("audience") == "true"
	token, err := c.Keyring.SignAccessToken(protocol.AccessClaims{
		Room:       cmp.Or(query.Get("room"), defaultRoom),
		Identity:   cmp.Or(query.Get("identity"), "guest-"+strings.ToLower(rand.Text()[:8])),
		Name:       query.Get("name"),
		Region:     query.Get("region"),
		IsAudience: isAudience,
		Rights:     protocol.Rights{CanPublish: !isAudience, CanSubscribe: true, CanSendData: true, IsHost: query.Get("host") == "true"},
	}, time.Now().Add(guestTokenLifetime))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	c.redirectToGateway(writer, request, FormatMeetingLink("", c.GatewayURLs, token))
}

func (c *Cluster) redirectToGateway(writer http.ResponseWriter, request *http.Request, path string) {
	for _, gateway := range c.GetProcesses(config.RoleGateway) {
		ctx, cancel := context.WithTimeout(request.Context(), gatewayCheckTimeout)
		err := gateway.CheckReady(ctx)
		cancel()
		if err == nil {
			http.Redirect(writer, request, gateway.URL+path, http.StatusFound)
			return
		}
	}
	http.Error(writer, "no gateway is ready", http.StatusServiceUnavailable)
}

// FormatMeetingLink returns the link to the meeting page at pageURL. The page may resume at any of gatewayURLs.
func FormatMeetingLink(pageURL string, gatewayURLs []string, token string) string {
	link := strings.TrimSuffix(pageURL, "/") + "/#token=" + token
	if len(gatewayURLs) > 1 {
		link += "&gateways=" + strings.Join(gatewayURLs, ",")
	}
	return link
}
