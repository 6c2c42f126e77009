package densewire

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/dense"
)

const (
	pieceBytes = 50_000
	pieceCount = 30
	linkSpeed  = 100_000
	roundTrip  = 300 * time.Millisecond
	theList    = "base-1"
)

// A cache is what one mirror has.
type cache struct {
	pieces []bases.Piece
	forms  []Form
	files  map[string][]byte
	bytes  int64
}

func newCache(t *testing.T, count, length int) *cache {
	t.Helper()
	c, random := &cache{files: map[string][]byte{}}, rand.NewChaCha8([32]byte{})
	sent := new(dense.Survey).Prelude()
	prelude, err := dense.ReadPrelude(sent)
	logtest.Must(t, err)
	preludeFile := c.put(sent)
	for range count {
		plain := make([]byte, length)
		_, _ = random.Read(plain)
		coded, err := prelude.EncodePiece(plain)
		logtest.Must(t, err)
		_, err = prelude.DecodePiece(length, coded) // which makes any shared decoder outside a fake clock
		logtest.Must(t, err)
		p := bases.Piece{Kind: bases.State, Length: length, Hash: sha256.Sum256(plain)}
		c.pieces, c.forms = append(c.pieces, p), append(c.forms, Form{p.Hash, preludeFile, c.put(coded)})
	}
	return c
}

func (c *cache) put(b []byte) File {
	c.files[FileOf(b).Name()], c.bytes = b, c.bytes+int64(len(b))
	return FileOf(b)
}

func (c *cache) honest(w http.ResponseWriter, r *http.Request) {
	file, has := c.files[path.Base(r.URL.Path)]
	from, _ := strconv.Atoi(r.URL.Query().Get(FromParameter))
	switch {
	case !sleep.For(r.Context(), roundTrip):
	case r.URL.Path == ListsPath+theList:
		_, _ = w.Write(MarshalList(c.forms))
	case has:
		_, _ = w.Write(file[from:])
	default:
		http.NotFound(w, r)
	}
}

// withFiles lists what c does, and has other bytes for each coded file.
func (c *cache) withFiles(alter func([]byte) []byte) *cache {
	other := &cache{forms: c.forms, files: map[string][]byte{}}
	for name, file := range c.files {
		if other.files[name] = file; name != c.forms[0].Prelude.Name() {
			other.files[name] = alter(slices.Clone(file))
		}
	}
	return other
}

// swapped lists true files for the wrong pieces.
func (c *cache) swapped() *cache {
	other := &cache{forms: slices.Clone(c.forms), files: c.files}
	for i := range other.forms {
		other.forms[i].Coded = c.forms[(i+1)%len(c.forms)].Coded
	}
	return other
}

func (c *cache) onlyLists(serveFile http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, FilesPath) {
			serveFile(w, r)
		} else {
			c.honest(w, r)
		}
	}
}

func flip(b []byte) []byte                        { b[10] ^= 1; return b }
func down(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }
func silent(_ http.ResponseWriter, r *http.Request) {
	<-r.Context().Done()
}

func urlOf(i int) string { return fmt.Sprintf("http://m%d.example", i) }

// over returns a client of some mirrors that share a link.
func over(t *testing.T, link *fetchtest.Link, dir string, mirrors ...http.HandlerFunc) *Client {
	c, shared := NewClient(dir), fetch.Share(t.Context())
	for i, m := range mirrors {
		c.Add(urlOf(i), fetch.NewRoute(shared, link.Client(m)))
	}
	return c
}

// fetchAll returns how many pieces came.
func fetchAll(t *testing.T, c *Client, pieces []bases.Piece) int {
	var came atomic.Int64
	var group errgroup.Group
	group.SetLimit(8)
	for i, p := range pieces {
		group.Go(func() error {
			plain := c.Piece(t.Context(), uint64(i), theList, p)
			if plain == nil {
				return nil
			}
			came.Add(1)
			return p.Check(plain)
		})
	}
	logtest.Must(t, group.Wait())
	return int(came.Load())
}

func barred(c *Client) (positions []int) {
	for i, n := range c.nodes {
		if c.unbarred([]*node{n}) == nil {
			positions = append(positions, i)
		}
	}
	return positions
}

func TestOneBadMirrorOfThreeCostsLittleAndNoOtherIsBlamed(t *testing.T) {
	c := newCache(t, pieceCount, pieceBytes)
	for name, bad := range map[string]struct {
		serve    http.HandlerFunc
		isBarred bool
	}{
		"is honest":         {serve: c.honest},
		"is old":            {serve: http.NotFound},
		"is down":           {serve: down},
		"is silent":         {serve: silent},
		"floods its list":   {serve: func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 20_000)) }},
		"lists other forms": {serve: c.swapped().honest},
		"has lost files":    {serve: c.onlyLists(http.NotFound)},
		"holds files back":  {serve: c.onlyLists(silent)},
		"cuts files short":  {serve: c.withFiles(func(b []byte) []byte { return b[:len(b)/2] }).honest},
		"flips bits":        {serve: c.withFiles(flip).honest, isBarred: true},
		// Another mirror finishes these, so the false bytes are of two senders.
		"flips bits and breaks off": {serve: c.withFiles(func(b []byte) []byte { return flip(b)[:100] }).honest, isBarred: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, began := fetchtest.New(linkSpeed), time.Now()
				client := over(t, link, t.TempDir(), bad.serve, c.honest, c.honest)
				came, took := fetchAll(t, client, c.pieces), time.Since(began)
				if got := barred(client); bad.isBarred != slices.Equal(got, []int{0}) || len(got) > 1 || !bad.isBarred && got != nil {
					t.Errorf("the mirrors %v are barred", got)
				}
				// A mirror that lies from the start is found by the first of its downloads, and others may be under way.
				spare := map[bool]int{true: 2, false: 0}[bad.isBarred]
				if most := c.bytes + int64(spare+1)*pieceBytes; came < pieceCount-spare || link.Bytes.Load() > most {
					t.Errorf("%d pieces of %d came, in %d bytes, of at most %d", came, pieceCount, link.Bytes.Load(), most)
				}
				if most := time.Duration(c.bytes/linkSpeed+6) * time.Second; took > most {
					t.Errorf("it took %v, of at most %v", took, most)
				}
				time.Sleep(listTime)
			})
		})
	}
}

func TestWithoutTwoSoundMirrorsTheCallerIsSoonSentToTheStoredForm(t *testing.T) {
	c := newCache(t, pieceCount, pieceBytes)
	badPrelude := &cache{forms: slices.Clone(c.forms), files: map[string][]byte{}}
	for i := range badPrelude.forms {
		badPrelude.forms[i].Prelude = badPrelude.put(bytes.Repeat([]byte{0xff}, 100))
	}
	for name, mirrors := range map[string][]http.HandlerFunc{
		"all are old":           {http.NotFound, http.NotFound},
		"the other is silent":   {c.honest, silent},
		"only one has a cache":  {c.honest, http.NotFound},
		"the two differ":        {c.swapped().honest, c.honest},
		"both list false forms": {c.swapped().honest, c.swapped().honest},
		"both flip bits":        {c.withFiles(flip).honest, c.withFiles(flip).honest},
		"the prelude is false":  {badPrelude.honest, badPrelude.honest},
		"the files are gone":    {c.onlyLists(http.NotFound), c.onlyLists(http.NotFound)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, began := fetchtest.New(linkSpeed), time.Now()
				came := fetchAll(t, over(t, link, t.TempDir(), mirrors...), c.pieces)
				if took := time.Since(began); came > 0 || link.Bytes.Load() > 8*pieceBytes || took > 6*time.Second {
					t.Errorf("%d pieces came, and it took %d bytes and %v", came, link.Bytes.Load(), took)
				}
				time.Sleep(listTime)
			})
		})
	}
}

func TestTheOnlyMirrorThatAnswersWillDo(t *testing.T) {
	c := newCache(t, 3, pieceBytes)
	synctest.Test(t, func(t *testing.T) {
		if came := fetchAll(t, over(t, fetchtest.New(linkSpeed), t.TempDir(), down, c.honest, down), c.pieces); came != 3 {
			t.Errorf("%d pieces of 3 came", came)
		}
	})
}

func TestALaterClientFetchesNoPreludeAgainAndAsksNoLiar(t *testing.T) {
	c := newCache(t, 9, pieceBytes)
	prelude, liar := c.forms[0].Prelude, c.withFiles(flip)
	synctest.Test(t, func(t *testing.T) {
		var preludes, ofLiar atomic.Int64
		counted := func(serve http.HandlerFunc, calls *atomic.Int64) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if calls.Add(1); path.Base(r.URL.Path) == prelude.Name() {
					preludes.Add(1)
				}
				serve(w, r)
			}
		}
		dir, honest := t.TempDir(), counted(c.honest, new(atomic.Int64))
		again := func() {
			ofLiar.Store(0)
			fetchAll(t, over(t, fetchtest.New(linkSpeed), dir, counted(liar.honest, &ofLiar), honest, honest), c.pieces)
		}
		again()
		if again(); preludes.Load() != 1 || ofLiar.Load() != 0 {
			t.Errorf("the prelude was asked for %d times, and the second client called the liar %d times", preludes.Load(), ofLiar.Load())
		}
		logtest.Flip(t, filepath.Join(dir, prelude.Name()+preludeSuffix), 0.5)
		longAgo := time.Now().Add(-barTime)
		logtest.Must(t, os.Chtimes(filepath.Join(dir, markOf(urlOf(0))), longAgo, longAgo))
		if again(); preludes.Load() != 2 || ofLiar.Load() == 0 {
			t.Errorf("a day later, and with its copy damaged, the prelude was asked for %d times, and the liar %d", preludes.Load(), ofLiar.Load())
		}
	})
}

func TestAListIsAskedForAgainOnceTheMirrorsMayHaveAddedToIt(t *testing.T) {
	c := newCache(t, 2, pieceBytes)
	synctest.Test(t, func(t *testing.T) {
		growing := &cache{forms: c.forms[:1], files: c.files}
		client := over(t, fetchtest.New(linkSpeed), t.TempDir(), growing.honest, growing.honest)
		before := fetchAll(t, client, c.pieces)
		growing.forms = c.forms
		time.Sleep(listLife)
		if after := fetchAll(t, client, c.pieces); before != 1 || after != 2 {
			t.Errorf("%d pieces came, and later %d", before, after)
		}
	})
}

func TestAWideLinkGetsTheStoredForm(t *testing.T) {
	c := newCache(t, 2, 2<<20)
	for speed, want := range map[int]int{100e6 / 8: 2, 200e6 / 8: 1} {
		synctest.Test(t, func(t *testing.T) {
			near := func(w http.ResponseWriter, r *http.Request) {
				if file, has := c.files[path.Base(r.URL.Path)]; has {
					_, _ = w.Write(file)
				} else {
					c.honest(w, r)
				}
			}
			client := over(t, fetchtest.New(speed), t.TempDir(), near, near)
			if came := fetchAll(t, client, c.pieces[:1]) + fetchAll(t, client, c.pieces[1:]); came != want {
				t.Errorf("at %d bytes a second %d pieces came in the dense form, and not %d", speed, came, want)
			}
		})
	}
}

func TestOnlyTheNewestPreludesAreKept(t *testing.T) {
	dir := folder(t.TempDir())
	for i := range 2 * preludesOnDisk {
		dir.putPrelude(FileOf([]byte{byte(i)}), []byte{byte(i)})
	}
	if files, _ := os.ReadDir(string(dir)); len(files) != preludesOnDisk {
		t.Errorf("%d preludes are kept", len(files))
	}
}

func FuzzParseList(f *testing.F) {
	for _, forms := range [][]Form{nil, {{Coded: FileOf([]byte("a"))}}, {{Coded: File{Length: dense.MaxCoded + 1}}}} {
		list := MarshalList(forms)
		f.Add(list[:len(list)-sha256.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := sha256.Sum256(body)
		for _, list := range [][]byte{body, slices.Concat(body, sum[:])} {
			forms, err := ParseList(list)
			isTooLarge := func(f Form) bool { return f.Coded.Length > dense.MaxCoded || f.Prelude.Length > dense.MaxPrelude }
			if err == nil && (!bytes.Equal(MarshalList(forms), list) || slices.ContainsFunc(forms, isTooLarge)) {
				t.Errorf("%x was read as %v", list, forms)
			}
		}
	})
}

func TestALiarThatFinishesAnothersDownloadCostsOnlyThatDownload(t *testing.T) {
	c := newCache(t, 4, pieceBytes)
	synctest.Test(t, func(t *testing.T) {
		var brokeOff atomic.Bool
		once := c.onlyLists(func(w http.ResponseWriter, r *http.Request) {
			if file := c.files[path.Base(r.URL.Path)]; len(file) >= pieceBytes && !brokeOff.Swap(true) {
				_, _ = w.Write(file[:100])
			} else {
				c.honest(w, r)
			}
		})
		liar := c.withFiles(func(b []byte) []byte { b[len(b)-1] ^= 1; return b })
		link := fetchtest.New(linkSpeed)
		client := over(t, link, t.TempDir(), once, liar.honest)
		came := fetchAll(t, client, c.pieces[:1]) + fetchAll(t, client, c.pieces[1:])
		if came != 4 || !slices.Equal(barred(client), []int{1}) || link.Bytes.Load() > c.bytes+pieceBytes*3/2 {
			t.Errorf("%d pieces of 4 came in %d bytes, and the mirrors %v are barred", came, link.Bytes.Load(), barred(client))
		}
	})
}

func TestListsAreAwaitedWhileTheLinkHoldsUpAllOfThem(t *testing.T) {
	c := newCache(t, 4, pieceBytes)
	synctest.Test(t, func(t *testing.T) {
		behind := func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, ListsPath) {
				time.Sleep(2 * listWait)
			}
			c.honest(w, r)
		}
		if came := fetchAll(t, over(t, fetchtest.New(linkSpeed), t.TempDir(), behind, behind), c.pieces); came != 4 {
			t.Errorf("%d pieces of 4 came", came)
		}
	})
}

func TestMirrorsThatNeverListAreAwaitedOnce(t *testing.T) {
	c := newCache(t, pieceCount, 100)
	synctest.Test(t, func(t *testing.T) {
		client := over(t, fetchtest.New(linkSpeed), t.TempDir(), silent, silent)
		for _, want := range []time.Duration{listTime, 0} {
			began := time.Now()
			if came := fetchAll(t, client, c.pieces); came > 0 || time.Since(began) != want {
				t.Errorf("%d pieces came after %v, and none should after %v", came, time.Since(began), want)
			}
			time.Sleep(listLife)
		}
	})
}
