package entry

import (
	"bytes"
	"testing"
)

func TestNoByteHidesFromTheWordwiseCheckOfText(t *testing.T) {
	for _, filler := range []string{" ", "~", "é"} {
		for length := 1; length <= 25; length++ {
			for at := 0; at < length*len(filler); at++ {
				value := bytes.Repeat([]byte(filler), length)
				for c := range 256 {
					if value[at] = byte(c); IsText(value) != validBytes(value) {
						t.Fatalf("%q is judged wrongly", value)
					}
				}
			}
		}
	}
}
