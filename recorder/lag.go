package main

import (
	"context"
	"io"
	"net"
	"slices"
	"time"
)

// timeSelf times a byte's round trip within the recorder, until ctx ends. The links between the nodes run through
// the recorder, so what it is late is added to them as well as to each call. It excuses no violation.
func timeSelf(ctx context.Context) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer near.Close()
	far, err := listener.Accept()
	must(err)
	defer far.Close()
	go func() { _, _ = io.Copy(far, far) }()
	var took []float64
	for b := []byte{0}; len(took) == 0 || ctx.Err() == nil; wait(.1) {
		start := time.Now()
		_, _ = near.Write(b)
		_, _ = near.Read(b)
		took = append(took, time.Since(start).Seconds())
	}
	slices.Sort(took)
	say("a round trip within the recorder took %.3f s at the median, %.3f s at p90 and %.3f s at most", took[len(took)/2], took[len(took)*9/10], took[len(took)-1])
}
