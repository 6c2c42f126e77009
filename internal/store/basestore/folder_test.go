package basestore_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestADamagedPieceCountsAsLacking(t *testing.T) {
	folder := basestore.Folder(t.TempDir())
	b := basetest.Make(t, folder, 7, 0)
	if err := os.WriteFile(folder.PiecePath(b.Pieces[1].Hash), packing.Pack(nil, make([]byte, 100)), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Piece(b.Pieces[0]); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Packed(b.Pieces[1]); !errors.Is(err, basestore.ErrFalse) {
		t.Fatalf("the damaged piece gives %v", err)
	}
	if lacking := folder.Lacks(b); !slices.Equal(lacking, b.Pieces[1:2]) {
		t.Fatalf("it lacks %v", lacking)
	}
}

func TestTighterBytesAreKeptOnlyIfTheyCarryNothingElse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	plain := make([]byte, 300<<10) // which makes blocks of one repeated byte
	for len(plain) < 600<<10 {
		plain = fmt.Appendf(plain, "netname=NET-%d country=%d ", random.IntN(300), random.IntN(30))
	}
	p := bases.Piece{Length: len(plain), Hash: sha256.Sum256(plain)}
	quick, tight := packing.Pack(nil, plain), packing.PackTight(plain)
	skipped := []byte("\x50\x2a\x4d\x18\x05\x00\x00\x00hello") // a frame that decoders pass over
	if len(tight)+len(skipped) >= len(quick) {
		t.Fatalf("tightly it takes %d bytes, and quickly %d", len(tight), len(quick))
	}
	for i, c := range []struct{ sent, want []byte }{{tight, tight}, {slices.Concat(tight, skipped), quick}} {
		folder := basestore.Folder(t.TempDir())
		err := folder.PutPacked(p, c.sent)
		if stored, _ := os.ReadFile(folder.PiecePath(p.Hash)); err != nil || !bytes.Equal(stored, c.want) {
			t.Errorf("case %d: it stores %d bytes, and not %d: %v", i, len(stored), len(c.want), err)
		}
	}
}

func TestADescriptionMustHaveItsDigestAndItsSize(t *testing.T) {
	folder := basestore.Folder(t.TempDir())
	b, other := basetest.Make(t, folder, 7, 0), basetest.Make(t, folder, 8, 0)
	if _, err := basestore.Describe(b.ID(), other.Text()); !errors.Is(err, basestore.ErrFalse) {
		t.Errorf("another's text gives %v", err)
	}
	if _, err := folder.Base(trust.BaseID{Size: 8, Digest: b.ID().Digest}); !errors.Is(err, basestore.ErrFalse) {
		t.Errorf("a true digest with a false size gives %v", err)
	}
	if err := folder.KeepOnly([]*bases.Base{other}); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Base(b.ID()); !errors.Is(err, fs.ErrNotExist) || len(folder.Lacks(b)) != 3 || folder.Lacks(other) != nil {
		t.Errorf("after KeepOnly: %v, and it lacks %v and %v", err, folder.Lacks(b), folder.Lacks(other))
	}
}

func TestFoldersOfVouchesMergeByCopying(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(1, 1))
	mine, yours, id := t.TempDir(), t.TempDir(), trust.BaseID{Size: 7}
	err := errors.Join(
		basestore.Folder(mine).AddVouches(basetest.Vouch(chain, id, 0)),
		basestore.Folder(yours).AddVouches(basetest.Vouch(chain, id, 1, 2)),
		os.WriteFile(filepath.Join(yours, "vouches", ".DS_Store"), []byte("x"), 0o644),
		os.WriteFile(filepath.Join(yours, "vouches", "cut.vouch"), []byte("cadastre vouch v1\nepo"), 0o644),
		os.CopyFS(mine, os.DirFS(yours)))
	if err != nil {
		t.Fatal(err)
	}
	vouches, err := basestore.Folder(mine).Vouches()
	if good := chain.GoodVouches(vouches); len(good) != 1 || len(good[0].Signatures) != 3 {
		t.Errorf("the folder has %v", good)
	}
	if err == nil || !bytes.Contains([]byte(err.Error()), []byte("cut.vouch")) {
		t.Errorf("the damaged file is not named: %v", err)
	}
}

func FuzzUnpack(f *testing.F) {
	plain := bytes.Repeat([]byte("piece"), 100)
	p := bases.Piece{Kind: bases.State, Length: len(plain), Hash: sha256.Sum256(plain)}
	var unsized bytes.Buffer
	z, _ := zstd.NewWriter(&unsized)
	for range 16 {
		_, _ = z.Write(make([]byte, 1<<20))
	}
	_ = z.Close()
	good := packing.Pack(nil, plain)
	f.Add(good)
	f.Add(unsized.Bytes())
	f.Add(slices.Concat(good, unsized.Bytes()))
	f.Add(packing.Pack(nil, make([]byte, 16<<20)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if packing.IsOneFrame(packed) && packing.IsOneFrame(slices.Concat(packed, good)) {
			t.Fatal("two frames pass for one")
		}
		got, err := basestore.Unpack(p, packed)
		if err == nil && !bytes.Equal(got, plain) || err != nil && bytes.Equal(packed, good) {
			t.Fatalf("%d bytes, %v", len(got), err)
		}
	})
}
