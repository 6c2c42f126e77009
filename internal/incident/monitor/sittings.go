package monitor

import (
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/trust"
)

const (
	remindEvery = 24 * time.Hour
	// dateAgainAfter is the wait if too few witnesses answered.
	dateAgainAfter = 10 * time.Minute
)

// A reminder warns daily while the trustees' sitting is overdue. A registry that has had none may not want any.
type reminder struct{ lookAt time.Time }

func (r *reminder) warnIfOverdue(log *progress.Log, known []trust.KnownBase, date sitting.Dater) {
	if time.Now().Before(r.lookAt) {
		return
	}
	age := sitting.AgeOfLast(known, date)
	if age == nil {
		return
	}
	if r.lookAt = time.Now().Add(remindEvery); !age.IsDated() {
		r.lookAt = time.Now().Add(dateAgainAfter)
	}
	if age.Overdue {
		log.Printf("WARNING: %s", age)
	}
}
