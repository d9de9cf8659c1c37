package egress

import "github.com/curvato/steadycall/internal/media/connection"

// A replay passes through earlier pictures. So a tile, and its replica, remember which picture of an idle screen the
// receiver has, and a repeated chain is replayed only if it leads to a later one.

// pollConfirmedPicture is for a playing tile of an idle screen, whose queue is empty.
func (t *tile) pollConfirmedPicture() {
	if !t.hasPictureLoss && t.slot.pendingPacketCount <= 0 && t.track.IsLatestPicture(t.sent) {
		t.setConfirmedPicture(t.track.GetScreenPicture())
	}
}

func (t *tile) setConfirmedPicture(picture connection.ScreenPicture) {
	if picture != t.confirmedPicture {
		t.confirmedPicture = picture
		t.receiver.output.HandleReplicaChange()
	}
}

func (t *tile) inheritConfirmedPicture() {
	for _, picture := range t.view.inheritedPictures {
		if t.track.IsScreen() && picture.MemberID == t.track.ID.MemberID {
			t.confirmedPicture = picture
		}
	}
}

// hasPresentPicture reports whether the receiver shows the latest picture that the node knows of. A client may hide a paused tile.
func (t *tile) hasPresentPicture() bool {
	return t.confirmedPicture.MemberID != 0 && t.paused == "" && !t.track.MayHaveLaterPicture(t.confirmedPicture)
}

func (v *view) listConfirmedPictures() (pictures []connection.ScreenPicture) {
	for _, t := range v.tiles {
		if t.confirmedPicture.MemberID != 0 {
			pictures = append(pictures, t.confirmedPicture)
		}
	}
	return pictures
}
