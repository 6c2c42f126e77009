package upkeep

import (
	"context"
	"errors"
	"testing"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/direct/directtest"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
)

func TestUpkeepDoesNotMoveMirrorsToPlainHTTP(t *testing.T) {
	job := &Job{Chain: trusttest.Found(t, trusttest.Founding(5, 4, 3))}
	next := job.Chain.Current().Config.Clone()
	for i := range next.Mirrors.Members {
		next.Mirrors.Members[i].URL = "http://" + directtest.Host
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that nothing is dialled
	if _, _, err := job.rollCall(ctx, cosign.NewClient(nil), &next); !errors.Is(err, direct.ErrPlain) {
		t.Fatal(err)
	}
}
