// Package web embeds the meeting page and the JavaScript SDK.
package web

import "embed"

// Files is served at the root of the gateway's HTTP server. The meeting link
// is /#token=TOKEN, and the SDK's entry point is /sdk/index.js.
//
//go:embed index.html meeting sdk/*.js
var Files embed.FS
