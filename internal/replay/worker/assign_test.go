package worker

import (
	"testing"
	"time"
)

// busyNode has eight cores, and is scanning so many spans of four parts.
func busyNode(t *testing.T, number, scans int) *node {
	n := &node{member: &member{number: number}, cores: 8, spell: t.Context()}
	for range scans {
		n.scans = append(n.scans, &attempt{parts: 4})
	}
	return n
}

func TestALateSpanGoesToItsOtherOwnerThoughThatIsBusy(t *testing.T) {
	slow, owner, other := busyNode(t, 0, 3), busyNode(t, 1, 3), busyNode(t, 2, 3)
	late := &span{home: &home{owners: []int{0, 1}}, attempts: []*attempt{{node: slow}}}
	c, again := &coordinator{nodes: []*node{slow, owner, other}}, []*span{late}
	if c.choose(slow, &again) != nil || c.choose(other, &again) != nil || c.choose(owner, &again) != late {
		t.Error("it went to another node, or to none")
	}
}

func TestANodeWhoseShardTrailsScansOnlyWhatNoOtherHas(t *testing.T) {
	n := busyNode(t, 0, 1)
	shared := &home{owners: []int{0, 1}}
	passed, fresh := &span{step: step{halfway: time.Now().Add(-time.Hour)}}, &span{number: 1, home: shared}
	shared.fresh = []*span{fresh}
	c := &coordinator{nodes: []*node{n, busyNode(t, 1, 0)}, homes: []*home{shared}, spans: []*span{passed, fresh}}
	for _, scene := range []struct {
		runner runner
		owners []int
		want   *span
	}{
		{runner{next: 1}, []int{0, 1}, fresh},
		{runner{next: 0}, []int{0, 1}, nil},
		{runner{next: 0, late: true}, []int{0, 1}, fresh},
		{runner{next: 0}, []int{0}, fresh},
	} {
		n.shards, shared.owners = []*runner{&scene.runner}, scene.owners
		if got := c.choose(n, new([]*span)); got != scene.want {
			t.Errorf("with the runner %+v and the owners %v it gets a span: %t", scene.runner, scene.owners, got != nil)
		}
	}
}

func TestOnlyALargeFleetStartsAFewShardsAgainEarly(t *testing.T) {
	// The lag is an eighth of the replay so far.
	c := &coordinator{began: time.Now().Add(-8 * time.Hour), spans: []*span{{step: step{halfway: time.Now().Add(-time.Hour)}}, {}}}
	for _, scene := range []struct {
		shards, doubled int
		want            bool
	}{{64, 0, true}, {64, 8, false}, {8, 0, false}} {
		c.shards = make([]*shard, scene.shards)
		if got := c.lags(new(shard), scene.doubled); got != scene.want {
			t.Errorf("%+v gives %t", scene, got)
		}
	}
}
