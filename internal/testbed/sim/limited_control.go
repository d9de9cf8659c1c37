package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/cpu"
)

// limitedNode runs the control loop of a node with cluster.node_cores, on which work takes virtual time.
// As in eventloop.Runner, a pass handles the waiting inputs and then the due timers, and
// urgent inputs overtake the others between its slices. A slice's output leaves when its cost has been paid.
type limitedNode struct {
	instance *instance
	machine  *cpu.Machine
	// control runs the passes. goroutines does the other work: it reads connections and computes handshakes.
	control, goroutines *cpu.JobQueue
	sessions            sessionMeter

	// running holds the rest of the current pass's inputs, and posted those of the next pass.
	running, posted []controlInput
	isInPass        bool
	sliceCost       time.Duration
	output          []func()
}

type controlInput struct {
	messageCost
	handle func()
}

func newLimitedNode(i *instance) *limitedNode {
	machine := cpu.NewMachine(i.sim.scheduler, i.sim.plan.Scenario.Cluster.NodeCores, i.sim.costs.IdleCores)
	node := &limitedNode{instance: i, machine: machine, control: machine.NewJobQueue(), goroutines: machine.NewJobQueue()}
	node.sessions = newSessionMeter(node)
	return node
}

// readMessage posts input once a goroutine has read it from its connection.
func (n *limitedNode) readMessage(input controlInput) {
	n.goroutines.AddJob(input.transfer, func() {
		if input.handleRead != nil {
			input.handleRead(n.instance)
		}
		n.postInput(input)
	})
}

func (n *limitedNode) postInput(input controlInput) {
	n.posted = append(n.posted, input)
	n.startPass()
}

// sendMessage charges the current slice for a message, and calls transmit at its end.
func (n *limitedNode) sendMessage(cost messageCost, transmit func()) {
	n.sliceCost += cost.transfer + cost.handling
	n.output = append(n.output, transmit)
	if !n.isInPass {
		n.instance.wakeTimer.SetNoLaterThan(n.instance.sim.scheduler.Now())
	}
}

func (n *limitedNode) startPass() {
	if i := n.instance; !n.isInPass && i.isAlive() && !i.isPaused() {
		n.isInPass, n.running, n.posted = true, n.posted, nil
		i.loop.SetNow(i.sim.scheduler.Now())
		n.runSlice()
	}
}

func (n *limitedNode) runSlice() {
	for len(n.running) > 0 && n.sliceCost < eventloop.SliceDuration {
		input := n.running[0]
		n.running = n.running[1:]
		n.runInput(input)
	}
	isLastSlice := len(n.running) == 0
	if isLastSlice {
		n.instance.loop.RunDue(n.instance.loop.Now())
	}
	cost := n.sliceCost
	n.sliceCost = 0
	n.control.AddJob(cost, func() { n.finishSlice(isLastSlice) })
}

func (n *limitedNode) runInput(input controlInput) {
	n.sliceCost += input.handling
	input.handle()
}

func (n *limitedNode) finishSlice(isLastSlice bool) {
	for _, transmit := range n.output {
		transmit()
	}
	n.output = nil
	if !isLastSlice {
		n.runUrgentInputs()
		n.runSlice()
		return
	}
	n.isInPass = false
	if i := n.instance; len(n.posted) > 0 {
		n.startPass()
	} else {
		i.wakeTimer.SetAt(max(i.loop.GetDeadline(), i.sim.scheduler.Now()))
	}
}

func (n *limitedNode) runUrgentInputs() {
	var urgentInputs []controlInput
	for _, inputs := range []*[]controlInput{&n.running, &n.posted} {
		for _, input := range *inputs {
			if input.isUrgent {
				urgentInputs = append(urgentInputs, input)
			}
		}
		*inputs = slices.DeleteFunc(*inputs, func(input controlInput) bool { return input.isUrgent })
	}
	for _, input := range urgentInputs {
		n.runInput(input)
	}
}
