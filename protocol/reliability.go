package protocol

import "encoding/json"

// MaxUnreliableDataBytes replaces MaxDataBytes for an unreliable message.
const MaxUnreliableDataBytes = 4 << 10

// NegatedBool is a boolean whose JSON value is its negation, so that its zero value stands for a default of true.
type NegatedBool bool

// MarshalJSON implements json.Marshaler.
func (b NegatedBool) MarshalJSON() ([]byte, error) { return json.Marshal(!bool(b)) }

// UnmarshalJSON implements json.Unmarshaler. It takes null for the default.
func (b *NegatedBool) UnmarshalJSON(text []byte) error {
	value := true
	err := json.Unmarshal(text, &value)
	*b = NegatedBool(!value)
	return err
}
