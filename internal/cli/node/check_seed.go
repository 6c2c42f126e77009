package node

import (
	"fmt"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// checkSeed refuses another registry's seed before it can replace a node's data.
func checkSeed(dir string, chain *trust.Chain) error {
	if dir != "" && archive.OfOtherRegistry(archive.ReadRecords(dir), chain) {
		return fmt.Errorf("the seed %s is of another registry than the trust file's: check --seed and --trust", dir)
	}
	return nil
}
