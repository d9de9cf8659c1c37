package protocol

import "unicode/utf8"

// FragmentBytes is the largest part of a message that one Fragment holds. It takes 0.2 s at 150 kbps.
// A smaller one compresses less, and a larger one keeps a client on a slow link longer without any message.
const FragmentBytes = 4 << 10

// Fragment is a part of a large ServerMessage with Data, Joined or Roster. The Texts up to IsLast,
// on one connection, form that message. Other messages may come between them.
type Fragment struct {
	Text   string `json:"text"`
	IsLast bool   `json:"last,omitempty"`
}

// SplitMessage divides an encoded message between characters, into parts of about equal size. A short remainder would not be compressed.
func SplitMessage(message []byte) (fragments []Fragment) {
	for len(message) > FragmentBytes {
		fragmentCount := (len(message) + FragmentBytes - 1) / FragmentBytes
		length := len(message) / fragmentCount
		for !utf8.RuneStart(message[length]) {
			length--
		}
		fragments, message = append(fragments, Fragment{Text: string(message[:length])}), message[length:]
	}
	return append(fragments, Fragment{Text: string(message), IsLast: true})
}
