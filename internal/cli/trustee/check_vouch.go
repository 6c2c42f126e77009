package trustee

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/trust"
)

// Writes are stopped until the record's epoch opens, and a script may wait for the check to exit before it
// passes the signature on. So a long upload waits for the opening, and only a person's check waits long.
const (
	shortUpload              = 6 // pieces
	scriptWaits, personWaits = 10 * time.Second, time.Hour
)

// vouchForHead vouches for the head of a record that the check r has found right, once any signature is
// written. newest is the chain before it was cut for the check. A failure costs only a later check's time.
func (f *checkFlags) vouchForHead(ctx context.Context, cmd *cobra.Command, newest *trust.Chain, r *audit.Result, record *trust.Record, dirIsKept bool) {
	a := &f.auditor
	if newest.Epoch(record.Epoch-1) == nil { // It learned of that epoch only with the record.
		newest = a.Chain
	}
	mirrors := publishing.Mirrors{Chain: newest, Skip: a.Sources.SkipMirrors, Unheard: r.Heard.Unheard(a.Chain.Current().Config.Mirrors)}
	if newest.Current().Number > record.Epoch || f.signing.key == "" && !dirIsKept || !f.hasBases(ctx, mirrors, record) {
		return
	}
	if err := f.signHead(ctx, mirrors, r, record); err != nil && ctx.Err() == nil {
		next := "A sitting in the new epoch makes up for it"
		if dirIsKept && !errors.Is(err, sitting.ErrLeftOut) {
			next = "Once the epoch is open, run " + publishCommand(cmd, a.Dir) + ", or sit"
		}
		a.Log.Printf("the check stands, but the base at its head is not published: %v. %s", err, next)
	}
}

// hasBases reports whether the trustees have taken up bases. The first vouched base makes the next record
// one of version 3, which earlier releases cannot read, so only sittings may bring that about.
func (f *checkFlags) hasBases(ctx context.Context, mirrors publishing.Mirrors, record *trust.Record) bool {
	a := &f.auditor
	if record.Version() >= 3 || a.Bases.KnowsAny() {
		return true
	}
	// A check from its own progress, or from entry 0, has not asked.
	ctx, cancel := context.WithTimeout(ctx, scriptWaits)
	defer cancel()
	vouches, _ := mirrors.Vouches(ctx) // Those that answered will do.
	return len(basekeep.Vouched(mirrors.Chain, vouches)) > 0
}

func (f *checkFlags) signHead(ctx context.Context, mirrors publishing.Mirrors, r *audit.Result, record *trust.Record) error {
	a := &f.auditor
	v, err := sitting.AtRecovery(ctx, a, r, record)
	if v == nil {
		return err
	}
	if f.signing.key == "" {
		a.Log.Printf("if your key signs this record offline, have it sign %s too, with `cadastre bases sign`", filepath.Join(a.Dir, sitting.ComputedFile))
		return nil
	}
	key, err := keyfile.Read(f.signing.key)
	if err != nil || signers.Trustees(&record.Config, key.Public()) == 0 { // A trustee who leaves office has no say in the new epoch.
		return err
	}
	a.Log.Printf("vouching for that base, so that later checks can start there")
	folder, mine := sitting.FolderIn(a.Dir), []*trust.Vouch{v}
	if err := signVouches(key, mine); err != nil {
		return err
	}
	if err := folder.AddVouches(v); err != nil {
		return err
	}
	if err := mirrors.Send(ctx, mine); err != nil {
		return err
	}
	needs, err := mirrors.Needs(ctx)
	if err != nil || !slices.Contains(needs.Wanted, v.Base) { // The colleague who completes the quorum sends the pieces.
		return err
	}
	b, err := folder.Base(v.Base)
	if err != nil {
		return err
	}
	if len(b.Pieces) > shortUpload {
		if err := f.awaitOpening(ctx, record); err != nil {
			return err
		}
	}
	needs.Wanted = []trust.BaseID{v.Base}
	_, _, err = mirrors.Meet(ctx, needs, a.Log, folder)
	return err
}

// awaitOpening returns nil once a mirror shows a checkpoint of the record's epoch. Its word decides only when an upload starts.
func (f *checkFlags) awaitOpening(ctx context.Context, record *trust.Record) error {
	a, patience := &f.auditor, personWaits
	if f.signing.yes {
		patience = scriptWaits
	}
	if f.isPosted {
		a.Log.Printf("leave this running: once epoch %d takes writes, it sends the mirrors the base's pieces", record.Epoch)
	} else {
		a.Log.Printf("send the record back now. Once epoch %d opens, this sends the mirrors the base's pieces", record.Epoch)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opened := make(chan struct{}, len(record.Config.Mirrors.Members))
	for _, mirror := range record.Config.Mirrors.Members {
		if moved, role := a.Chain.Current().CosignerByKey(mirror.Key); role == trust.Mirror {
			mirror = moved
		}
		go func() {
			for again := true; again; again = sleep.For(ctx, time.Second) {
				if note, err := a.Client.Newest(ctx, mirror); err == nil && note != nil && trust.NumberOf(note.Checkpoint).Epoch >= record.Epoch {
					opened <- struct{}{}
					return
				}
			}
		}()
	}
	select {
	case <-opened:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("epoch %d has not opened yet", record.Epoch)
	}
}
