package exporter

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// Only a replica of the newest epoch shows the last round. A mirror's checkpoint
// is a round old, and that of a node which an upkeep has dropped grows ever older.

const lastRoundTimeout = 30 * time.Second

// heardAReplica reports whether a replica of the newest epoch has shown a checkpoint of it.
func (l *Log) heardAReplica() bool {
	newest := l.ahead.Current()
	return slices.ContainsFunc(newest.Config.Replicas, func(url string) bool { return l.shown[url].Epoch == newest.Number })
}

// seekLastRound moves the head to the last checkpoint that the cosigners can put together.
// It returns one that the witnesses prove saved, which the head may still fall short of.
func (l *Log) seekLastRound(ctx context.Context) (saved checkpoint.Number) {
	client := cosign.NewClient(nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, lastRoundTimeout)
	defer cancel()
	patience := surveyTimeout
	if l.quorumReplied {
		patience = lastRoundTimeout
	}
	surveying, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	heard := gate.Survey{}
	found, noQuorum := client.Survey(surveying, l.ahead, heard)
	// An intruder may have shown a fenced epoch's witnesses rounds that were never saved.
	if size := cosigners.Saved(ctx, client, found.Chain, heard, l.head.Number.Size); size > 0 && found.Fence == nil {
		saved = checkpoint.Number{Epoch: found.Chain.Current().Number, Size: size}
	}
	if noQuorum != nil {
		return saved
	}
	if note := cosigners.LastRetained(ctx, client, l.ahead, l.head.Number.Size+1, checkpoint.MaxSize); note != nil {
		_ = l.consider(note, l.ahead.Records(0)) // it has been verified once
	}
	return saved
}
