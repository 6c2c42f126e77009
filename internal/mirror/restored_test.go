package mirror

import (
	"errors"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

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
	if asked := m.otherMirrors(); !slices.Equal(asked, []string{dropped}) {
		t.Errorf("it asks %q", asked)
	}
}
