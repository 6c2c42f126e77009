package archive

import (
	"fmt"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

// HolesOf returns every range that the chain's recoveries gave up.
func HolesOf(chain *trust.Chain) (merkle.Holes, error) {
	var all merkle.Holes
	for _, r := range chain.Records(0) {
		for _, lost := range r.Lost {
			hole, complete := merkle.SubtreeOf(lost.First, lost.End, lost.Hash)
			if !complete || !(merkle.Holes{hole}).Valid(logstore.MaxSize) {
				return nil, fmt.Errorf("epoch %d gives up entries [%d, %d), which are not one complete subtree", r.Epoch, lost.First, lost.End)
			}
			all = append(all, hole)
		}
	}
	return merkle.Outermost(all), nil // a later hole may swallow an earlier one
}
