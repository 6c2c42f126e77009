package batch_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/sig"
)

// Keys that are no points, or are of small order, must stay so for whoever meets them second.
func TestVerifiersThatShareAndNameKeysGiveTheVerdictsOfSingleChecks(t *testing.T) {
	usual, _ := shape{keys: 200, bad: 0.002}.generate(1, 1500)
	good, bad := edgeCases(t)
	all := slices.Concat(usual, good, bad)
	holds := make([]bool, len(all))
	for i, s := range all {
		holds[i] = sig.Verify(s.key, s.digest, s.sig)
	}
	var group batch.Group
	var verifying sync.WaitGroup
	for seed := range uint64(4) {
		verifying.Go(func() {
			random, v := rand.New(rand.NewPCG(seed, 2)), group.New()
			for range 3 {
				// The names go by the order in which the keys first come, so the next span has others.
				v.ForgetNames()
				names := map[sig.PublicKey]uint32{}
				queue := func(picked []int) {
					for _, i := range picked {
						s := &all[i]
						if _, named := names[s.key]; !named {
							names[s.key] = uint32(len(names) + 1)
						}
						*v.NextNamed(names[s.key]*uint32(min(1, random.IntN(8))), &s.key, &s.sig) = s.digest
					}
				}
				span := [][]int{random.Perm(len(usual))[:600], random.Perm(len(all))[:60], random.Perm(len(usual))[:200]}
				found := make([][]int, len(span))
				for id, picked := range span {
					queue(picked)
					found[id] = v.Defer(id)
				}
				for _, id := range v.Settle() {
					queue(span[id])
					found[id] = v.Verify()
				}
				for id, picked := range span {
					for position, i := range picked {
						if slices.Contains(found[id], position) == holds[i] {
							t.Errorf("signature %d got the wrong verdict: it holds: %t", i, holds[i])
						}
					}
				}
			}
		})
	}
	verifying.Wait()
}

// A stale name would check a signature against the key that had it before, whose owner could then sign for the new one.
func TestANameThatWasForgottenDoesNotLetItsOldKeySign(t *testing.T) {
	f := forger{rand.NewChaCha8([32]byte{3})}
	identity := [32]byte{1}
	secret, thief := f.mixed(identity)
	_, victim := f.mixed(identity)
	v := batch.New()
	for _, key := range [][32]byte{thief, victim} {
		const count = 20
		v.ForgetNames()
		for range count {
			r, nonce := f.mixed(identity)
			s := f.sign(secret, key, r, nonce)
			*v.NextNamed(1, &s.key, &s.sig) = s.digest
		}
		if bad := len(v.Verify()); key == thief && bad > 0 || key == victim && bad < count {
			t.Errorf("%d of the thief's %d signatures in the name of %x are bad", bad, count, key)
		}
	}
}
