package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestMirrorThatStartsEmptyBecomesComplete(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, _ := f.evidence()
	f.save(change)
	f.eventually("its archive is complete", f.mirror.archive.Complete)
}

func TestMirrorThatLostAStatementTakesItFromAPeer(t *testing.T) {
	t.Parallel()
	f := setUpFrom(t, trusttest.Founding(1, 1, 3))
	ann, key, data := f.person("ann")
	statement := trusttest.Approve(f.chain.Current().Erasures([]trust.Erasure{f.erase(ann, key)}))
	f.save()
	config := f.config
	config.Dir, config.Key = t.TempDir(), trusttest.Key("mirror-1")
	peer, err := Open(config)
	must(t, err)
	defer peer.Close()
	must(t, errors.Join(os.Mkdir(peer.erasures.dir, 0o755),
		os.WriteFile(peer.erasures.dir+"/"+statement.Digest().String()+erasuresSuffix, statement.Marshal(), 0o644)))
	server := httptest.NewServer(peer.Handler())
	defer server.Close()
	f.restart(func() {
		addresses := f.chain.Addresses()
		addresses.Cosigners["mirror-1"] = server.URL
		f.config.Chain = f.chain.WithAddresses(addresses)
	})
	f.eventually("it erases what the trustees passed on", func() bool { return f.copiesOnDisk(data) == 0 })
}

func TestMirrorAsksThoseThatItReplacedForStatements(t *testing.T) {
	t.Parallel()
	const dropped = "https://dropped.example"
	founding := trusttest.Founding(1, 1, 1)
	founding.Config.Mirrors.Members[0].URL = dropped
	chain, key := trusttest.Found(t, founding), trusttest.Key("successor")
	record := trusttest.Recovery(chain.Current(), trusttest.NewLog(10, 10).Tree(10))
	record.Config.Mirrors.Members = []trust.Cosigner{{Name: "successor", Key: key.Public()}}
	m, err := Open(Config{Dir: t.TempDir(), Key: key, Chain: trusttest.Extend(t, chain, record)})
	must(t, err)
	defer m.Close()
	if present, asked := m.otherMirrors(); len(present) > 0 || !slices.Equal(asked, []string{dropped}) {
		t.Errorf("it asks %q", asked)
	}
}

// Retired keys may be loose, so one peer that shows their statement could have made it today.
func TestRetiredTrusteesStatementWithholdsOnOnePeersWordAndErasesOnAQuorums(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUpFrom(t, trusttest.Founding(1, 1, 3))
	ann, key, data := f.person("ann")
	statement := trusttest.Approve(f.chain.Current().Erasures([]trust.Erasure{f.erase(ann, key)}))
	f.save()
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.Kind, record.Pool, record.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
	record.Config.Trustees[0].Key = trusttest.Key("successor").Public()
	f.open(record)
	var showing, refused atomic.Int64
	addresses := f.chain.Addresses()
	for i, name := range []string{"mirror-1", "mirror-2"} {
		peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasPrefix(r.URL.Path, statementsPath):
				http.NotFound(w, r)
			case int64(i) >= showing.Load():
				refused.Add(1)
			case r.URL.Path == statementsPath:
				fmt.Fprintln(w, statement.Digest(), statement.Digest())
			default:
				_, _ = w.Write(statement.Marshal())
			}
		}))
		defer peer.Close()
		addresses.Cosigners[name] = peer.URL
	}
	showing.Store(1)
	f.restart(func() { f.config.Chain = f.chain.WithAddresses(addresses) })
	f.eventually("it withholds the data", func() bool { return refused.Load() > 1 && !f.keeps(key) })
	f.eventually("it lists the erasure for the present trustees", func() bool {
		waiting, err := AskErasures(t.Context(), f.url, nil)
		return err == nil && slices.Equal(waiting.List, statement.List) && f.copiesOnDisk(data) > 0 && f.mirror.archive.Complete()
	})
	showing.Store(0)
	f.restart(func() {})
	f.eventually("it has read its log", f.mirror.archive.Complete)
	if f.keeps(key) {
		t.Error("it serves the data again after a restart, while no peer shows the statement")
	}
	showing.Store(2)
	f.restart(func() {})
	f.eventually("it erases the data", func() bool { return f.copiesOnDisk(data) == 0 })

	path := f.mirror.erasures.path(statement.Digest())
	f.restart(func() { must(t, os.WriteFile(path, []byte("damaged"), 0o644)) })
	f.eventually("it mends a damaged statement", func() bool {
		file, _ := os.ReadFile(path)
		return bytes.Equal(file, statement.Marshal())
	})
}
