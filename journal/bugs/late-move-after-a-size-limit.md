# A room left a node with a wrong MTU too late

`TestRoomLeavesNodeThatLosesLargePackets` failed when the store clock's transactions changed the simulator's random stream.
Its outbound case missed the 3 s video deadline, by up to 0.33 s, in 3 of 60 seeds before that change and in 2 of 60 after it.
The clients' evidence alone takes up to 2.1 s, and `sizeFaultDelay` added 0.7 s. At 0.4 s, none of 200 seeds misses the deadline.
The tests against needless moves pass, but their rate was not measured over many seeds.
