package holds

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	tt "meridian.example/cadastre/internal/trusttest"
)

func TestUnconfirmedEditSaysThatStockWitnessesDoNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, founding := newWorld(t, true), tt.Founding(10, 6, 3)
		founding.Config.Witnesses.Members[0].Stock = true
		w.chain = tt.Found(t, founding)
		w.down = w.names(1, 2, 3, 4)
		r := w.lead(nil)
		defer r.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := r.Apply(ctx, Pause("an alarm", noon)); err == nil || !strings.Contains(err.Error(), "stock") {
			t.Errorf("the error is %v", err)
		}
	})
}
