package rulings

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestWithdrawingABundleWarnsOfAnOrderAnywhereInIt(t *testing.T) {
	s, dir := newInquest(t), t.TempDir()
	plain, order := filepath.Join(dir, "plain"), filepath.Join(dir, "order")
	s.must("transfer", "100.64.1.0/24", "--to", "BUYER", "--trust", s.Trust, "--out", plain)
	s.must("transfer", "100.64.2.0/24", "--to", "BUYER", "--trust", s.Trust, "--out", order,
		"--key", s.Keys.Trustees[0], "--key", s.Keys.Trustees[1], "--key", s.Keys.Trustees[2])
	for _, files := range [][2]string{{order, plain}, {plain, order}} {
		bundle := files[0] + ".bundle"
		s.must("change", "bundle", files[0], files[1], "--out", bundle)
		if out := s.must("change", "withdraw", bundle, "--holder", "SELLER", "--trust", s.Trust, "--out", bundle+".withdrawal"); !strings.Contains(out, "is an order") {
			t.Errorf("no warning for %v:\n%s", files, out)
		}
	}
}
