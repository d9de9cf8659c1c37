package synthetic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// One in privateMessageRatio data messages has a single recipient.
const privateMessageRatio = 5

// startSignalling starts the data messages and connection resets of the room's scenario.Signalling.
func (p *Participant) startSignalling() {
	client, isSDK := p.client.(*sdk.Client)
	if !isSDK {
		return
	}
	// A separate generator leaves the draws of the media unchanged.
	member, random := p.config.Member, rand.New(rand.NewPCG(p.config.Member.Seed, 2))
	repeatAction := func(interval scenario.Range[time.Duration], action func()) {
		drawNext := func(at time.Duration) time.Duration {
			return at + interval.Low + time.Duration(random.Int64N(int64(interval.High-interval.Low)+1))
		}
		if interval.High > 0 {
			p.startCapture(drawNext(member.JoinAt), func(at time.Duration) time.Duration {
				action()
				return drawNext(at)
			})
		}
	}
	if !member.IsAudience {
		repeatAction(member.Room.Signalling.MessageInterval, func() { p.sendMessage(client, random) })
	}
	repeatAction(member.Room.Signalling.ResumeInterval, p.dialer.resetConnection)
}

func (p *Participant) sendMessage(client *sdk.Client, random *rand.Rand) {
	var recipients []protocol.MemberID
	if members, _ := client.GetRoster(); len(members) > 0 && random.IntN(privateMessageRatio) == 0 {
		recipients = []protocol.MemberID{members[random.IntN(len(members))].ID}
	}
	member := p.config.Member
	text := fmt.Sprintf("%-*s", member.Room.Signalling.MessageBytes, fmt.Sprint(member.Index, random.Uint32()))
	// The client refuses a message before its admission, and while its backlog is full.
	if client.SendData("", text, recipients) == nil {
		p.recorder.HandleSentMessage(text, recipients)
	}
	// An unreliable message is owed to nobody, so a refusal needs no record.
	_ = client.SendUnreliableData("", p.recorder.FormatUnreliableText(), nil)
}
