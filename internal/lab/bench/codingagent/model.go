package codingagent

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Model plays the scripts of turns. It speaks Anthropic's Messages API, over TLS.
type Model struct {
	// Address is the HOST:PORT at which it listens.
	Address string
	// Certificate is its own certificate in PEM, which a caller must trust.
	Certificate []byte
	// Key is the API key that a caller must send.
	Key string

	server *http.Server
	turns  sync.Map // turns has each *Turn by its prompt.
}

// StartModel starts a Model on a free port of this machine.
func StartModel() (*Model, error) {
	ip, err := ownAddress()
	if err != nil {
		return nil, err
	}
	certificate, err := selfSigned(ip)
	if err != nil {
		return nil, fmt.Errorf("make the model's certificate: %w", err)
	}
	listener, err := tls.Listen("tcp", net.JoinHostPort(ip.String(), "0"), &tls.Config{Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return nil, err
	}
	m := &Model{
		Address:     listener.Addr().String(),
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		Key:         rand.Text(),
	}
	m.server = &http.Server{Handler: m, ErrorLog: log.New(io.Discard, "", 0)} // It would log each connection that is reset.
	go m.server.Serve(listener)
	return m, nil
}

// ownAddress returns an address of this machine that means the same to a guest and to its node. A loopback address does not.
func ownAddress() (net.IP, error) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		if subnet, ok := address.(*net.IPNet); ok && subnet.IP.To4() != nil && subnet.IP.IsGlobalUnicast() {
			return subnet.IP, nil
		}
	}
	return nil, errors.New("the model needs an IPv4 address of this machine, other than a loopback address")
}

func selfSigned(ip net.IP) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		IPAddresses: []net.IP{ip},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(0, 0, 7),
	}
	template.Subject.CommonName = "scripted model"
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// Close stops the model, and ends the calls in progress.
func (m *Model) Close() error { return m.server.Close() }

// Expect has the model answer a turn's calls from now on.
func (m *Model) Expect(t *Turn) { m.turns.Store(t.Prompt(), t) }

// ServeHTTP answers one call. The conversation in the request says which call of which turn it is.
func (m *Model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("X-Api-Key") != m.Key {
		http.Error(w, "the API key is wrong", http.StatusUnauthorized)
		return
	}
	var request struct{ Messages []block }
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	texts := textsOf(request.Messages)
	for at, text := range slices.Backward(texts) {
		found, ok := m.turns.Load(text)
		index := (len(texts) - 1 - at) / 2 // Each call since the prompt has added an answer and a tool's output.
		if ok && index < Calls {
			turn := found.(*Turn)
			turn.noteCall(index, texts)
			turn.play(r.Context(), w, index)
			return
		}
	}
	http.Error(w, "the script has no such call", http.StatusBadRequest)
}

// block is a message, or a part of one. Its Content is a string, or more blocks.
type block struct {
	Text    string
	Content json.RawMessage
}

// textsOf returns every text in the blocks, in order.
func textsOf(blocks []block) (texts []string) {
	for _, b := range blocks {
		var inner []block
		if json.Unmarshal(b.Content, &inner) == nil {
			texts = append(texts, textsOf(inner)...)
		} else if json.Unmarshal(b.Content, &b.Text) == nil || b.Text != "" {
			texts = append(texts, b.Text)
		}
	}
	return texts
}

// noteCall counts a call, and checks the conversation that came with it.
func (t *Turn) noteCall(index int, texts []string) {
	want := t.transcript(index)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.attempts[index]++
	if !slices.Equal(texts, want) {
		t.faults = append(t.faults, fmt.Errorf("call %d of turn %s sent the conversation %.40q, want %.40q", index+1, t.ID, texts, want))
	}
}

// object is a JSON object.
type object = map[string]any

// play streams the answer to a call, at the times of its script. It gives up if the caller goes away.
func (t *Turn) play(ctx context.Context, w http.ResponseWriter, index int) {
	c := t.calls[index]
	due := time.Now().Add(c.silence)
	w.Header().Set("Content-Type", "text/event-stream")
	send := func(kind string, event object) {
		event["type"] = kind
		data, _ := json.Marshal(event)
		fmt.Fprintf(w, "event: %s\ndata: %s\n\n", kind, data)
	}
	flush := http.NewResponseController(w).Flush

	send("message_start", object{"message": object{"id": "msg_" + rand.Text(), "role": "assistant", "usage": object{"input_tokens": 1}}})
	send("content_block_start", object{"index": 0, "content_block": object{"type": "text", "text": ""}})
	for _, word := range c.words {
		due = due.Add(wordGap)
		if flush() != nil || wait.Sleep(ctx, time.Until(due)) != nil {
			return
		}
		t.mu.Lock()
		t.due[word] = due
		t.mu.Unlock()
		send("content_block_delta", object{"index": 0, "delta": object{"type": "text_delta", "text": word}})
	}
	send("content_block_stop", object{"index": 0})

	reason := "end_turn"
	if c.tool != nil {
		reason = "tool_use"
		input, _ := json.Marshal(c.tool.input)
		use := object{"type": "tool_use", "id": "toolu_" + strings.ToLower(rand.Text()), "name": c.tool.name, "input": object{}}
		send("content_block_start", object{"index": 1, "content_block": use})
		send("content_block_delta", object{"index": 1, "delta": object{"type": "input_json_delta", "partial_json": string(input)}})
		send("content_block_stop", object{"index": 1})
	}
	send("message_delta", object{"delta": object{"stop_reason": reason}, "usage": object{"output_tokens": len(c.words)}})
	send("message_stop", object{})
	if flush() == nil && c.tool == nil {
		t.markAnswered()
	}
}
