package audit_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

func TestAnInterruptedReadFindsNoFaultWithARuling(t *testing.T) {
	dir := history.Dir(t.TempDir())
	planted, err := history.Generate(t.Context(), dir, history.Options{Changes: history.MinChanges, Attack: "stolen-keys"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := os.ReadFile(dir.Trust())
	chain, err := trust.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	sources := provenlog.Sources{Locations: []string{dir.Copy("mirror0")}}
	tree := sources.Open(ctx, chain).Pool.Prove(planted.Head.Size, planted.Head.Root, stitch.Exhaustive)
	interrupt()
	draft := ruling.Draft{Void: []ruling.DraftVoid{{Index: new(planted.Head.Size - 2)}}}
	if _, _, err := draft.Resolve(ctx, snapshots.New(snapshots.Options{Chain: chain}), tree); !errors.Is(err, context.Canceled) {
		t.Errorf("want the interruption, got: %v", err)
	}
}
