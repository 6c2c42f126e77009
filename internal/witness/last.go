package witness

import (
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/durable"
)

// MirrorStoreDir is where a mirror's directory has its Store.
const MirrorStoreDir = "cosigner"

// LastOnDisk returns the last checkpoint in a Store's directory, and its epoch, which is 0 if it can read none.
// It neither writes nor locks, so the directory may be a suspect's.
func LastOnDisk(dir string) (epoch uint64, tree checkpoint.Tree) {
	r := ring{tier: tiers[0]}
	file, _, err := durable.OpenRegular(filepath.Join(dir, r.name))
	if err != nil {
		return 0, tree
	}
	defer file.Close()
	r.file = file
	for slot := range r.slots {
		if p, ok := r.read(slot); ok && r.last.number().Less(p.number()) {
			r.last = p
		}
	}
	return r.last.epoch, r.last.tree
}
