package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestConnectRefusesInvalidOptions(t *testing.T) {
	urls, layer := []string{"http://127.0.0.1:1"}, Layer{Width: 320, Height: 180, MaxBitrate: 100_000}
	for expected, options := range map[string]Options{
		"no gateway URL":    {},
		"is not an http":    {URLs: []string{"calls.example.com"}},
		"exceed the limits": {URLs: urls, Screen: VideoConfig{Layers: []Layer{layer, layer, layer}}},
		"needs a positive":  {URLs: urls, Camera: VideoConfig{Layers: []Layer{{Width: 320}}}},
		"not both VP8":      {URLs: urls, Camera: VideoConfig{Codec: 1}},
	} {
		if _, err := Connect(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Connect(%+v): expected an error with %q, actual %v", options, expected, err)
		}
	}
}

func TestConnectNamesWhyGatewayIsUnusable(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requests := make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		select {
		case requests <- struct{}{}:
		default:
			cancel() // The retry proves that the first failure was handled.
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	_, err := Connect(ctx, Options{URLs: []string{server.URL}})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "503") {
		t.Errorf("expected the context's error and status 503, actual %v", err)
	}
}
