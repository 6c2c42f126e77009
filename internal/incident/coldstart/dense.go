package coldstart

import (
	"context"
	"path/filepath"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/store/densewire"
	"meridian.example/cadastre/trust"
)

// preferDense has d try each piece of a base in its dense form first. It comes before the download, and leaves out the suspect mirrors.
func (d *download) preferDense(id trust.BaseID) {
	client := densewire.NewClient(filepath.Join(filepath.Dir(string(d.own)), densewire.Dir))
	for _, m := range d.mirrors {
		if m.faults == 0 {
			client.Add(m.remote.URL, m.remote.Client)
		}
	}
	d.dense, d.denseList = client, densewire.ListOfBase(id)
}

// fromDense returns nil if the piece must come as it is stored.
func (d *download) fromDense(ctx context.Context, rank uint64, p bases.Piece) []byte {
	if d.dense == nil {
		return nil
	}
	plain := d.dense.Piece(ctx, rank, d.denseList, p)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.began = d.began || plain != nil
	return plain
}
