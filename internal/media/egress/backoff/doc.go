// Package backoff keeps a tile from repeating an upgrade that has failed.
package backoff
