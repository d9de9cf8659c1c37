package erasure

// fieldPolynomial defines GF(256): x^8 + x^4 + x^3 + x^2 + 1.
const fieldPolynomial = 0x11d

var products, inverses = buildTables()

func buildTables() (products *[256][256]byte, inverses *[256]byte) {
	products, inverses = new([256][256]byte), new([256]byte)
	for left := range products {
		for right := 1; right < len(products); right++ {
			doubled := int(products[left][right/2]) << 1
			product := byte(doubled ^ doubled>>8*fieldPolynomial ^ right&1*left)
			products[left][right] = product
			if product == 1 {
				inverses[left] = byte(right)
			}
		}
	}
	return products, inverses
}

// AddMultiple adds factor times source to target, which it extends with zeros to at least the length of source.
func AddMultiple(target, source []byte, factor byte) []byte {
	if missingCount := len(source) - len(target); missingCount > 0 {
		target = append(target, make([]byte, missingCount)...)
	}
	multiples := &products[factor]
	for index, value := range source {
		target[index] ^= multiples[value]
	}
	return target
}

func scaleVector(vector []byte, factor byte) {
	for index, value := range vector {
		vector[index] = products[factor][value]
	}
}
