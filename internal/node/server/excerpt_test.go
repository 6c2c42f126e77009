package server_test

import (
	"bytes"
	"net/http"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/excerpt"
)

func TestNginxIsToldNotToSpoolAnExcerpt(t *testing.T) {
	q := excerpt.Request{Size: 1, Left: excerpt.Left{{End: 1}}}
	r := servertest.New(t)
	reply, err := http.Post(servertest.Serve(t, r, server.Config{Index: r.Index()})+api.PathExcerpt, "", bytes.NewReader(q.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK || reply.Header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("it answers %s, with %v", reply.Status, reply.Header)
	}
}
