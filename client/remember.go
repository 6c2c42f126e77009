package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/headfile"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
)

// A LogCopy is a node's copy of the log. Nothing that it gives is believed.
type LogCopy interface {
	trust.Hashes
	URL() string
	Entry(index uint64) ([]byte, error)
}

// ErrBadCopy means that a LogCopy withheld or falsified something, so that another may do better.
var ErrBadCopy = errors.New("that copy of the log does not prove the checkpoint")

// Remember takes in a checkpoint that the caller has read elsewhere, as a watch does from the mirrors.
// No client with the same memory then accepts an older one, even if the disk is full or another process has the memory's lock:
// only the checkpoint's number is then kept, and the error says so. chain must reach the checkpoint's epoch.
func (c *Client) Remember(ctx context.Context, chain *trust.Chain, signed *checkpoint.Signed, log LogCopy) error {
	hasSeen := func() bool {
		newest := c.Head()
		return newest != nil && !newest.Number.Less(trust.NumberOf(signed.Checkpoint))
	}
	if err := c.heads.catchUpWithMemory(); err != nil || hasSeen() {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.heads.memory.cancelIfBlocked(ctx, cancel)
	err := c.heads.remember(ctx, chain, signed, log)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if !fatal(err) && hasSeen() { // another call has gone further meanwhile, perhaps beyond this copy's end
		return nil
	}
	return err
}

// lockPatience is how long Remember waits for another process, which may be stopped, to release the memory.
const lockPatience = 2 * time.Second

// cancelIfBlocked stands in for a deadline, with which a slow copy of the log could keep a checkpoint out of the memory.
func (m *memory) cancelIfBlocked(ctx context.Context, cancel context.CancelCauseFunc) {
	for sleep.For(ctx, lockPatience) {
		if err := m.Blocked(); err != nil {
			cancel(err)
		}
	}
}

func (k *headKeeper) remember(ctx context.Context, shown *trust.Chain, signed *checkpoint.Signed, log LogCopy) (err error) {
	known := k.chain()
	chain, verified, err := k.follow(known, signed, shown.Records(known.Current().Number))
	if err != nil {
		return err
	}
	defer func() {
		cannotSave := errors.As(err, new(headfile.Error)) || errors.Is(err, context.Canceled) && k.memory.Blocked() != nil
		if cannotSave && k.memory.MarkSeen(verified.Number) == nil {
			if errors.Is(err, context.Canceled) {
				err = context.Cause(ctx)
			}
			err = errors.Join(fmt.Errorf("only its number was kept, which programs up to 0.18.0 ignore: %w", err), k.catchUpWithMemory())
		}
	}()
	wire, err := headIn(log, signed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadCopy, err)
	}
	h, err := newFloor(chain, verified, wire)
	if err != nil {
		return err
	}
	return k.accept(ctx, prover{log.URL(), func(size uint64, tree checkpoint.Tree) (*api.Consistency, error) {
		prefix, err := prefixIn(log, size, tree)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadCopy, err)
		}
		return &prefix, nil
	}}, h)
}

// headIn proves a checkpoint's last entry, which under an intruder need not be a seal.
func headIn(log LogCopy, signed *checkpoint.Signed) (wire api.Head, err error) {
	last := signed.Size - 1
	if wire.Seal, err = log.Entry(last); err != nil {
		return wire, err
	}
	if wire.SealProof, err = merkle.ProveInclusion(log, last, signed.Size); err != nil {
		return wire, err
	}
	wire.Checkpoint = signed
	return wire, signed.Includes(last, wire.Seal, wire.SealProof)
}

func prefixIn(log LogCopy, size uint64, tree checkpoint.Tree) (prefix api.Consistency, err error) {
	if prefix.Root, err = merkle.Root(log, size); err != nil {
		return prefix, err
	}
	if prefix.Proof, err = merkle.ProveConsistency(log, size, tree.Size); err != nil {
		return prefix, err
	}
	return prefix, tree.Extends(checkpoint.Tree{Size: size, Root: prefix.Root}, prefix.Proof)
}
