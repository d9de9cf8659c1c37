package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestLeaveHandlerAnswersWithTheGatewaysError(t *testing.T) {
	for code, expectedStatus := range map[protocol.ErrorCode]int{
		protocol.ErrorLeft: http.StatusOK, protocol.ErrorInvalidToken: http.StatusBadRequest, protocol.ErrorUnavailable: http.StatusServiceUnavailable,
	} {
		handler := leaveHandler{
			post:        func(callback func()) { callback() },
			handleLeave: func(text []byte, done func(*protocol.Error)) { done(&protocol.Error{Code: protocol.ErrorCode(text)}) },
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, protocol.SignallingPath, strings.NewReader(string(code))))
		message, err := protocol.DecodeServerMessage(recorder.Body.Bytes())
		if err != nil || message.Error.Code != code || recorder.Code != expectedStatus {
			t.Errorf("the response is %d %s, expected %d with the code %s", recorder.Code, recorder.Body, expectedStatus, code)
		}
	}
}
