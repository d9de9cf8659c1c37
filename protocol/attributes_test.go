package protocol

import (
	"maps"
	"strings"
	"testing"
)

func TestAttributesAreMeasuredWithoutOptionalEscapes(t *testing.T) {
	const overheadBytes = len(`{"key":""}`)
	for character, byteCount := range map[string]int{"&": 1, "<": 1, ">": 1, "\u2028": 3, `\u0026`: 7} {
		values := map[string]string{"key": strings.Repeat(character, (MaxMemberAttributeBytes-overheadBytes)/byteCount)}
		attributes := NewAttributes(values)
		if refusal := attributes.CheckSize(MaxMemberAttributeBytes); refusal != nil || !maps.Equal(attributes.ToMap(), values) {
			t.Errorf("the attributes of %q are %s with the refusal %v, expected them unchanged and accepted", character, attributes, refusal)
		}
	}
}
