package protocol

import (
	"encoding/json"
	"maps"
	"testing"
)

func FuzzAttributes(f *testing.F) {
	f.Add(`{"a":"1","b":"\ud83d<"}`, `{"a":"","c":"é"}`)
	f.Add(`null`, `{"a":1}`)
	f.Fuzz(func(t *testing.T, baseText, patchText string) {
		base, baseErr := ParseAttributes(baseText)
		patch, patchErr := ParseAttributes(patchText)
		if baseErr != nil || patchErr != nil {
			return
		}
		patched := base.ApplyPatch(patch)
		expected := base.ToMap()
		maps.Copy(expected, patch.ToMap())
		maps.DeleteFunc(expected, func(_, value string) bool { return value == "" })
		var decoded Attributes
		text, err := json.Marshal(patched)
		if err == nil {
			err = json.Unmarshal(text, &decoded)
		}
		if err != nil || decoded != patched || !maps.Equal(decoded.ToMap(), expected) || patched.ApplyPatch(patch) != patched {
			t.Fatalf("%s patched with %s: expected %v, actual %s, decoded as %s with error %v", base, patch, expected, patched, decoded, err)
		}
	})
}
