package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/protocol"
)

// This member receives the camera of everyone who joins after it.
func ExampleConnect() {
	var tiles []protocol.Tile
	room, err := client.Connect(context.Background(), client.Options{
		URLs:  []string{"https://calls.example.com"},
		Token: "an access token",
		HandleEvent: func(room *client.Room, event client.Event) {
			if changed, ok := event.(client.RosterChanged); ok && changed.Change.Kind == protocol.ChangeJoin {
				track := protocol.Track{MemberID: changed.Change.Member.ID, Source: protocol.SourceCamera}
				tiles = append(tiles, protocol.Tile{Track: track, Height: 360})
				_ = room.Subscribe(tiles...)
			}
		},
		HandleVideoFrame: func(_ *client.Room, frame *client.ReceivedVideo) {
			fmt.Println("member", frame.MemberID, "sent", frame.Size, "bytes")
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	<-room.Done()
}
