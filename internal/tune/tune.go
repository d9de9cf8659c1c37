// Package tune overrides constants from the environment while they are being measured.
package tune

import (
	"os"
	"strconv"
	"time"
)

// F returns the environment variable T_name, or fallback.
func F(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return value
	}
	return fallback
}

// D is F in milliseconds.
func D(name string, fallback float64) time.Duration {
	return time.Duration(F(name, fallback) * float64(time.Millisecond))
}
