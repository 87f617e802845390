// Package agent is the guest agent: the server inside an actor that runs commands and handles files.
// docs/agent.md has its protocol.
//
// It is in every checkpoint of its actor, so it keeps its heap small and has no timer while idle. It draws no random
// numbers, so clones of it are safe.
//
// A pause, and the next call with input, wait until a call has begun its response. So a call that may take long begins its
// response early (call.begin), and "holding up the mailbox" in these comments means failing to do that.
//
// It imports no other group of ours.
package agent

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Agent is an http.Handler.
type Agent struct {
	mux *http.ServeMux
	// templateUser is the UID:GID that the template runs as, and templateWorkdir is its working folder. Either may be empty.
	templateUser, templateWorkdir string
	// defaultsFile is where /init's defaults are kept, or empty. See KeepDefaults.
	defaultsFile string
	streams      streams
	transcripts  transcripts
	uploads      uploads
	downloads    downloads
	transfers    transfers
	removals     namedCalls
	cpu          cpuMeter
	jobs         jobs

	mu sync.Mutex
	// defaults has only what /init has been told.
	defaults protocol.Init
	// processes lists the running processes, oldest first.
	processes []*process
	// abandoned has the names of the latest streams whose processes must not run. See abandon.
	abandoned []string
	// watchers counts the watchers that were ever made, to number them.
	watchers int
	// awakeUntil is the end of the longest hold that the agent has asked for.
	awakeUntil time.Time
}

// New returns an Agent. user, as UID:GID, and workdir are the template's, and may be empty.
func New(user, workdir string) *Agent {
	mux := http.NewServeMux()
	a := &Agent{mux: mux, templateUser: user, templateWorkdir: workdir, defaults: protocol.Init{Envs: map[string]string{}}}
	a.uploads.folder = protocol.Program + "-uploads"
	a.streams.generationFile = "/proc/torpor/generation"
	a.cpu.at = time.Now()
	for pattern, h := range map[string]http.HandlerFunc{
		"POST /process.Process/Start":       streaming(a.start),
		"POST /process.Process/Connect":     streaming(a.connect),
		"POST /process.Process/StreamInput": a.streamInput,
		"POST /process.Process/List":        plain(a.list),
		"POST /process.Process/SendInput":   plain(a.sendInput),
		"POST /process.Process/CloseStdin":  plain(a.closeStdin),
		"POST /process.Process/SendSignal":  plain(a.sendSignal),
		"POST /process.Process/Update":      plain(a.resize),

		"POST /filesystem.Filesystem/Stat":             plain(a.stat),
		"POST /filesystem.Filesystem/MakeDir":          plain(a.makeDir),
		"POST /filesystem.Filesystem/Move":             plain(a.move),
		"POST /filesystem.Filesystem/Remove":           plain(a.remove),
		"POST /filesystem.Filesystem/ListDir":          plain(a.listDir),
		"POST /filesystem.Filesystem/WatchDir":         streaming(a.watchDir),
		"POST /filesystem.Filesystem/CreateWatcher":    plain(a.createWatcher),
		"POST /filesystem.Filesystem/GetWatcherEvents": plain(a.watcherEvents),
		"POST /filesystem.Filesystem/RemoveWatcher":    plain(a.removeWatcher),

		"POST /agent.Stream/Resume":    streaming(a.resume),
		"POST /agent.Stream/Keep":      plain(a.keep),
		"POST /agent.Stream/Release":   plain(a.release),
		"POST " + protocol.ResendInput: plain(a.sendInput),
		"POST " + protocol.WriteInput:  a.writeInput,
		"POST /agent.Output/Read":      streaming(a.readOutput),

		"GET /files":   restCall(a.download),
		"POST /files":  restCall(a.upload),
		"POST /init":   restCall(a.init),
		"GET /envs":    restCall(a.envs),
		"GET /metrics": restCall(a.metrics),
		"GET /health":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
	} {
		mux.HandleFunc(pattern, h)
	}
	return a
}

func (a *Agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == protocol.AwaitJobs { // This is the node's own call, which names no actor.
		a.jobs.await(w, r)
		return
	}
	a.jobs.announce(w)
	if a.streams.noteActor(r.Header.Get("Torpor-Actor")) {
		a.forgetHold()
	}
	a.keepAwake(w, 0)
	a.streams.notePauses(r.Header.Get(protocol.HeaderPauses))
	a.downloads.forget("") // The agent has no timer for this.
	w.Header().Set(protocol.HeaderVersion, protocol.Version)
	a.mux.ServeHTTP(w, r)
}

// init adds to the user, working folder and environment variables that later calls get by default.
func (a *Agent) init(c *call) error {
	var req protocol.Init
	if err := json.NewDecoder(c.r.Body).Decode(&req); err != nil {
		return malformed(err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addDefaultsLocked(req)
	a.saveDefaultsLocked()
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *Agent) addDefaultsLocked(more protocol.Init) {
	d := &a.defaults
	d.User = cmp.Or(more.User, d.User)
	d.Workdir = cmp.Or(more.Workdir, d.Workdir)
	d.Envs = maps.Clone(d.Envs)
	maps.Copy(d.Envs, more.Envs)
}

// currentDefaults returns the defaults. Their map is never written again, so the caller needs no lock.
func (a *Agent) currentDefaults() protocol.Init {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.defaults
}

func (a *Agent) envs(c *call) error {
	c.reply(http.StatusOK, a.currentDefaults().Envs)
	return nil
}
