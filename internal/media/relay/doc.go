// Package relay carries the media of a room between its partitions.
//
// The partitions of one section, which are on one node, broadcast Batches to each other. A Bridge acts as one more
// partition, which stands for all other sections. It subscribes to each of those, and serves their subscriptions with
// only the packets that they need. journal/relay.md has the measurements.
//
// A section's media crosses to each other region once, and follows a tree within a region. Reports go to every section,
// and carry the evidence for its watermarks. Layer demand and keyframe needs go to the sender's section, so a room has
// one keyframe budget and one set of active layers. Each peer gets only the layers that fit its path and the node's egress limit.
package relay
