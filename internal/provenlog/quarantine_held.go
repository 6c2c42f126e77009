package provenlog

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Quarantine returns the proven verdicts of the latest recovery among records, or
// nil if there was none. adopted is as for CheckQuarantine, and log as
// in Earlier. A list that log.Scratch holds counts as a source's.
func (c *Copies) Quarantine(ctx context.Context, records []*trust.Record, adopted entry.Hash, log replay.Log) (*verdict.Store, error) {
	held := func(root entry.Hash, entries uint64) *verdict.Store {
		return c.heldQuarantine(ctx, root, entries, log.Scratch)
	}
	return Earlier{Records: records, Adopted: adopted, Held: held, Log: log}.Quarantine(ctx)
}

// HoldsQuarantine reports whether a source has the latest recovery's own verdicts.
func (c *Copies) HoldsQuarantine(ctx context.Context, records []*trust.Record, scratch string) bool {
	return c.HeldQuarantine(ctx, records, scratch) != nil
}

// HeldQuarantine returns those verdicts, or nil. It never works them out again.
func (c *Copies) HeldQuarantine(ctx context.Context, records []*trust.Record, scratch string) *verdict.Store {
	last := LastRecovery(records)
	if last < 0 {
		return nil
	}
	record := records[last]
	list := c.heldQuarantine(ctx, record.QuarantineRoot, record.Head.Size, scratch)
	if list == nil || list.Root() != record.QuarantineRoot {
		return nil
	}
	return list
}

func (c *Copies) heldQuarantine(ctx context.Context, root entry.Hash, entries uint64, scratch string) *verdict.Store {
	for _, cert := range c.Given.Certificates {
		if cert.Quarantine.Root() == root {
			return cert.Quarantine.Store()
		}
	}
	for _, path := range c.Given.Verdicts {
		if list, err := archive.LoadQuarantine(path, scratch, root); err == nil {
			return list
		}
	}
	for _, src := range c.Opened {
		list, err := src.AttachedQuarantine(root, scratch)
		if list != nil {
			return list
		}
		if err != nil {
			src.reads.note(request{what: "verdicts"}, false, err)
		}
	}
	// A directory whose log is ruined may still have the list.
	var locations []string
	for _, location := range c.Given.Locations {
		if !archive.IsURL(location) {
			locations = append(locations, location)
		}
	}
	if scratch != "" {
		locations = append(locations, scratch)
	}
	for _, src := range c.Opened {
		if src.Remote {
			locations = append(locations, src.Name())
		}
	}
	list, unread := archive.FindQuarantine(ctx, locations, root, entries, scratch)
	for _, src := range c.Opened {
		if err := unread[src.Name()]; err != nil {
			src.reads.note(request{what: "verdicts"}, false, err)
		}
	}
	return list
}
