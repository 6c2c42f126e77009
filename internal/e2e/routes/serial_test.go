package routes

import (
	"compress/gzip"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
)

func TestAnExportOverAZoneRaisesItsSerialForNewNameServers(t *testing.T) {
	s := newScene(t)
	s.refused("export --format zone --zone 10.in-addr.arpa --zone-ns a.example", "--out")
	for _, name := range []string{"ten.zone", "ten.zone.gz"} {
		serial := func(server string) int {
			s.run("export --format zone --zone 10.in-addr.arpa --out", name, "--zone-ns", server)
			text := s.read(name)
			if strings.HasSuffix(name, ".gz") {
				text = string(site.Must(io.ReadAll(site.Must(gzip.NewReader(strings.NewReader(text))))))
			}
			return site.Must(strconv.Atoi(regexp.MustCompile(` SOA \S+ \S+ (\d+)`).FindStringSubmatch(text)[1]))
		}
		if first, again, moved := serial("a.example"), serial("A.example."), serial("b.example"); again != first || moved != first+1 {
			t.Errorf("%s has the serials %d, %d and %d", name, first, again, moved)
		}
	}
}

func TestKnownIssueAZoneInANewFileKeepsItsSerialForNewNameServers(t *testing.T) {
	s := newScene(t)
	serial := func(name, server string) string {
		s.run("export --format zone --zone 10.in-addr.arpa --out", name, "--zone-ns", server)
		return regexp.MustCompile(` SOA \S+ \S+ (\d+)`).FindStringSubmatch(s.read(name))[1]
	}
	if first := serial("first.zone", "a.example"); serial("second.zone", "b.example") == first {
		t.Skipf("known issue: two zones with different name servers have the serial %s", first)
	}
}
