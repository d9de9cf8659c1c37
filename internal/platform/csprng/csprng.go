// Package csprng creates the random generators that drivers inject into the sans-IO cores.
package csprng

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// New returns a cryptographically secure generator. It is not safe for concurrent use.
func New() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	return rand.New(rand.NewChaCha8(seed))
}
