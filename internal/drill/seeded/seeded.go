// Package seeded derives what tests would draw at random from one seed. A test program prints its seed
// when it first uses it, and takes the one in CADASTRE_TEST_SEED if that is set.
//
// Only test programs have a seed. In any other, such as cadastre-drill, everything here is random.
// Clocks and the scheduler are not seeded, so the IDs of changes can still differ between two runs.
package seeded

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"sync"
	"testing"

	"meridian.example/cadastre/sig"
)

const variable = "CADASTRE_TEST_SEED"

// A source gives the same values for the same seed, in whatever order different labels are asked for.
type source struct {
	seed  string
	mu    sync.Mutex
	drawn map[string]int
}

func (s *source) next(label string) [32]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drawn[label]++
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %d", s.seed, label, s.drawn[label]))
}

var program = sync.OnceValue(func() *source {
	seed := rand.Text()
	if testing.Testing() {
		seed = cmp.Or(os.Getenv(variable), seed)
		fmt.Fprintf(os.Stderr, "to draw the same keys and hash seeds again, set %s=%s\n", variable, seed)
	}
	return &source{seed: seed, drawn: map[string]int{}}
})

// Bytes returns a new value each time. Tests that run side by side need different labels, such as their names.
func Bytes(label string) [32]byte { return program().next(label) }

// Key returns a new key each time. See [Bytes].
func Key(label string) *sig.PrivateKey { return sig.KeyFromSeed(Bytes(label)) }

// temporary matches the digits that make a temporary directory's name unique.
var temporary = regexp.MustCompile(`[0-9]{4,}`)

// KeyAt is Key for code that knows no test, but a path in a test's temporary directory, which is named after the test.
func KeyAt(path string) *sig.PrivateKey { return Key(temporary.ReplaceAllString(path, "")) }
