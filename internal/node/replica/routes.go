package replica

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
)

func (r *Replica) privateRoutes() *http.ServeMux {
	mux, g := http.NewServeMux(), r.group
	mux.Handle("POST "+parcelPath, g.ForReplicas(r.intake.serveParcel))
	mux.Handle("POST "+plainParcelPath, g.ForReplicas(r.intake.serveParcel))
	mux.Handle("POST "+closedPath, g.ForReplicas(r.intake.serveClosed))
	mux.Handle("POST "+peer.PingPath, g.ForReplicas(func(http.ResponseWriter, *http.Request) {}))
	mux.Handle("POST "+diskPath, g.ForReplicas(r.handover.serveDisk))
	mux.Handle("POST "+reachPath, g.ForReplicas(r.handover.serveReach))
	mux.Handle("POST "+newestPath, g.ForReplicas(peer.InTurns(peer.PartsAtOnce, r.readiness.serveNewest)))
	mux.Handle("POST "+quarantinePath, g.ForReplicas(peer.InTurns(peer.WholesAtOnce, r.verdicts.serve)))
	mux.Handle("POST "+droppedPath, g.ForReplicas(r.untilRecovery(peer.InTurns(peer.WholesAtOnce, r.dropped.serve))))
	r.transfer.mount(mux)
	// Replicas that start together need each other's documents before any of them serves.
	files := r.archiveHandler(func() bool { return r.line.Load() != nil }, r.archive.Stored)
	mux.Handle("/log/", g.ForReplicas(peer.InTurns(peer.PartsAtOnce, files)))
	mux.Handle("/archive/", g.ForReplicas(peer.InTurns(peer.PartsAtOnce, files)))

	mux.HandleFunc("POST "+delivery.SeededPath, r.serveSeeded)
	mux.HandleFunc("POST "+delivery.DocumentsPath, r.serveSeedDocuments)

	mux.Handle(operator.PathReport, g.ForOperators(peer.InTurns(peer.PartsAtOnce, r.operatorCalls.serveReport)))
	mux.Handle("POST "+operator.PathRules, g.ForOperators(r.operatorCalls.allKnow(func(report *operator.Report) int { return int(report.Rules) })))
	mux.Handle("POST "+operator.PathLines, g.ForOperators(r.operatorCalls.allKnow(linesOf)))
	mux.Handle(operator.PathMetrics, g.ForOperators(peer.InTurns(peer.PartsAtOnce, r.metrics.registry.UnlimitedHandler().ServeHTTP)))
	mux.Handle(operator.PathHeap, g.ForOperators(peer.InTurns(peer.WholesAtOnce, pprof.Handler("heap").ServeHTTP)))
	mux.Handle(operator.PathProfile, g.ForOperators(pprof.Profile))
	mux.Handle("POST "+operator.PathReplace, g.ForOperators(r.operatorCalls.atLeader(inJSON((*leader).replace))))
	mux.Handle("POST "+operator.PathTicket, g.ForOperators(r.operatorCalls.atLeader(inJSON((*leader).ticket))))
	mux.Handle("POST "+operator.PathPause, g.ForOperators(r.operatorCalls.atLeader(editCall((*leader).pause))))
	mux.Handle("POST "+operator.PathHold, g.ForOperators(r.operatorCalls.atLeader(editCall((*leader).hold))))
	mux.Handle("POST "+operator.PathRelease, g.ForOperators(r.operatorCalls.atLeader(editCall((*leader).release))))
	mux.Handle("POST "+operator.PathUpkeep, g.ForOperators(r.operatorCalls.atLeader(upkeepCall(false))))
	mux.Handle("POST "+operator.PathUpkeepUnheard, g.ForOperators(r.operatorCalls.atLeader(upkeepCall(true))))
	return mux
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // the caller sees a broken reply
}

// askOthers returns the first replica whose answer to a call suits, or 0.
func askOthers[T any](ctx context.Context, group *peer.Group, path string, suits func(T) bool) uint64 {
	ask := func(_ context.Context, id uint64) (answer T, err error) {
		body, err := group.Client(id).Call(ctx, path, nil) // a later one may finish, which keeps its connection
		if err == nil {
			err = bounded.JSON(body, &answer, nil)
		}
		return answer, err
	}
	for answer := range fetch.AtOnce(ctx, group.Others(), ask) {
		if answer.Err == nil && suits(answer.Value) {
			return answer.From
		}
	}
	return 0
}
