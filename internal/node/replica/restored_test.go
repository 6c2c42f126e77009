package replica

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestRestoredReplicaFindsTheRegistryThoughEveryCosignerThatItKnowsIsGone(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	var next []trust.Cosigner
	listeners := map[string]net.Listener{}
	for _, name := range []string{"mirror2", "w5", "w6", "w7", "w8"} {
		next = append(next, g.cosigner(name, listeners))
		g.startCosigner(name, listeners[name])
	}
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.Mirrors.Members, c.Witnesses.Members = next[:1], next[1:] }))
	check(t, err)
	g.silence("w1", "w2", "w3", "w4", "mirror")
	saved := g.save(0, g.fresh())
	g.save(0, g.fresh()) // which shows the mirror that the first is saved
	for i := range 3 {
		g.stop(i)
		g.wipe(i)
	}
	for i := range 3 {
		g.start(i)
	}
	g.hold(saved)
	g.save(0, g.fresh())
}

func TestReplicaTakesNoRecordThatTheTrusteesDidNotSign(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	record := g.fenceForRotation()
	g.eventually("writes have stopped", g.at(0).Stalled)
	offer := func(body []byte) (int, string) {
		reply, err := http.Post("http://"+g.public[0]+api.PathNextEpoch, "text/plain", bytes.NewReader(body))
		check(t, err)
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return reply.StatusCode, string(text)
	}
	signed := record.Marshal()
	record.Signatures = nil
	record.Sign(logKey)
	for _, bad := range [][]byte{[]byte("junk"), record.Marshal(), signed[:len(signed)/2]} {
		if status, text := offer(bad); status != http.StatusBadRequest {
			t.Errorf("%.20q gets %d: %s", bad, status, text)
		}
	}
	if _, text := offer(nil); text != "1\n" {
		t.Errorf("it has heard of epoch %q", text)
	}
	if _, text := offer(signed); text != "2\n" {
		t.Errorf("the trustees' record gets %q", text)
	}
}
