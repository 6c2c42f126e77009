// Peers puts other systems under the load generator of cadastre-drill, to have
// something to compare its figures with.
//
//	peers -rate 2000 tessera BIN      appends, witnessed by 25 of 40 litewitnesses
//	peers -keys 4000000 fill URL...   gives etcd its keys
//	peers -rate 50000 etcd URL...     reads them, without proofs
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"meridian.example/cadastre/internal/drill/load"
)

const timeout = 10 * time.Second

var (
	rate     = flag.Int("rate", 2000, "requests a second")
	duration = flag.Duration("duration", 20*time.Second, "how long to send")
	interval = flag.Duration("interval", 500*time.Millisecond, "tessera: time between checkpoints")
	keys     = flag.Int("keys", 4_000_000, "etcd: how many keys")
	stale    = flag.Bool("stale", false, "etcd: let a member answer without asking the leader")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	result, err := measure(ctx, flag.Args())
	stop()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func measure(ctx context.Context, args []string) (result load.Offered, err error) {
	switch {
	case *rate < 1 || *keys < 1:
		return result, errors.New("-rate and -keys must be at least 1")
	case len(args) == 2 && args[0] == "tessera":
		return appendToTessera(ctx, args[1])
	case len(args) > 1 && args[0] == "fill":
		return result, fillEtcd(ctx, args[1:])
	case len(args) > 1 && args[0] == "etcd":
		return readEtcd(ctx, args[1:])
	}
	return result, errors.New("after the flags, give `tessera DIR-WITH-LITEWITNESS`, `fill URL...` or `etcd URL...`")
}
