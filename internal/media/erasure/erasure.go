// Package erasure is the arithmetic of a sliding-window linear code over GF(256), like RFC 8681, with the coefficients
// of a Cauchy matrix. Any n sums that cover n lost symbols restore them.
package erasure

import "slices"

const (
	// IDCount is the number of symbol IDs, which repeat.
	IDCount = 256
	// maxEquationCount bounds the memory and the work of a Solver.
	maxEquationCount = 32
)

// GetCoefficient returns an entry of a Cauchy matrix, each of whose square submatrices is invertible.
// row must differ from every id that it covers.
func GetCoefficient(row, id uint8) byte { return inverses[row^id] }

// Solver restores lost symbols by Gauss-Jordan elimination. The zero value is ready to use.
type Solver struct {
	// equations are in reduced row echelon form, and the oldest is first.
	equations []equation
}

type equation struct {
	// vector holds a coefficient for each ID, and then the sum of the symbols times their coefficients.
	vector []byte
	// pivot has coefficient 1 here, and 0 in every other equation.
	pivot  int
	expiry int64
}

// AddSum takes the sum, in row, of the symbols with the given ids. getSymbol returns nil for one that is missing.
// expiry is in the unit of ExpireEquations.
func (s *Solver) AddSum(row uint8, ids, sum []byte, getSymbol func(id uint8) []byte, expiry int64) {
	if !slices.ContainsFunc(ids, func(id byte) bool { return getSymbol(id) == nil }) {
		return
	}
	coefficients, sum := make([]byte, IDCount), slices.Clone(sum)
	for _, id := range ids {
		if symbol := getSymbol(id); symbol == nil {
			coefficients[id] = GetCoefficient(row, id)
		} else {
			sum = AddMultiple(sum, symbol, GetCoefficient(row, id))
		}
	}
	s.addEquation(slices.Concat(coefficients, sum), expiry)
}

// AddSymbol takes a symbol that has arrived, and does not retain it.
func (s *Solver) AddSymbol(id uint8, symbol []byte, expiry int64) {
	if slices.ContainsFunc(s.equations, func(e equation) bool { return e.vector[id] != 0 }) {
		vector := append(make([]byte, IDCount, IDCount+len(symbol)), symbol...)
		vector[id] = 1
		s.addEquation(vector, expiry)
	}
}

// ExpireEquations discards the equations whose expiry is at most now.
func (s *Solver) ExpireEquations(now int64) {
	s.equations = slices.DeleteFunc(s.equations, func(e equation) bool { return now >= e.expiry })
}

// ReleaseID discards the equations of a missing symbol whose ID is about to name another.
func (s *Solver) ReleaseID(id uint8) {
	s.equations = slices.DeleteFunc(s.equations, func(e equation) bool { return e.vector[id] != 0 })
}

func isNonzero(value byte) bool { return value != 0 }

func (s *Solver) addEquation(vector []byte, expiry int64) {
	for _, other := range s.equations {
		if factor := vector[other.pivot]; factor != 0 {
			vector = AddMultiple(vector, other.vector, factor)
		}
	}
	pivot := slices.IndexFunc(vector[:IDCount], isNonzero)
	if pivot < 0 {
		return
	}
	scaleVector(vector, inverses[vector[pivot]])
	for index := range s.equations {
		if other := &s.equations[index]; other.vector[pivot] != 0 {
			other.vector = AddMultiple(other.vector, vector, other.vector[pivot])
		}
	}
	if len(s.equations) == maxEquationCount {
		s.equations = slices.Delete(s.equations, 0, 1)
	}
	s.equations = append(s.equations, equation{vector, pivot, expiry})
}

// PollSymbol returns a symbol that is now determined, padded with zeros to the longest one in its sums.
func (s *Solver) PollSymbol() (id uint8, symbol []byte, isSolved bool) {
	index := slices.IndexFunc(s.equations, func(e equation) bool {
		return !slices.ContainsFunc(e.vector[e.pivot+1:IDCount], isNonzero)
	})
	if index < 0 {
		return 0, nil, false
	}
	solved := s.equations[index]
	s.equations = slices.Delete(s.equations, index, index+1)
	return uint8(solved.pivot), solved.vector[IDCount:], true
}
