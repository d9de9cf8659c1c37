package admin

import (
	"strings"
	"testing"
)

func TestJSONHasOnlyPrintableCharacters(t *testing.T) {
	var output strings.Builder
	const expected = `["Zoë \u009b\u202e\u007f\udb40\udc41 👋"]` + "\n"
	if err := WriteJSON(&output, []string{"Zoë \u009b\u202e\u007f\U000e0041 👋"}); err != nil || output.String() != expected {
		t.Errorf("the output is %q with error %v, expected %q", output.String(), err, expected)
	}
}
