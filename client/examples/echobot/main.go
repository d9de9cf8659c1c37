// Echobot joins a call, plays back what the others say, and answers their data messages.
//
//	go run ./client/examples/echobot -url http://127.0.0.1:10002 -token TOKEN
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/protocol"
)

const (
	requestTimeout = 15 * time.Second
	// speechLevel is in -dBov. It must be loud enough for the node to forward the audio.
	speechLevel = 30
)

func main() {
	urls := flag.String("url", "", "gateway URLs, separated by commas")
	token := flag.String("token", "", "access token, from `steadycall token`")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBot(ctx, strings.Split(*urls, ","), *token)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "echobot:", err)
		os.Exit(1)
	}
}

func runBot(ctx context.Context, urls []string, token string) error {
	var speaker atomic.Uint32
	connectCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	room, err := client.Connect(connectCtx, client.Options{
		URLs: urls, Token: token, Name: "Echo", Publishing: protocol.Publishing{Microphone: true},
		HandleEvent: func(room *client.Room, event client.Event) {
			switch event := event.(type) {
			case client.Joined:
				fmt.Printf("joined %q with %d members\n", event.Room, len(event.Members))
			case client.RosterChanged:
				fmt.Printf("%s %q\n", event.Change.Kind, event.Change.Member.Identity)
			case client.SpeakersChanged:
				if dominant := event.Speakers.Dominant; dominant != room.GetMemberID() {
					speaker.Store(uint32(dominant))
				}
			case client.TakenOver:
				fmt.Println("the call moved to another node")
			case client.DataReceived:
				if err := room.SendData(event.Data.Topic, "echo: "+event.Data.Text, event.Data.From); err != nil {
					fmt.Println("cannot answer:", err)
				}
			}
		},
		HandleAudioFrame: func(room *client.Room, frame *client.ReceivedAudio) {
			if uint32(frame.MemberID) == speaker.Load() {
				_ = room.SendAudio(client.AudioFrame{Level: speechLevel, IsVoice: true, Data: frame.Data})
			}
		},
	})
	if err != nil {
		return err
	}
	select {
	case <-room.Done():
		return room.GetError()
	case <-ctx.Done():
		leaveCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		return room.Leave(leaveCtx)
	}
}
