// Package relay carries the media of a room between its partitions.
//
// The partitions of one section, which are on one node, broadcast Batches to each other. A Bridge acts as one more
// partition, which stands for all other sections. It subscribes to each of those, and serves their subscriptions with
// only the packets that they need. docs/media.md states the rules, and journal/relay.md the measurements.
package relay
