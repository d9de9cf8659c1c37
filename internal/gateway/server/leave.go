package server

import (
	"io"
	"net/http"

	"github.com/curvato/steadycall/protocol"
)

// leaveHandler takes a leave as the body of a POST, which a browser completes after its page has unloaded.
type leaveHandler struct {
	post        func(callback func())
	handleLeave func(text []byte, done func(*protocol.Error))
}

func (h leaveHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	text, err := io.ReadAll(io.LimitReader(request.Body, protocol.MaxMessageBytes+1))
	if err != nil {
		http.Error(writer, "read the request's body: "+err.Error(), http.StatusBadRequest)
		return
	}
	answers := make(chan *protocol.Error, 1)
	h.post(func() { h.handleLeave(text, func(answer *protocol.Error) { answers <- answer }) })
	select {
	case answer := <-answers:
		// Every origin may send it: the credential is the token in the body, never a cookie.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(getLeaveStatus(answer.Code))
		_, _ = writer.Write(protocol.ServerMessage{Error: answer}.Encode()) // The client has usually gone.
	case <-request.Context().Done():
	}
}

func getLeaveStatus(code protocol.ErrorCode) int {
	switch code {
	case protocol.ErrorLeft, protocol.ErrorNotFound:
		return http.StatusOK
	case protocol.ErrorUnavailable, protocol.ErrorRateLimited, protocol.ErrorNoCapacity:
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}
