package feed

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

// giving is a replica that answers each request with all of a short log but its first entry.
type giving [][]byte

func (log giving) RoundTrip(*http.Request) (*http.Response, error) {
	var leaves []merkle.Hash
	var reply []byte
	for _, logged := range log {
		leaves = append(leaves, merkle.Leaf(logged))
	}
	for i, size := uint64(1), uint64(len(log)); i < size; i++ {
		part := excerpt.Part{Span: excerpt.Span{First: i, End: i + 1}, Entries: []excerpt.Entry{{Index: i, Bytes: log[i]}}}
		var err error
		if reply, err = part.Append(reply, merkle.NewPyramid(0, 0, leaves, nil), size); err != nil {
			return nil, err
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, nil
}

func extractorAt(t *testing.T, replica string, transport http.RoundTripper, tree checkpoint.Tree, trouble func(error)) *extractor {
	f := &Feed{config: Config{Trouble: trouble}, heads: newHeads(), renewed: time.Now(), complained: time.Now()}
	f.reader = reader{chain: trusttest.Found(t, trusttest.Founding(5, 4, 3)), http: &http.Client{Transport: transport}}
	return f.newExtractor(&base{Base: &bases.Base{Tree: tree}}, checkpoint.Number{}, t.TempDir(), []source{{url: replica}})
}

func TestAnEntryThatComesInTwoRequestsCountsOnce(t *testing.T) {
	testenv.Slow(t)
	var manifest entry.Manifest
	for i := range 2 * excerpt.MaxWants {
		logtest.Must(t, manifest.Add(entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(fmt.Sprint(i))}))
	}
	_, chunks := manifest.Finish()
	log := append(giving{entry.Seal(entry.Hash{})}, chunks...)
	// Each holder is in one entry. If the trustees count two, the replica has left one out.
	for counted, isComplete := range map[uint64]bool{1: true, 2: false} {
		x := extractorAt(t, "http://giving", log, checkpoint.Tree{Size: uint64(len(log)), Root: logtest.Root(log)}, nil)
		for _, chunk := range chunks {
			for _, holder := range bases.Names(chunk, rules.Version) {
				x.named[holder] = &naming{counted: counted}
			}
		}
		if err := x.takeNamed(t.Context()); (err == nil) != isComplete {
			t.Errorf("with a count of %d: %v", counted, err)
		}
	}
}

func TestAWatchThatReplicasKeepWaitingForItsPastSaysSo(t *testing.T) {
	for _, replica := range []string{"busy", "dragging", "filling"} {
		synctest.Test(t, func(t *testing.T) {
			last := time.Now()
			heard := func() {
				if time.Since(last) > 3*QuietAfter {
					t.Errorf("beside a replica that is %s, it said nothing for %s", replica, time.Since(last))
				}
				last = time.Now()
			}
			x := extractorAt(t, "http://"+replica, stalling{}, checkpoint.Tree{Size: 1 << 26}, func(err error) {
				if heard(); !errors.Is(err, ErrBehind) {
					t.Errorf("it warns: %v", err)
				}
			})
			x.named[entry.HolderID{1}] = &naming{counted: 1}
			if err := x.takeNamed(t.Context()); err == nil {
				t.Error("it has the entry")
			}
			heard()
		})
	}
}
