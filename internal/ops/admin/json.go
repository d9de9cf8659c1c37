package admin

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf16"
)

// WriteJSON writes reply as one line. It escapes the same characters as a table, so a name cannot steer the terminal.
func WriteJSON(output io.Writer, reply any) error {
	text, err := json.Marshal(reply)
	if err != nil {
		return err
	}
	var escaped strings.Builder
	// Compact JSON has unprintable characters only within its strings.
	for _, character := range string(text) {
		if strconv.IsPrint(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	_, err = fmt.Fprintln(output, escaped.String())
	return err
}
