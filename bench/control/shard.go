package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/protocol"
)

const textBytes = 100

// shard runs the members of every ShardCount-th room on one event loop. They have no media.
type shard struct {
	plan    plan
	runner  *eventloop.Runner
	random  *rand.Rand
	keyring *protocol.Keyring
	urls    []string
	results *results
	// startTime is the plan's, on the loop's clock.
	startTime eventloop.Time
	// missingJoinCount and missingDeliveryCount are expected, and have not happened yet.
	missingJoinCount, missingDeliveryCount int
}

func runShard(ctx context.Context) (err error) {
	s := &shard{runner: eventloop.NewRunner(), random: rand.New(rand.NewPCG(rand.Uint64(), 0)), results: newResults()}
	if err := json.NewDecoder(os.Stdin).Decode(&s.plan); err != nil {
		return fmt.Errorf("read the plan: %w", err)
	}
	p := &s.plan
	if s.urls, err = wsdialer.ParseURLs(p.GatewayURLs); err != nil {
		return err
	}
	if s.keyring, err = (&config.Secrets{TokenKeyFiles: []string{p.TokenKeyFile}}).LoadKeyring(); err != nil {
		return err
	}
	s.startTime = eventloop.ReadClock().Add(time.Until(p.StartTime))
	for index := p.ShardIndex; index < p.MessageRate; index += p.ShardCount {
		s.scheduleChatRoom(index)
	}
	// The members of a room arrive spread over the surge.
	for index := range p.JoinCount {
		if roomIndex := index % p.getSurgeRoomCount(); roomIndex%p.ShardCount == p.ShardIndex {
			offset := surgeOffset + phaseDuration*time.Duration(index)/time.Duration(p.JoinCount)
			s.scheduleJoin(getSurgeRoom(roomIndex), index/p.getSurgeRoomCount(), offset)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, p.getTime(p.getEndOffset()))
	defer cancel()
	s.runner.Run(ctx)
	s.results.Failures["joins without an acknowledgement"] += s.missingJoinCount
	s.results.Failures["missing deliveries"] += s.missingDeliveryCount
	return json.NewEncoder(os.Stdout).Encode(s.results)
}

func (s *shard) getOffset() time.Duration { return eventloop.ReadClock().Sub(s.startTime) }

func (s *shard) runAt(offset time.Duration, callback func()) {
	s.runner.Loop.NewTimer(callback).SetAt(s.startTime.Add(offset))
}

// scheduleChatRoom makes a random member send at random times, once a second on average.
func (s *shard) scheduleChatRoom(index int) {
	var members []*sdk.Client
	for seat := range roomSize {
		offset := phaseDuration * time.Duration(index*roomSize+seat) / time.Duration(s.plan.MessageRate*roomSize)
		members = append(members, s.scheduleJoin(fmt.Sprint("chat-", index), seat, offset))
	}
	var scheduleMessage func(previous time.Duration)
	scheduleMessage = func(previous time.Duration) {
		offset := previous + time.Duration(s.random.ExpFloat64()*float64(time.Second))
		if offset >= s.plan.getChatEndOffset() {
			return
		}
		s.runAt(offset, func() {
			s.missingDeliveryCount += roomSize - 1
			if err := members[s.random.IntN(roomSize)].SendData("chat", fmt.Sprintf("%*d", textBytes, offset), nil); err != nil {
				s.results.Failures["SendData: "+err.Error()]++
			}
			scheduleMessage(offset)
		})
	}
	scheduleMessage(chatOffset)
}

func (s *shard) scheduleJoin(room string, seat int, offset time.Duration) *sdk.Client {
	token, err := s.keyring.SignAccessToken(protocol.AccessClaims{
		Room: room, Identity: getIdentity(seat), Rights: protocol.Rights{CanPublish: true, CanSubscribe: true, CanSendData: true},
	}, time.Now().Add(time.Hour))
	if err != nil {
		panic(err)
	}
	dialer := &wsdialer.Dialer{URLs: s.urls, FirstIndex: s.random.IntN(len(s.urls)), Post: s.runner.Post, SendsEarlyJoin: true}
	member := sdk.New(sdk.Environment{Loop: s.runner.Loop, Random: s.random, Dialer: dialer}, sdk.Config{
		Token: token, IsSignallingOnly: true, Publishing: protocol.Publishing{Microphone: true},
		HandleEvent: func(event sdk.Event) { s.handleEvent(event, seat, offset) },
	})
	s.missingJoinCount++
	s.runAt(offset, member.Join)
	return member
}

func (s *shard) handleEvent(event sdk.Event, seat int, joinOffset time.Duration) {
	switch event := event.(type) {
	case sdk.Joined:
		if s.missingJoinCount--; joinOffset >= surgeOffset {
			s.results.addLatency("join "+surgePhase, s.getOffset()-joinOffset)
		}
	case sdk.DataReceived:
		s.missingDeliveryCount--
		if sendOffset, err := strconv.ParseInt(strings.TrimSpace(event.Data.Text), 10, 64); err != nil {
			s.results.Failures["altered messages"]++
		} else {
			latency := s.getOffset() - time.Duration(sendOffset)
			s.results.addLatency("chat "+s.plan.getPhase(time.Duration(sendOffset)), latency)
			s.results.addChatLatency(int(sendOffset/int64(time.Second)), latency)
		}
	case sdk.DataLost:
		s.results.Failures["data gaps"]++
	case sdk.Closed:
		if seat != removedSeat || event.Error == nil || event.Error.LeaveReason != protocol.LeaveRemoved {
			s.results.Failures["members that were closed unasked"]++
		}
	}
}
