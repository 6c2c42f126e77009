package sitting

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

// ComputedFile, in a trustee's directory, has an unsigned vouch for each base that the last sitting or check there computed.
// A sitting that was killed goes on from it, and it is what is carried to an offline key. It is never in a
// folder of bases, to which colleagues can add.
const ComputedFile = "unsigned-vouches"

// FolderIn returns the folder of bases in an audit's directory.
func FolderIn(dir string) basestore.Folder {
	return basestore.Folder(filepath.Join(dir, workdir.BasesDir))
}

// A desk is the audit.BaseTaker of a trustee's directory.
type desk struct {
	chain   *trust.Chain
	opening *trust.Record // of the epoch in which the vouches count
	path    string
	folder  basestore.Folder
	log     *progress.Log

	// held are the sizes whose pieces are kept.
	held     []uint64
	computed map[uint64]*trust.Vouch
	// unstored is set once a piece could not be stored. The vouch is good without it.
	unstored atomic.Bool
}

func openDesk(a *audit.Auditor, opening *trust.Record) (*desk, error) {
	d := &desk{chain: a.Chain, opening: opening, path: filepath.Join(a.Dir, ComputedFile), folder: FolderIn(a.Dir), log: a.Log, computed: map[uint64]*trust.Vouch{}}
	earlier, _ := durable.Load(d.path, trust.ParseVouches) // If it is damaged, the bases are computed again.
	if a.Bases == nil {
		earlier = nil // They may rest on a base, and this replay is to believe none.
	}
	for _, v := range earlier {
		// A digest with a flipped bit names no description, so it is never signed.
		if _, err := d.folder.Base(v.Base); err == nil && v.Digest() == d.chain.Vouch(opening, v.Base).Digest() {
			d.computed[v.Base.Size] = d.chain.Vouch(opening, v.Base)
		}
	}
	return d, d.folder.RemoveTemps()
}

// makeRoom notes the sizes whose pieces to keep, and deletes those of every other base.
func (d *desk) makeRoom(known []*trust.Vouch, held []uint64) {
	d.held = held
	var kept []*bases.Base
	ids := basekeep.Vouched(d.chain, known)
	for _, v := range d.computed {
		ids = append(ids, v.Base)
	}
	for _, id := range ids {
		if b, err := d.folder.Base(id); err == nil && slices.Contains(held, id.Size) {
			kept = append(kept, b)
		}
	}
	if err := d.folder.KeepOnlyPieces(kept); err != nil {
		d.log.Printf("WARNING: the pieces of older bases could not be deleted: %v", err)
	}
}

// isDone reports whether this machine has computed the base of a size, and has any pieces of it that it should.
func (d *desk) isDone(size uint64) bool {
	v := d.computed[size]
	if v == nil {
		return false
	}
	b, err := d.folder.Base(v.Base)
	return err == nil && (!slices.Contains(d.held, size) || len(d.folder.Lacks(b)) == 0)
}

// Keep implements audit.BaseTaker.
func (d *desk) Keep(size uint64) bases.Keep {
	if !slices.Contains(d.held, size) {
		return nil
	}
	return func(p bases.Piece, plain []byte) error {
		if d.folder.Has(p) {
			return nil
		}
		if err := d.folder.PutPiece(p, plain); err != nil && !d.unstored.Swap(true) {
			d.log.Printf("WARNING: this machine cannot keep a base's pieces, so it cannot send them to the mirrors: %v", err)
		}
		return nil
	}
}

// Made implements audit.BaseTaker.
func (d *desk) Made(b *bases.Base) error {
	d.computed[b.Tree.Size] = d.chain.Vouch(d.opening, b.ID())
	d.log.Printf("computed the base at entry %d: %.16s", b.Tree.Size, b.ID().Digest)
	if err := d.folder.PutBase(b); err != nil {
		return fmt.Errorf("storing the base at entry %d: %w", b.Tree.Size, err)
	}
	_, err := d.finish(slices.Sorted(maps.Keys(d.computed)))
	return err
}

// finish leaves in the file the vouches for some ascending sizes, as far as they were computed, and returns them.
func (d *desk) finish(sizes []uint64) (vouches []*trust.Vouch, _ error) {
	for _, size := range sizes {
		if v := d.computed[size]; v != nil {
			vouches = append(vouches, v)
		}
	}
	return vouches, durable.WriteFile(d.path, trust.MarshalVouches(vouches), 0o644)
}
