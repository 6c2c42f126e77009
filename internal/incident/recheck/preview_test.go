package recheck

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
)

// tellings counts how often the trustee is told in an hour of a growing log.
func tellings(p *preview, effect func(size uint64) string) (told int) {
	for range time.Hour / followEvery {
		time.Sleep(followEvery)
		size := uint64(time.Now().Unix())
		if p.isDue(size) && p.isNews(p.ruling, size, effect(size)) {
			told++
		}
	}
	return told
}

func TestTheEffectIsToldAgainOnlyIfItChangesAndThenSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(preview)
		if p.isDue(1) || !p.isNews(entry.Hash{}, 1, "one sale") {
			t.Error("the first telling is not the one that comes with being ready")
		}
		if told := tellings(p, func(uint64) string { return "one sale" }); told != 0 {
			t.Errorf("honest writes had it told %d times", told)
		}
		if told := tellings(p, func(size uint64) string { return fmt.Sprint(size, " sales") }); told < 7 || told > 12 {
			t.Errorf("a busy thief had it told %d times in an hour", told)
		}
		if !p.isNews(entry.Hash{1}, p.size, p.told) {
			t.Error("a new ruling with the same effect is not told")
		}
		if time.Sleep(firstPause); p.isDue(p.size) || !p.isDue(p.size+1) {
			t.Error("after a new ruling the pause stays long, or an idle log is worked on")
		}
	})
}

func TestTheRecordDoesNotWaitForTheEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiting, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p, began := new(preview), time.Now()
		_, done := p.workOut(waiting, func() string {
			time.Sleep(time.Hour)
			return "a flood"
		})
		if took := time.Since(began); done || took != time.Second {
			t.Errorf("the record came after a second, and the wait took %v", took)
		}
		p.working.Wait()
	})
}
