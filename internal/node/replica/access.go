package replica

import (
	"net/http"

	"meridian.example/cadastre/sig"
)

// Every key is judged by the newest records that the replica has heard of, even where its disk or its log cannot follow them.

// isOperator reports whether key was given with --operator, and no recovery is known to have come since.
func (r *Replica) isOperator(key sig.PublicKey) bool { return r.operators.Has(r.newestChain(), key) }

// mayReadDocuments admits the other replicas, the mirrors, the trustees and the operators to all documents.
func (r *Replica) mayReadDocuments(key sig.PublicKey) bool {
	return r.operators.MayReadDocuments(r.newestChain(), key)
}

// isLogKey reports whether key is the log key of the newest epoch, and that epoch is in this replica's own log.
func (p *progress) isLogKey(key sig.PublicKey) bool {
	l := p.line.Load()
	return l != nil && l.tip().epoch().Config.LogKey == key && p.newestChain().Current().Config.LogKey == key
}

// untilRecovery guards a route at which peers get documents with no key but their own. A recovery assumes that those were stolen too.
func (r *Replica) untilRecovery(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if r.knowsOfRecovery() {
			http.Error(w, "this replica's log is from before a recovery", http.StatusForbidden)
			return
		}
		next(w, req)
	}
}
