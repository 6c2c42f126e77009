package settle

import (
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestLandmarksAreAllThatTheWitnessesRetainAndNotOnePage(t *testing.T) {
	const chunks = 2*cosign.MaxRetained + 9
	const size = chunks*segment.ChunkSize + 100
	truth := incidenttest.NewSketch(size, size, segment.ChunkSize)
	landmarks := landmarks(t.Context(), incidenttest.SlowWitnesses(t, truth, 0).Dating(t, nil))
	for i, l := range landmarks {
		if root, _ := merkle.Root(truth, l.Size); l.Size != uint64(i+1)*segment.ChunkSize || l.Root != root {
			t.Fatalf("landmark %d is %v", i, l)
		}
	}
	if len(landmarks) != chunks {
		t.Errorf("%d landmarks, want %d", len(landmarks), chunks)
	}
}
