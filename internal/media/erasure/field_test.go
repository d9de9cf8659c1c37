package erasure

import "testing"

// multiplyByLongDivision reduces the carry-less product modulo fieldPolynomial.
func multiplyByLongDivision(left, right byte) byte {
	product := 0
	for bit := range 8 {
		product ^= int(right>>bit&1) * int(left) << bit
	}
	for bit := 14; bit >= 8; bit-- {
		product ^= (product >> bit & 1) * fieldPolynomial << (bit - 8)
	}
	return byte(product)
}

func TestEveryProductAndInverseMatchesPolynomialArithmetic(t *testing.T) {
	// The length is no multiple of the word size.
	source := make([]byte, 256+7)
	for index := range source {
		source[index] = byte(index)
	}
	for factor := range 256 {
		sum, scaled := AddMultiple([]byte{0x5a}, source, byte(factor)), append([]byte(nil), source...)
		sum[0] ^= 0x5a
		scaleVector(scaled, byte(factor))
		for index, value := range source {
			if expected := multiplyByLongDivision(value, byte(factor)); sum[index] != expected || scaled[index] != expected {
				t.Fatalf("%d times %d: AddMultiple gives %d and scaleVector %d, expected %d", value, factor, sum[index], scaled[index], expected)
			}
		}
		if actual := multiplyByLongDivision(byte(factor), inverses[factor]); factor > 0 && actual != 1 {
			t.Errorf("%d times its inverse is %d, expected 1", factor, actual)
		}
	}
}
