package scenario

import (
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
