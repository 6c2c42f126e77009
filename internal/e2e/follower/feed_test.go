package follower

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/follower/holderfeed"
	"meridian.example/cadastre/internal/testenv"
)

// awaitFeed returns a holder's feed once it has one text. It must then lack the other.
func (s *scene) awaitFeed(n *cluster.Node, handle, has, lacks string) (feed string) {
	s.Helper()
	url := n.URL + holderfeed.Path + handle + ".atom"
	s.await(n, "serving a feed with "+has, func(api.Status) bool {
		if isServed(url) {
			feed = string(site.Get(url))
		}
		return strings.Contains(feed, has)
	})
	if strings.Contains(feed, lacks) {
		s.Errorf("%s's feed has %q:\n%s", n.Name, lacks, feed)
	}
	return feed
}

func TestAHoldersFeedOutlastsARestartAndAnUpkeep(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.awaitCurrent()
	c := s.Client()
	id, key := s.Enrol(c, "ALPHA")
	remark := func(text string) {
		site.Must(c.Do(t.Context(), &entry.SetFields{Holder: id, Fields: entry.NewFields(map[string]string{"remarks": text})}, site.Keys{key}))
	}
	const unknown = "not known"
	remark("first")
	before := s.awaitFeed(s.first, "alpha", "first", unknown)

	s.Check(s.Stop(s.first))
	s.Check(s.Start(t.Context(), s.first))
	if after := s.awaitFeed(s.first, id.String(), "first", unknown); after != before {
		t.Errorf("the feed was\n%s\nand after a restart is\n%s", before, after)
	}

	s.Check(s.Stop(s.first))
	remark("while it was away")
	if output, status := s.Upkeep("--newest-record"); status != 0 {
		t.Fatal(output)
	}
	remark("after the upkeep")
	s.Check(s.Start(t.Context(), s.first))
	s.awaitFeed(s.first, "ALPHA", "while it was away&lt;/td&gt;&lt;td&gt;after the upkeep", unknown)
}
