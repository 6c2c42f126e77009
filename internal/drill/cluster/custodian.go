package cluster

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/sig"
)

// bindCustodian finishes a founding that names a custodian, with the trustees' orders.
func (c *Cluster) bindCustodian(ctx context.Context) error {
	chain, err := c.Chain()
	if err != nil {
		return err
	}
	log, err := exporter.Open(ctx, chain, nil, progress.New(io.Discard))
	if err != nil {
		return err
	}
	_, view, err := log.Export(ctx, checkpoint.Number{})
	if err != nil {
		return err
	}
	orders, err := custody.Appoint(view.State, c.Unbound)
	if err != nil {
		return err
	}
	trustees, err := ReadKeys(c.Keys.Trustees[:trusteeQuorum]...)
	if err != nil {
		return err
	}
	registry, err := client.New(chain, client.Options{Dir: filepath.Join(c.Dir, "data", "founders"), Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer registry.Close()
	changes := custody.NewDrafter(view.State, view.Checkpoint.Size, time.Now()).Draft(orders...)
	if err := sig.UseEach(trustees, changes.Sign); err != nil {
		return err
	}
	for _, result := range registry.SubmitMany(ctx, changes) {
		if result.Err != nil {
			return fmt.Errorf("binding the custodian: %w", result.Err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Unbound = sig.PublicKey{}
	return c.save()
}
