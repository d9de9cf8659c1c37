package protocol

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
)

// Limits on the JSON text of Attributes. Each roster change repeats a member's, and each write of a room repeats its own.
const (
	MaxMemberAttributeBytes = 512
	MaxRoomAttributeBytes   = 2048
)

// Attributes is an immutable map of strings, held as its canonical JSON text so that it is comparable. The zero value is empty.
type Attributes string

// optionalEscapeReplacer undoes the escapes that json.Marshal adds for HTML, which must not count toward the limits.
// Its first pair skips an escaped backslash.
var optionalEscapeReplacer = strings.NewReplacer(`\\`, `\\`, `\u003c`, "<", `\u003e`, ">", `\u0026`, "&", `\u2028`, "\u2028", `\u2029`, "\u2029")

// NewAttributes returns the Attributes with values.
func NewAttributes(values map[string]string) Attributes {
	if len(values) == 0 {
		return ""
	}
	text, _ := json.Marshal(values) // A map of strings always marshals.
	return Attributes(optionalEscapeReplacer.Replace(string(text)))
}

// ParseAttributes returns the Attributes in text, which must be a JSON object of strings.
func ParseAttributes(text string) (Attributes, error) {
	var values map[string]string
	if err := json.Unmarshal([]byte(text), &values); err != nil {
		return "", fmt.Errorf("attributes is not a JSON object of strings: %w", err)
	}
	return NewAttributes(values), nil
}

// ToMap returns a new map with the attributes.
func (a Attributes) ToMap() map[string]string {
	values := map[string]string{}
	_ = json.Unmarshal([]byte(a), &values) // The zero value is not JSON.
	return values
}

// ApplyPatch returns a with the keys of patch replaced. An empty value deletes its key.
func (a Attributes) ApplyPatch(patch Attributes) Attributes {
	values := a.ToMap()
	maps.Copy(values, patch.ToMap())
	maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	return NewAttributes(values)
}

// CheckSize returns an Error with ErrorTooLarge if the JSON text exceeds maxBytes.
func (a Attributes) CheckSize(maxBytes int) *Error {
	if len(a) <= maxBytes {
		return nil
	}
	return &Error{Code: ErrorTooLarge, Message: fmt.Sprintf("attributes would have %d bytes as JSON, the limit is %d", len(a), maxBytes)}
}

// MarshalJSON implements json.Marshaler. A value that is not JSON becomes a string, which a server refuses.
func (a Attributes) MarshalJSON() ([]byte, error) {
	if text := []byte(cmp.Or(a, "{}")); json.Valid(text) {
		return text, nil
	}
	return json.Marshal(string(a))
}

// UnmarshalJSON implements json.Unmarshaler. It keeps a value of another type, so that Command.Validate can refuse it.
func (a *Attributes) UnmarshalJSON(text []byte) error {
	*a = Attributes(text)
	if parsed, err := ParseAttributes(string(text)); err == nil {
		*a = parsed
	}
	return nil
}
