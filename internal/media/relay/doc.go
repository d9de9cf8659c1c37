// Package relay carries the media of a room between its partitions.
package relay
