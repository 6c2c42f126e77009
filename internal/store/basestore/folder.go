// Package basestore holds vouches, and the descriptions and pieces of bases: in a Folder, or
// at a mirror (remote.go). Neither is believed. A description or piece is checked against its
// hash whenever it is read, and the caller has package trust count the vouches.
// docs/spec/bases.md describes the files and the calls.
package basestore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/trust"
)

const (
	vouchesDir      = "vouches"
	descriptionsDir = "descriptions"
	piecesDir       = "pieces"
	vouchSuffix     = ".vouch"
)

// Limits on what is read from a file or a reply.
const (
	// MaxVouchBytes holds some 40,000 signatures.
	MaxVouchBytes = 8 << 20
	// MaxSentVouchBytes limits one call that sends vouches to a mirror.
	MaxSentVouchBytes = 256 << 10
	// MaxPacked allows for a piece that compression makes longer.
	MaxPacked = bases.MaxPieceBytes + 4<<10
)

// ErrFalse is the error for bytes that are not the description or piece that was asked for.
var ErrFalse = errors.New("it does not match its hash")

// A Folder is the path of a folder of bases, which need not exist. Each file is named by its
// content and appears whole, so two folders are merged by copying one over the other.
type Folder string

func (f Folder) path(dir, name string) string { return filepath.Join(string(f), dir, name) }

// write reports a failed flush, and does not end the process: all that a folder has can be made again.
func (f Folder) write(dir, name string, data []byte) error {
	if err := durable.Reporting.MkdirAll(f.path(dir, ""), 0o755); err != nil {
		return err
	}
	return durable.Reporting.WriteFile(f.path(dir, name), data, 0o644)
}

func (f Folder) names(dir string) (names []string, _ error) {
	files, err := os.ReadDir(f.path(dir, ""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		// A dot begins a file that is being written, or one that a desktop has left.
		if !strings.HasPrefix(file.Name(), ".") {
			names = append(names, file.Name())
		}
	}
	return names, err
}

func (f Folder) removeAllBut(dir string, kept map[string]bool) error {
	names, err := f.names(dir)
	for _, name := range names {
		if !kept[name] {
			err = errors.Join(err, os.Remove(f.path(dir, name)))
		}
	}
	return err
}

// RemoveTemps deletes what a crash left half written. Only the folder's one writer may call it, before it writes.
func (f Folder) RemoveTemps() (err error) {
	for _, dir := range []string{vouchesDir, descriptionsDir, piecesDir} {
		if failed := durable.RemoveTemps(f.path(dir, "")); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// Apart returns one vouch for each signature on these.
func Apart(vouches []*trust.Vouch) (apart []*trust.Vouch) {
	for _, v := range vouches {
		for _, signature := range v.Signatures {
			one := *v
			one.Signatures = trust.Approvals{signature}
			apart = append(apart, &one)
		}
	}
	return apart
}

func vouchName(v *trust.Vouch) string {
	sum := sha256.Sum256(v.Marshal())
	return fmt.Sprintf("%d-%d-%x%s", v.Epoch, v.Base.Size, sum[:16], vouchSuffix)
}

// Vouches returns the folder's vouches, unverified. With an error, it still returns those of every other file.
func (f Folder) Vouches() (vouches []*trust.Vouch, _ error) {
	names, unread := f.names(vouchesDir)
	for _, name := range names {
		if !strings.HasSuffix(name, vouchSuffix) {
			continue
		}
		file, err := bounded.ReadFile(f.path(vouchesDir, name), MaxVouchBytes)
		var some []*trust.Vouch
		if err == nil {
			some, err = trust.ParseVouches(file)
		}
		if err != nil {
			unread = errors.Join(unread, fmt.Errorf("%s: %w", f.path(vouchesDir, name), err))
		}
		vouches = append(vouches, some...)
	}
	return vouches, unread
}

// AddVouches stores each signature in a file of its own, unless that file is there and whole.
func (f Folder) AddVouches(vouches ...*trust.Vouch) error {
	for _, v := range Apart(vouches) {
		name, file := vouchName(v), v.Marshal()
		if held, err := bounded.ReadFile(f.path(vouchesDir, name), len(file)); err == nil && string(held) == string(file) {
			continue
		}
		if err := f.write(vouchesDir, name, file); err != nil {
			return err
		}
	}
	return nil
}

// KeepOnlyVouches deletes every signature but those on these vouches.
func (f Folder) KeepOnlyVouches(vouches []*trust.Vouch) error {
	kept := map[string]bool{}
	for _, v := range Apart(vouches) {
		kept[vouchName(v)] = true
	}
	return f.removeAllBut(vouchesDir, kept)
}

// Describe parses a description, if it is that of the base id.
func Describe(id trust.BaseID, text []byte) (*bases.Base, error) {
	if sha256.Sum256(text) != id.Digest {
		return nil, fmt.Errorf("the description of the base at %d: %w", id.Size, ErrFalse)
	}
	b, err := bases.Parse(text)
	if err == nil && b.ID() != id {
		return nil, fmt.Errorf("the description of the base at %d is of one at %d: %w", id.Size, b.ID().Size, ErrFalse)
	}
	return b, err
}

// Base returns a description. The error is fs.ErrNotExist if the folder has none.
func (f Folder) Base(id trust.BaseID) (*bases.Base, error) {
	text, err := bounded.ReadFile(f.path(descriptionsDir, id.Digest.String()), bases.MaxTextBytes)
	if err != nil {
		return nil, err
	}
	return Describe(id, text)
}

// PutBase stores a description.
func (f Folder) PutBase(b *bases.Base) error {
	return f.write(descriptionsDir, b.ID().Digest.String(), b.Text())
}

// Unpack returns a piece's plain bytes, if packed has them. It takes no more memory than the piece is long.
func Unpack(p bases.Piece, packed []byte) ([]byte, error) {
	plain, err := packing.Unpack(nil, packed, p.Length)
	if err != nil || p.Check(plain) != nil {
		return nil, fmt.Errorf("the piece %s: %w", p.Hash, ErrFalse)
	}
	return plain, nil
}

// PiecePath returns the file that has a piece, compressed.
func (f Folder) PiecePath(hash trust.Hash) string { return f.path(piecesDir, hash.String()) }

// Piece returns a piece's plain bytes. The error is fs.ErrNotExist if the folder
// lacks it. A damaged file gives ErrFalse, and is deleted so that it counts as lacking.
func (f Folder) Piece(p bases.Piece) ([]byte, error) {
	path := f.PiecePath(p.Hash)
	file, _, err := durable.OpenRegular(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := readAtMost(file, MaxPacked)
	if err != nil {
		return nil, err
	}
	plain, err := Unpack(p, packed)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", f, err), os.Remove(path))
	}
	return plain, nil
}

// Packed is Piece, compressed for a slow link.
func (f Folder) Packed(p bases.Piece) ([]byte, error) {
	plain, err := f.Piece(p)
	if err != nil {
		return nil, err
	}
	return packing.PackTight(plain), nil
}

// PutPiece stores a piece's plain bytes, which the caller has made or checked.
func (f Folder) PutPiece(p bases.Piece, plain []byte) error {
	return f.write(piecesDir, p.Hash.String(), packing.Pack(nil, plain))
}

// PutPacked checks and stores a piece that another has compressed. It keeps those
// bytes only if they are fewer than its own, and carry nothing but the piece.
func (f Folder) PutPacked(p bases.Piece, packed []byte) error {
	plain, err := Unpack(p, packed)
	if err != nil {
		return err
	}
	if own := packing.Pack(nil, plain); len(own) <= len(packed) || !packing.IsOneFrame(packed) {
		packed = own
	}
	return f.write(piecesDir, p.Hash.String(), packed)
}

// Has reports whether the folder has a file for a piece. It does not read it.
func (f Folder) Has(p bases.Piece) bool {
	_, err := os.Stat(f.PiecePath(p.Hash))
	return err == nil
}

// Lacks returns the pieces of a base that the folder has no file for.
func (f Folder) Lacks(b *bases.Base) (lacking []bases.Piece) {
	for _, p := range b.Pieces {
		if !f.Has(p) {
			lacking = append(lacking, p)
		}
	}
	return lacking
}

// KeepOnly deletes the description and pieces of every other base.
func (f Folder) KeepOnly(kept []*bases.Base) error {
	names := map[string]bool{}
	for _, b := range kept {
		names[b.ID().Digest.String()] = true
	}
	return errors.Join(f.removeAllBut(descriptionsDir, names), f.KeepOnlyPieces(kept))
}

// KeepOnlyPieces is KeepOnly, but leaves the descriptions, which are small.
func (f Folder) KeepOnlyPieces(kept []*bases.Base) error {
	names := map[string]bool{}
	for _, b := range kept {
		for _, p := range b.Pieces {
			names[p.Hash.String()] = true
		}
	}
	return f.removeAllBut(piecesDir, names)
}
