// Command releaseclient is a member that the upgrade test builds with the previous release's SDK.
// Its arguments are a token and the gateways' URLs. It sends audio and numbered messages, and answers each input line with its status.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/protocol"
)

type status struct {
	MemberID                      protocol.MemberID
	Members                       []protocol.Member
	AudioFrameCount, MessageCount int
	// Problems lists repeated messages, unreported gaps and the end of the call.
	Problems []string
}

func main() {
	var mutex sync.Mutex
	var current status
	lastNumbers, hasGap := map[string]int{}, map[string]bool{}
	room, err := client.Connect(context.Background(), client.Options{
		Token: os.Args[1], URLs: os.Args[2:], Publishing: protocol.Publishing{Microphone: true},
		HandleAudioFrame: func(*client.Room, *client.ReceivedAudio) {
			mutex.Lock()
			defer mutex.Unlock()
			current.AudioFrameCount++
		},
		HandleEvent: func(_ *client.Room, event client.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			switch event := event.(type) {
			case client.DataLost:
				for sender := range lastNumbers {
					hasGap[sender] = true
				}
			case client.DataReceived:
				sender := event.Data.Topic
				number, _ := strconv.Atoi(event.Data.Text)
				if last, isKnown := lastNumbers[sender]; isKnown && (number <= last || number > last+1 && !hasGap[sender]) {
					current.Problems = append(current.Problems, fmt.Sprintf("message %d of %s follows %d", number, sender, last))
				}
				lastNumbers[sender], hasGap[sender] = number, false
				current.MessageCount++
			case client.Closed:
				current.Problems = append(current.Problems, fmt.Sprintf("closed: %v", event.Error))
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	go sendMedia(room)
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		memberID, members := room.GetMemberID(), room.GetMembers()
		mutex.Lock()
		current.MemberID, current.Members = memberID, members
		_ = json.NewEncoder(os.Stdout).Encode(current)
		mutex.Unlock()
	}
}

func sendMedia(room *client.Room) {
	topic, messageCount := fmt.Sprint(room.GetMemberID()), 0
	for index, ticks := 0, time.Tick(20*time.Millisecond); ; index++ {
		<-ticks
		_ = room.SendAudio(client.AudioFrame{Data: []byte{0x78, 1, 2, 3}, Level: 30})
		if index%10 == 0 && room.SendData(topic, strconv.Itoa(messageCount)) == nil {
			messageCount++
		}
	}
}
