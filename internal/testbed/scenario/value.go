package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// MaxDuration bounds every duration of a scenario.
const MaxDuration = 24 * time.Hour

const maxRate = 1000_000 * bwe.Mbps

// value is a YAML node with its key path. Its readers record the first error in
// *firstError and then return a zero value, so that callers need not check each one.
type value struct {
	node       *yaml.Node
	path       string
	firstError *error
}

func (v value) fail(format string, arguments ...any) {
	if *v.firstError == nil {
		*v.firstError = fmt.Errorf("line %d: %s: %w", v.node.Line, strings.TrimPrefix(v.path, "."), fmt.Errorf(format, arguments...))
	}
}

func (v value) newChild(node *yaml.Node, pathSuffix string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node, v.path + pathSuffix, v.firstError}
}

type mapEntry struct{ key, value value }

// listEntries returns a mapping's entries in file order, with merge keys ("<<") expanded.
func (v value) listEntries() []mapEntry { return v.listMergedEntries(map[*yaml.Node]bool{}) }

func (v value) listMergedEntries(visited map[*yaml.Node]bool) []mapEntry {
	if v.node.Tag == "!!null" || visited[v.node] {
		return nil
	}
	visited[v.node] = true
	if v.node.Kind != yaml.MappingNode {
		v.fail("expected a mapping of keys to values")
		return nil
	}
	var entries, merged []mapEntry
	seen := map[string]bool{}
	isNew := func(key value) bool {
		name := strings.ToLower(key.node.Value)
		wasSeen := seen[name]
		seen[name] = true
		return !wasSeen
	}
	for pair := range slices.Chunk(v.node.Content, 2) {
		if pair[0].Tag == "!!merge" {
			sources := []value{v.newChild(pair[1], "")}
			if sources[0].node.Kind == yaml.SequenceNode {
				sources = sources[0].listItems()
			}
			for _, source := range sources {
				merged = append(merged, source.listMergedEntries(visited)...)
			}
			continue
		}
		entry := mapEntry{v.newChild(pair[0], "."+pair[0].Value), v.newChild(pair[1], "."+pair[0].Value)}
		if !isNew(entry.key) {
			entry.key.fail("duplicate key %q", pair[0].Value)
		}
		entries = append(entries, entry)
	}
	return append(entries, slices.DeleteFunc(merged, func(entry mapEntry) bool { return !isNew(entry.key) })...)
}

// fields maps each key of a mapping to its reader.
type fields map[string]func(value)

// readFields calls the reader of each key and returns the values by key.
func (v value) readFields(readers fields, requiredKeys ...string) map[string]value {
	present := map[string]value{}
	for _, entry := range v.listEntries() {
		name := strings.ToLower(entry.key.node.Value)
		read, isKnown := readers[name]
		if !isKnown {
			entry.key.fail("unknown key %q; expected one of %s", entry.key.node.Value, strings.Join(slices.Sorted(maps.Keys(readers)), ", "))
			continue
		}
		present[name] = entry.value
		read(entry.value)
	}
	for _, name := range requiredKeys {
		if _, isPresent := present[name]; !isPresent {
			v.newChild(v.node, "."+name).fail("required key is missing")
		}
	}
	return present
}

// assign returns a field reader that stores the result of read in target.
func assign[T any](target *T, read func(value) T) func(value) {
	return func(v value) { *target = read(v) }
}

func (v value) listItems() []value {
	if v.node.Kind != yaml.SequenceNode {
		if v.node.Tag != "!!null" {
			v.fail("expected a list")
		}
		return nil
	}
	items := make([]value, len(v.node.Content))
	for index, node := range v.node.Content {
		items[index] = v.newChild(node, fmt.Sprintf("[%d]", index))
	}
	return items
}

// readPair returns the items of a two-element list, whose syntax is form.
func (v value) readPair(form string) (first, second value) {
	if v.node.Kind != yaml.SequenceNode || len(v.node.Content) != 2 {
		v.fail("expected %s", form)
		return v, v
	}
	items := v.listItems()
	return items[0], items[1]
}

func readText(v value) string {
	if v.node.Kind != yaml.ScalarNode || v.node.Tag == "!!null" || v.node.Value == "" {
		v.fail("expected a single value")
	}
	return v.node.Value
}

// readToken returns a scalar in lower case and without spaces.
func readToken(v value) string {
	return strings.ToLower(strings.Join(strings.Fields(readText(v)), ""))
}

func readBool(v value) bool {
	var result bool
	if readText(v); v.node.Decode(&result) != nil {
		v.fail("expected true or false, got %q", v.node.Value)
	}
	return result
}

func readSeed(v value) uint64 {
	seed, err := strconv.ParseUint(readToken(v), 10, 64)
	if err != nil {
		v.fail("expected a non-negative integer, got %q", v.node.Value)
	}
	return seed
}

func newIntegerReader(low, high int) func(value) int {
	return func(v value) int {
		number, err := strconv.Atoi(readToken(v))
		if err != nil || number < low || number > high {
			v.fail("expected an integer from %d to %d, got %q", low, high, v.node.Value)
			return low
		}
		return number
	}
}

// parseNumber parses a finite number in [low, high].
func parseNumber(text string, low, high float64) (number float64, isValid bool) {
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil && number >= low && number <= high
}

func newNumberReader(low, high float64) func(value) float64 {
	return func(v value) float64 {
		number, isValid := parseNumber(readToken(v), low, high)
		if !isValid {
			v.fail("expected a number from %g to %g, got %q", low, high, v.node.Value)
			return low
		}
		return number
	}
}

func newDurationReader(low time.Duration) func(value) time.Duration {
	return func(v value) time.Duration {
		duration, err := time.ParseDuration(readToken(v))
		if err != nil || duration < low || duration > MaxDuration {
			v.fail("expected a duration with a unit, such as 250ms or 2s, from %s to %s, got %q", low, MaxDuration, v.node.Value)
			return low
		}
		return duration
	}
}

func readDuration(v value) time.Duration { return newDurationReader(0)(v) }

// readShare reads a percentage as a fraction. A bare number other than 0 is ambiguous.
func readShare(v value) float64 {
	text, hasUnit := strings.CutSuffix(readToken(v), "%")
	percent, isValid := parseNumber(text, 0, 100)
	if !isValid || !hasUnit && percent != 0 {
		v.fail("expected a share from 0%% to 100%%, with the percent sign, got %q", v.node.Value)
		return 0
	}
	return percent / 100
}

func readRate(v value) bwe.Bitrate {
	text := readToken(v)
	digits := strings.TrimRight(text, "kmgbps")
	unit, hasUnit := map[string]float64{"bps": 1, "kbps": 1e3, "mbps": 1e6, "gbps": 1e9}[text[len(digits):]]
	number, isValid := parseNumber(digits, 0, float64(maxRate)/max(unit, 1))
	if !isValid || !hasUnit && number != 0 || strings.Contains(v.node.Value, "Bps") {
		v.fail("expected a rate in bits per second, such as 300kbps or 5Mbps, up to 1000Gbps, got %q", v.node.Value)
		return 0
	}
	return bwe.Bitrate(math.Round(number * unit))
}

func newEnumReader[T ~string](choices ...T) func(value) T {
	return func(v value) T {
		choice := T(readToken(v))
		if !slices.Contains(choices, choice) {
			v.fail("expected one of %v, got %q", choices, v.node.Value)
		}
		return choice
	}
}

// newRangeReader extends read to "[low, high]".
func newRangeReader[T ~int64 | ~float64](read func(value) T) func(value) Range[T] {
	return func(v value) Range[T] {
		low, high := v, v
		if v.node.Kind == yaml.SequenceNode {
			low, high = v.readPair("one value or [low, high]")
		}
		result := Range[T]{read(low), read(high)}
		if result.Low > result.High {
			v.fail("low bound %s exceeds high bound %s", low.node.Value, high.node.Value)
		}
		return result
	}
}

// readWeighted reads "{key: weight, ...}" or a single key.
func readWeighted[T any](v value, readKey func(value) T) []Weighted[T] {
	if v.node.Kind == yaml.ScalarNode {
		return []Weighted[T]{{readKey(v), 1}}
	}
	var choices []Weighted[T]
	for _, entry := range v.listEntries() {
		if choice := (Weighted[T]{readKey(entry.key), newNumberReader(0, 1e9)(entry.value)}); choice.Weight > 0 {
			choices = append(choices, choice)
		}
	}
	if len(choices) == 0 {
		v.fail("expected at least one positive weight")
	}
	return choices
}
