package reading

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

type Warning struct {
	Kind     string             `json:"kind"`
	Title    string             `json:"title"`
	Text     string             `json:"text"`
	Evidence *bridge.Attachment `json:"evidence,omitempty"`
	Dismiss  string             `json:"dismiss,omitempty"`
}

type Warnings struct {
	Warnings []Warning `json:"warnings"`
	// Recovered is the epoch that the latest known recovery opened.
	Recovered uint64 `json:"recovered,omitempty"`
}

type DismissRequest struct {
	Dismiss string `json:"dismiss"`
}

// A warningBook keeps, for every tab and across reloads, the warnings that are about no one answer.
// The client keeps the evidence of forks itself.
type warningBook struct {
	client *client.Client
	// dir has a file for each fence and each recovery, named for its epoch. A recovery's is empty once it is dismissed.
	dir string

	mu      sync.Mutex
	unsaved []client.Notice
}

const fencePrefix, recoveryPrefix = "fence-", "recovery-"

func (b *warningBook) noteRecovery(n client.Notice) {
	b.mu.Lock()
	b.unsaved = append(b.unsaved, n)
	b.mu.Unlock()
	if b.client != nil {
		_ = b.save() // list tries again, and tells of a failure
	}
}

// save writes down what this tab has learnt. No file is replaced, since the first tab to meet a recovery knows most about it.
func (b *warningBook) save() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; len(b.unsaved) > 0; b.unsaved = b.unsaved[1:] {
		if err := b.add(recoveryPrefix, b.unsaved[0].Record.Epoch, []byte(b.unsaved[0].String())); err != nil {
			return err
		}
	}
	if order := b.client.Fence(); order != nil {
		return b.add(fencePrefix, order.Epoch, order.Marshal())
	}
	return nil
}

func (b *warningBook) path(prefix string, epoch uint64) string {
	return filepath.Join(b.dir, fmt.Sprint(prefix, epoch))
}

func (b *warningBook) add(prefix string, epoch uint64, content []byte) error {
	if _, err := os.Stat(b.path(prefix, epoch)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return write(b.path(prefix, epoch), content)
}

func write(path string, content []byte) error {
	if err := durable.Reporting.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.Reporting.WriteFile(path, content, 0o600)
}

// readIfAny returns nil for a file that does not exist.
func readIfAny(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (b *warningBook) list(context.Context, bridge.Nothing) (Warnings, error) {
	all, err := b.alarms()
	if err != nil {
		return Warnings{}, err
	}
	if err := errors.Join(b.client.Reread(), b.save()); err != nil { // which must hide no alarm
		all = append(all, Warning{Kind: "alarm", Title: "This browser's storage has failed", Text: bridge.Reword(fmt.Sprintf("The page may miss a warning, or a registry that goes back: %v.", err))})
	}
	if order := b.fence(); order != nil {
		all = append(all, Warning{Kind: "fence", Title: "The trustees have stopped the registry's writes",
			Text:     fmt.Sprintf("They have fenced epoch %d, giving the reason %.200q. If that is for an upkeep, nothing will be undone. If it is for a recovery, that may undo what an answer shows.", order.Epoch, order.Reason),
			Evidence: &bridge.Attachment{Name: fmt.Sprintf("epoch-%d.fence", order.Epoch), Data: order.Marshal()}})
	}
	var recovered uint64
	for _, record := range b.client.Chain().Records(1) {
		if record.Kind == trust.Recovery {
			recovered = record.Epoch
		}
		text, err := readIfAny(b.path(recoveryPrefix, record.Epoch))
		if err != nil {
			return Warnings{}, err
		}
		if len(text) > 0 {
			all = append(all, Warning{Kind: "recovery", Title: "The registry has been recovered", Text: string(text), Dismiss: fmt.Sprint(record.Epoch)})
		}
	}
	return Warnings{all, recovered}, nil
}

// enquire learns of a fence, or of its end, for a screen that asks the registry nothing else.
func (b *warningBook) enquire(ctx context.Context, _ bridge.Nothing) (bridge.Nothing, error) {
	_, err := b.client.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: entry.Pool}) // a checkpoint alone tells of no fence
	return bridge.Nothing{}, err
}

func (b *warningBook) alarms() ([]Warning, error) {
	paths, err := b.client.Forks()
	all := []Warning{}
	for _, path := range paths {
		evidence, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		all = append(all, Warning{Kind: "alarm", Title: "The registry has forked",
			Text: "This browser was shown two different histories, and a quorum of the witnesses signed each. More of them have lied than the registry tolerates, " +
				"so rely on no answer from before its next recovery. Download the evidence, and send it to the trustees.",
			Evidence: &bridge.Attachment{Name: filepath.Base(path), Data: evidence}})
	}
	return all, err
}

// fence returns the order that closed the newest epoch, if this tab or another has seen one.
func (b *warningBook) fence() *trust.Fence {
	if order := b.client.Fence(); order != nil {
		return order
	}
	epoch := b.client.Chain().Current()
	order, err := durable.Load(b.path(fencePrefix, epoch.Number), trust.ParseFence)
	if err != nil || order == nil || epoch.CheckFence(order) != nil { // The nodes show it again.
		return nil
	}
	return order
}

func (b *warningBook) dismiss(ctx context.Context, request DismissRequest) (Warnings, error) {
	epoch, err := strconv.ParseUint(request.Dismiss, 10, 64)
	if err != nil || epoch > b.client.Chain().Current().Number {
		return Warnings{}, bridge.BadInput(fmt.Errorf("%.40q names no warning", request.Dismiss))
	}
	if err := write(b.path(recoveryPrefix, epoch), nil); err != nil {
		return Warnings{}, err
	}
	return b.list(ctx, bridge.Nothing{})
}

const replicasWord = ". That is a replica's word, which no proof covers."

func holdWarnings(holds []api.Hold) []Warning {
	all := []Warning{}
	for _, h := range holds {
		all = append(all, Warning{Kind: "hold", Title: "The operators hold changes back", Text: strings.TrimSuffix(h.String(), ".") + replicasWord})
	}
	return all
}

func followerAlarm(text string) Warning {
	return Warning{Kind: "alarm", Title: "The server that answered has raised an alarm", Text: sentence(text)}
}
