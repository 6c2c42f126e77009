package node

import (
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnotherRegistrysSeedIsRefusedBeforeItIsUsed(t *testing.T) {
	ours, theirs := trusttest.Found(t, trusttest.Founding(4, 3, 1)), trusttest.Found(t, trusttest.Founding(5, 3, 1))
	seed := t.TempDir()
	if err := archive.Create(seed); err != nil {
		t.Fatal(err)
	}
	if err := archive.PutRecord(seed, 1, ours.Current().Record.Marshal()); err != nil {
		t.Fatal(err)
	}
	if same, other := checkSeed(seed, ours), checkSeed(seed, theirs); same != nil || other == nil {
		t.Errorf("its own trust file gives %v, and another's %v", same, other)
	}
}
