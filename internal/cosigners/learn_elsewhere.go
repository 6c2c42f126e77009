package cosigners

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/trust"
)

// elsewhereWait is all the time that other nodes get. An intruder may run them.
const elsewhereWait = 10 * time.Second

// learnElsewhere extends a chain from the first of the nodes at some URLs that has a later record.
// An epoch's cosigners may all have been replaced, and be gone or never have been told.
func learnElsewhere(ctx context.Context, chain *trust.Chain, urls []string) *trust.Chain {
	ctx, cancel := context.WithTimeout(ctx, elsewhereWait)
	defer cancel()
	replies := make(chan *trust.Chain, len(urls))
	for _, url := range urls {
		go func() { replies <- learnFrom(ctx, chain, url) }()
	}
	for range urls {
		if longer := <-replies; longer != chain {
			return longer
		}
	}
	return chain
}

func learnFrom(ctx context.Context, chain *trust.Chain, url string) *trust.Chain {
	c, err := archive.OpenCopy(ctx, url, nil)
	if err != nil {
		return chain
	}
	var records []*trust.Record
	for _, file := range c.Records() {
		if record, err := trust.ParseRecord(file); err == nil {
			records = append(records, record)
		}
	}
	longer, _ := chain.Salvage(records...) // a record that does not follow is only that node's claim
	return longer
}
