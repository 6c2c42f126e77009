package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"syscall/js"

	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/internal/web/jobs"
	"meridian.example/cadastre/internal/web/reading"
	"meridian.example/cadastre/trust"
)

// memoryDir is in the file system of page/storage.js.
const memoryDir = "/memory"

func main() {
	calls, err := open(js.Global().Get("site"))
	if err != nil {
		post(map[string]any{"stopped": bridge.Reword(fmt.Sprintf("The page could not start: %v.", err))})
		return
	}
	s := &server{calls: calls}
	js.Global().Set("onmessage", js.FuncOf(func(_ js.Value, args []js.Value) any {
		s.take(args[0].Get("data"))
		return nil
	}))
	post(map[string]any{"ready": true})
	select {}
}

func open(site js.Value) (bridge.Table, error) {
	chain, err := trust.Parse([]byte(site.Get("trust").String()))
	if err != nil {
		return nil, fmt.Errorf("its trust file: %w", err)
	}
	if err := os.MkdirAll(os.TempDir(), 0o700); err != nil {
		return nil, err
	}
	reader, err := reading.Open(chain, memoryDir, reading.Site{
		Origin:  js.Global().Get("location").Get("origin").String(),
		Release: strings.TrimSpace(site.Get("release").String()),
		Sums:    []byte(site.Get("sums").String()),
	})
	if err != nil {
		return nil, err
	}
	calls := reader.Calls()
	maps.Copy(calls, jobs.New(reader.Client(), reader.Listed).Calls())
	return calls, nil
}

func post(message map[string]any) { js.Global().Call("postMessage", message) }

// A server runs each call in a goroutine, since no handler of an event may wait.
type server struct {
	calls   bridge.Table
	cancels sync.Map // by id, for the calls under way
}

func (s *server) take(message js.Value) {
	id := message.Get("id").Int()
	if message.Get("cancel").Truthy() {
		if cancel, ok := s.cancels.Load(id); ok {
			cancel.(context.CancelFunc)()
		}
		return
	}
	ctx, cancel := context.WithCancel(bridge.WithProgress(context.Background(), func(p bridge.Progress) {
		progress := map[string]any{"says": p.Says}
		if p.Fraction > 0 {
			progress["fraction"] = p.Fraction
		}
		post(map[string]any{"id": id, "progress": progress})
	}))
	s.cancels.Store(id, cancel)
	go func() {
		defer cancel()
		defer s.cancels.Delete(id)
		reply, err := s.run(ctx, message.Get("name").String(), message.Get("request").String())
		if err != nil {
			post(map[string]any{"id": id, "kind": string(bridge.KindOf(err)), "message": bridge.Reword(err.Error())})
			return
		}
		post(map[string]any{"id": id, "reply": string(reply)})
	}()
}

// run keeps one call's panic from ending the others, of which one may be a write.
func (s *server) run(ctx context.Context, name, request string) (reply []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			debug.PrintStack()
			err = fmt.Errorf("the page's program has a fault in %s (%v): reload the page, and report this", name, cause)
		}
	}()
	return s.calls.Run(ctx, name, []byte(request))
}
