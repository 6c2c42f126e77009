package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/web/bridge"
)

type UnsettledList struct {
	Drafts []Unsettled `json:"drafts"`
}

type Unsettled struct {
	Draft string `json:"draft"`
	Says  string `json:"says"`
}

// unsettled asks no replica, since it matters most when none answers.
func (d *Desk) unsettled(context.Context, bridge.Nothing) (UnsettledList, error) {
	changes, err := d.client.Pending().Changes()
	slices.SortFunc(changes, func(a, b *client.Change) int {
		return cmp.Or(cmp.Compare(a.Stamp.Seen, b.Stamp.Seen), cmp.Compare(a.Stamp.Seq, b.Stamp.Seq))
	})
	changes = slices.CompactFunc(changes, func(a, b *client.Change) bool { return a.ID() == b.ID() })
	list := UnsettledList{Drafts: []Unsettled{}}
	for len(changes) > 0 {
		n := lengthOfClaim(changes)
		kept := &draft{changes: slices.Clone(changes[:max(n, 1)]), isClaim: n > 0}
		list.Drafts = append(list.Drafts, Unsettled{d.putNoted(kept), headline.Of(changes[0].Op)})
		changes = changes[len(kept.changes):]
	}
	return list, err
}

// putNoted is put for a draft from the client's memory. The page lists those again and again, so each keeps its name.
func (d *Desk) putNoted(noted *draft) (name string) {
	noted.name = fmt.Sprintf("%s-%d", noted.changes[0].ID(), len(noted.changes))
	if d.held(noted.name) == nil {
		d.put(noted)
	}
	return noted.name
}

// lengthOfClaim returns how many of the first changes are one claim, or 0.
func lengthOfClaim(changes client.Bundle) int {
	n := 1 + slices.IndexFunc(changes, func(c *client.Change) bool { return c.Op.Code() == entry.CodeSetFields })
	if file, err := custody.NewFile(changes[:n]); err != nil || !file.IsClaim {
		return 0
	}
	return n
}

func (d *Desk) forget(_ context.Context, of *draft, _ DraftRequest) (bridge.Nothing, error) {
	changes := bare(of.changes)
	for _, change := range changes {
		change.InDoubt = false
	}
	return bridge.Nothing{}, d.settle(&draft{changes: changes, isClaim: of.isClaim}, changes, nil)
}
