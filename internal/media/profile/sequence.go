package profile

// TransportSequenceAlignment places each owner's first transport-wide sequence number: it is 1 more than a multiple
// of this value. An observer can therefore tell whether it has missed an owner's first packets.
const TransportSequenceAlignment = 1024
