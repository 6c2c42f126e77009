package rehearsal

import (
	"context"
	"os"

	"meridian.example/cadastre/internal/drill/voice"
	"meridian.example/cadastre/internal/incident/attendance"
)

// A procedure is how the trustees take part.
type procedure interface {
	// start leaves the trustee's command waiting. That has said its line once the trustee is ready.
	start(context.Context, *party) error
	// shareRuling gets the trustee the ruling that the operator has tried.
	shareRuling(context.Context, *party) error
	// sign returns once the trustee has signed the fence or the record that the operator has drafted, and sent that off.
	sign(ctx context.Context, p *party, name string) error
}

// attending is the manual's procedure: all goes through the mirrors' mailbox.
type attending struct{ in *incident }

func (a attending) start(ctx context.Context, p *party) error {
	stdin, keyboard, err := os.Pipe()
	if err != nil {
		return err
	}
	person := voice.Trustee{Call: a.in.call, Keyboard: keyboard}
	c := p.start(ctx, &a.in.background, stdin, func(running context.Context, line string) bool {
		if err := person.See(running, line); err != nil {
			a.in.abort(err)
		}
		return voice.IsReady(line)
	}, "trustee", "attend", "--trust", p.trust(), "--key", p.file(trusteeKey), "--dir", p.dir())
	p.waiting = c
	a.in.background.Go(func() {
		<-c.ended
		_, _ = stdin.Close(), keyboard.Close()
	})
	return nil
}

// shareRuling has nothing to do, since the proposal carries it.
func (attending) shareRuling(context.Context, *party) error { return nil }

func (a attending) sign(ctx context.Context, p *party, name string) error {
	a.in.call.AskFor(map[string]int{fenceFile: voice.Fence, recordFile: voice.Record}[name])
	signed := attendance.Desk(p.dir()).Path(attendance.Signed, name)
	return p.waiting.await(ctx, "signed the "+name, func() bool { return fileExists(signed) })
}
