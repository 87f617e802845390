package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var rebootKills = flag.Int("reboot-kills", 3, "how many times a node dies among reboots")

// rebooter is one client of one actor. It works, reboots the actor and changes its limits, through any failure,
// and checks each answer against all that it has been told.
type rebooter struct {
	*family // family provides insist.
	id      string

	filed      []string // filed is what the file had at the last answer.
	safe       int      // safe is how many of filed are in a complete checkpoint.
	doubtful   []string // doubtful has the notes that were sent since, and never answered.
	last       seen
	rollbacks  uint64
	checkpoint uint64
	rebooted   bool            // rebooted is set if there has been a reboot since the last answer.
	dead       map[string]bool // dead has the boots that a reboot has ended.
	memory     int64
}

func (c *rebooter) work() {
	for {
		note := rig.NewName("n")
		r, _ := c.insist(http.MethodPost, client.ActorPath(c.id, note), nil, "Idempotency-Key: "+note)
		if slices.Contains([]string{"interrupted", "rolled_back", "already_ran"}, r.Header.Get("Torpor-Error")) {
			c.doubtful = append(c.doubtful, note)
			continue
		}
		var now seen
		r.ok().decode(&now)
		c.judge(note, now, r.rollbacks())
		return
	}
}

func (c *rebooter) judge(note string, now seen, rollbacks uint64) {
	fail := func(what string) {
		c.t.Fatalf("%s: %s.\nThe client knew %+v\nand with %d rollbacks it got %+v", c.id, what, *c, rollbacks, now)
	}
	crashed := rollbacks > c.rollbacks
	if rollbacks < c.rollbacks {
		fail("the count of rollbacks fell")
	}
	least := len(c.filed)
	if crashed {
		least = c.safe
	}
	optional := slices.Concat(c.filed[least:], c.doubtful)
	optional = slices.DeleteFunc(optional, func(n string) bool { return !slices.Contains(now.Filed, n) })
	if !slices.Equal(now.Filed, slices.Concat(c.filed[:least], optional, []string{note})) {
		fail("its file has lost a note, or has one twice")
	}
	if len(now.Notes) > len(now.Filed) || !slices.Equal(now.Notes, now.Filed[len(now.Filed)-len(now.Notes):]) {
		fail("its memory and its file are of different moments")
	}
	if c.dead[now.Boot] {
		fail("memory from before a reboot came back")
	}
	if c.last.Boot != "" && now.Boot != c.last.Boot && !crashed && !c.rebooted {
		fail("it lost its memory silently")
	}
	c.filed = now.Filed
	c.doubtful = nil
	c.last = now
	c.rollbacks = rollbacks
	c.rebooted = false
}

func (c *rebooter) reboot() {
	r, repeated := c.insist(http.MethodPost, "/v1/actors/"+c.id+"/reboot", nil, "Idempotency-Key: "+rig.NewName("reboot"))
	if r.ok().rollbacks() <= c.rollbacks || r.checkpoint() <= c.checkpoint {
		c.t.Fatalf("%s: a reboot answered %v with %d rollbacks, and the client knew %+v", c.id, r, r.rollbacks(), *c)
	}
	// If the count rose by more than one, a crash came too, and the next answer shows what that lost.
	if r.rollbacks() == c.rollbacks+1 {
		c.safe, c.rollbacks = len(c.filed), r.rollbacks()
	}
	c.checkpoint = r.checkpoint()
	c.rebooted = true
	c.dead[c.last.Boot] = true
	c.forks.Add(1)
	if repeated {
		c.doubts.Add(1)
	}
}

func (c *rebooter) step() {
	c.work()
	path := "/v1/actors/" + c.id
	switch dice := rand.N(10); {
	case dice < 4:
		c.reboot()
	case dice < 6:
		r, _ := c.insist(http.MethodPost, path+"/pause?drop=true", nil)
		if r.ok().rollbacks() == c.rollbacks {
			c.safe = len(c.filed)
		}
	case dice < 8:
		c.memory = (512 + rand.Int64N(512)) << 20
		r, _ := c.insist(http.MethodPatch, path, client.Limits{Memory: c.memory})
		r.ok()
	case c.memory != 0:
		var status client.Actor
		r, _ := c.insist(http.MethodGet, path, nil)
		r.ok().decode(&status)
		rig.Equal(c.t, "the limit on the memory of "+c.id, status.Memory, c.memory)
	}
}

func TestRebootsWhileNodesDie(t *testing.T) {
	t.Parallel()
	args := []string{"--hurry", "--checkpoint-every", "1s", "--node-memory", "1GiB"}
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: args})
	template := r.template(t, probe)

	var reboots, repeated atomic.Int64
	var clients []*rebooter
	var load sync.WaitGroup
	working, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	for range 8 { // There are more actors than workers.
		a := r.actorOf(t, template)
		c := &rebooter{family: &family{t: t, routers: a.routers, forks: &reboots, doubts: &repeated}, id: a.id, dead: map[string]bool{}}
		clients = append(clients, c)
		load.Go(func() {
			defer stop() // The clients must also stop if the test fails.
			for working.Err() == nil {
				c.step()
			}
		})
	}

	// Each node is killed at a random moment, and its successor dies at a step of a save, many of which are reboots.
	nodes := r.Info().Role(localcluster.RoleNode)
	for i := 0; i < *rebootKills && working.Err() == nil; i++ {
		node := nodes[rand.N(len(nodes))].Name
		step := []string{"commit", "packs", "cut"}[i%3]
		ctx, cancel := context.WithTimeout(working, patience)
		defer cancel()
		for enough := reboots.Load() + 8; reboots.Load() < enough; time.Sleep(50 * time.Millisecond) {
			rig.Check(t, ctx.Err())
		}
		err := r.Restart(node, fmt.Sprintf("TORPOR_CRASH_AT=%s:%d", step, 1+rand.N(4)))
		if err != nil && !strings.Contains(err.Error(), "ended at once") {
			t.Fatal(err)
		}
		rig.Check(t, r.Wait(ctx, node))
		rig.Check(t, r.Restart(node))
		rig.Check(t, r.Ready(ctx, node))
	}
	stop()
	load.Wait()
	if t.Failed() {
		return
	}

	for _, c := range clients {
		reply, _ := c.insist(http.MethodPost, "/v1/actors/"+c.id+"/pause?drop=true", nil)
		reply.ok()
		c.work()
	}
	_, err := torpor(t, nil, "store", "check", "--dir", r.Dir())
	rig.Check(t, err)
	t.Logf("%d reboots, of which %d had to be sent again", reboots.Load(), repeated.Load())
}
