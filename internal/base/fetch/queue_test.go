package fetch

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
)

func TestDownloadsBeginInOrderAndAsManyAsTheLinkCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, count = 6 << 20, 40
		route := RouteOf(NewRoute(Share(t.Context()), new(http.Client)))
		type admitted struct {
			rank uint64
			done func()
		}
		begun := make(chan admitted, count)
		for i := range uint64(count) {
			go func() {
				done, _ := route.Queue(t.Context(), count-i, size)
				begun <- admitted{count - i, done}
			}()
			synctest.Wait()
		}
		var ranks []uint64
		for range 2 * leastDownloads {
			if len(begun) != leastDownloads {
				t.Fatalf("%d downloads are under way on a link that has carried nothing", len(begun))
			}
			next := <-begun
			ranks = append(ranks, next.rank)
			next.done()
			synctest.Wait()
		}
		if !slices.Equal(ranks, []uint64{40, 39, 38, 1, 2, 3}) {
			t.Errorf("they began in the order %v", ranks)
		}
		route.arrived(5 * size)
		(<-begun).done()
		if synctest.Wait(); len(begun) != 15 {
			t.Errorf("%d downloads are under way on a link that carries five a second", len(begun))
		}
	})
}
