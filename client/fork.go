package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/receipt"
)

// A ForkError means that two fully cosigned checkpoints are proven to be
// different histories. No replica can bring that about alone: more witnesses
// have lied than the registry tolerates.
type ForkError struct {
	Older, Newer checkpoint.Number
	// Evidence is the file that proves it, or else SaveErr says why there is none.
	Evidence string
	SaveErr  error
}

func (e *ForkError) Error() string {
	text := fmt.Sprintf("the registry has forked: checkpoints %s and %s are both fully cosigned, and are different histories", e.Older, e.Newer)
	if e.SaveErr != nil {
		return fmt.Sprintf("%s; the evidence could not be saved: %v", text, e.SaveErr)
	}
	return fmt.Sprintf("%s; send %s to the trustees, who can check it with `cadastre verify`", text, e.Evidence)
}

// Forks returns the files of evidence that clients with this memory have saved.
func (c *Client) Forks() (paths []string, _ error) {
	files, err := os.ReadDir(c.memory.dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), forkPrefix) {
			paths = append(paths, filepath.Join(c.memory.dir, file.Name()))
		}
	}
	return paths, err
}

const forkPrefix = "fork-"

// A prover is the node that showed a head. prefix returns the proven root of a tree's first entries.
type prover struct {
	url    string
	prefix func(size uint64, tree checkpoint.Tree) (*api.Consistency, error)
}

func proverAt(ctx context.Context, e *endpoint, shown checkpoint.Tree) prover {
	return prover{e.URL, func(size uint64, tree checkpoint.Tree) (*api.Consistency, error) {
		if tree == shown {
			return provePrefix(ctx, e.GetShownJSON, size, tree)
		}
		return provePrefix(ctx, e.GetJSON, size, tree)
	}}
}

// checkSameHistory checks that a, which may be nil, and b lie on one history. The one
// excuse is a recovery between them that gave entries up, and then kept is false.
func (k *headKeeper) checkSameHistory(from prover, a, b *Head) (kept bool, err error) {
	if a == nil {
		return true, nil
	}
	older, newer := a, b
	if newer.Number.Less(older.Number) {
		older, newer = b, a
	}
	var prefix *api.Consistency
	if older.Tree.Size < newer.Tree.Size {
		prefix, err = from.prefix(older.Tree.Size, newer.Tree)
	}
	switch {
	case older.Tree == newer.Tree, prefix != nil && prefix.Root == older.Tree.Root:
		return true, nil
	case newer.chain.GaveUpBetween(older.Number.Epoch, newer.Number.Epoch):
		if newer == a {
			return false, fmt.Errorf("%w: a recovery has left %s behind", ErrStale, b.Number)
		}
		return false, nil
	case err != nil:
		return false, fmt.Errorf("linking checkpoint %s to %s: %w", older.Number, newer.Number, err)
	}
	return false, k.saveFork(older, newer, &receipt.Fork{
		Replica: from.url, Records: newer.chain.Records(1), Older: older.Signed, Newer: newer.Signed, Prefix: (*receipt.Prefix)(prefix),
	})
}

// unproven returns why a proof from e failed at head. The replica may mean another
// checkpoint with the same number, which is worth far more as evidence than a bad proof.
func (k *headKeeper) unproven(ctx context.Context, e *endpoint, head *Head, failure error) error {
	if _, err := k.fetchHead(ctx, e, head.Number); fatal(err) {
		return err
	}
	return failure
}

// provePrefix returns the proven root of tree's first size entries.
func provePrefix(ctx context.Context, get func(context.Context, string, any) error, size uint64, tree checkpoint.Tree) (*api.Consistency, error) {
	var reply api.Consistency
	if err := get(ctx, fmt.Sprintf("%s?from=%d&to=%d", api.PathConsistency, size, tree.Size), &reply); err != nil {
		return nil, err
	}
	if err := tree.Extends(checkpoint.Tree{Size: size, Root: reply.Root}, reply.Proof); err != nil {
		return nil, err
	}
	return &reply, nil
}

func (k *headKeeper) saveFork(older, newer *Head, evidence *receipt.Fork) error {
	name := sha256.Sum256(append(older.Signed.Text(), newer.Signed.Text()...))
	fork := &ForkError{
		Older:    older.Number,
		Newer:    newer.Number,
		Evidence: filepath.Join(k.memory.dir, fmt.Sprintf("%s%x.json", forkPrefix, name[:8])),
	}
	fork.SaveErr = durable.Reporting.WriteFile(fork.Evidence, evidence.Marshal(), 0o644)
	return fork
}
