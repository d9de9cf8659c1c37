package profile

// TransportSequenceAlignment fixes each owner's first transport-wide sequence number, which is 1 more than a multiple
// of this value. An observer can therefore tell whether it has missed an owner's first packets.
const TransportSequenceAlignment = 1024
