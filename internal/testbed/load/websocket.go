package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/curvato/steadycall/internal/transport/tcp"
)

// upgradeBufferBytes holds the request or the response of a WebSocket upgrade.
const upgradeBufferBytes = 512

func (n *serverNetwork) newHTTPClient(clientRegion int) *http.Client {
	return &http.Client{Transport: upgradeTransport{n, clientRegion}}
}

// upgradeTransport sends each request on a new connection, from the caller's goroutine.
// http.Transport starts three more for each, to serve a pool that an upgrade never enters.
type upgradeTransport struct {
	network      *serverNetwork
	clientRegion int
}

func formatDialAddress(httpURL *url.URL) string {
	return net.JoinHostPort(httpURL.Hostname(), cmp.Or(httpURL.Port(), httpURL.Scheme))
}

func (t upgradeTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	ctx, url := request.Context(), request.URL
	address := formatDialAddress(url)
	var socket net.Conn
	socket, err = tcp.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if link := t.network.gateways[address]; link != nil {
		socket = t.network.wrapConnection(socket, t.clientRegion, link)
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	connection := socket
	if url.Scheme == "https" {
		connection = tls.Client(connection, &tls.Config{ServerName: url.Hostname()})
	}
	reader, writer := bufio.NewReaderSize(connection, upgradeBufferBytes), bufio.NewWriterSize(connection, upgradeBufferBytes)
	if err = cmp.Or(request.Write(writer), writer.Flush()); err == nil {
		response, err = http.ReadResponse(reader, request)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	body := upgradeBody{response.Body, connection, socket}
	if response.StatusCode == http.StatusSwitchingProtocols {
		body.Reader = reader
	}
	response.Body = body
	return response, nil
}

type upgradeBody struct {
	io.Reader
	io.Writer
	io.Closer
}
