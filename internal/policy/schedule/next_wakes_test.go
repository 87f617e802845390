package schedule

import (
	"fmt"
	"testing"
	"time"
)

// churning is a node of four workers and 252 MiB, whose wakes come one at a time and take 40 MiB each.
// Five sleepers are within its usual headroom, and leave too little for a wake.
type churning struct {
	*Table[string]
	now   time.Time
	wakes int
}

func newChurning() *churning { return &churning{Table: New(4, 252<<20, next{}), now: start} }

// close closes the sleepers that a plan evicts, and returns how many there were.
func (c *churning) close() (closed int) {
	for _, k := range c.Plan(c.now) {
		if c.Order(k) == Evict {
			c.Remove(k)
			closed++
		}
	}
	return closed
}

// wake wakes one more actor, and reports whether it had to wait for a sleeper to be closed. The actor is then still loading.
func (c *churning) wake() (k string, waited bool) {
	c.now = c.now.Add(time.Second)
	c.wakes++
	k = fmt.Sprint(c.wakes)
	c.Update(k, State{Wants: true, Loading: true, Since: c.now, Expect: 40 << 20})
	c.close()
	waited = c.Order(k) != Run
	c.close()
	return k, waited
}

// serve has so many actors wake and go to sleep, and counts those that waited.
func (c *churning) serve(actors int) (waits int) {
	for range actors {
		k, waited := c.wake()
		if waited {
			waits++
		}
		c.Update(k, State{Bytes: 44 << 20})
		c.close()
	}
	return waits
}

func TestASmallNodeThatChurnsMakesRoomAheadOfItsWakes(t *testing.T) {
	c := newChurning()
	if waits := c.serve(100); waits != 2 {
		t.Errorf("%d of 100 wakes waited for RAM, want only the two that show the churn", waits)
	}
	c.now = c.now.Add(churnLasts + time.Second)
	for i := 0; c.Held()+44<<20 <= c.Memory()/8*7; i++ {
		c.Update(fmt.Sprint("sleeper ", i), State{Bytes: 44 << 20})
	}
	if closed := c.close(); closed > 0 {
		t.Errorf("%d sleepers were closed for wakes that have stopped coming", closed)
	}
}

func TestAwakeActorsGiveUpNothingForTheNextWakes(t *testing.T) {
	c := newChurning()
	c.serve(20)
	c.Update("background", State{Awake: true, MayGiveWay: true, Bytes: 70 << 20})
	c.Update("busy", State{Wants: true, Awake: true, Bytes: 70 << 20})
	c.Update("quiet", State{Awake: true, QuietSince: start, Bytes: 70 << 20})
	c.close()
	c.close()
	if c.churnHeadroom() == 0 || c.Held() != 210<<20 {
		t.Fatalf("the node keeps %d more bytes free, and its actors hold %d", c.churnHeadroom(), c.Held())
	}
	if c.Turn("background").GiveWay || c.Move("quiet") != NoMove || c.Pressed() {
		t.Errorf("one has the turn %+v, another the move %d, and Pressed is %v", c.Turn("background"), c.Move("quiet"), c.Pressed())
	}
}

// Each wake takes all that it is offered, and stays busy.
func TestWhatIsLoadedWholeLeavesRAMForEveryWorker(t *testing.T) {
	c := newChurning()
	c.serve(20)
	for i := range 4 {
		k, _ := c.wake()
		if c.Order(k) != Run {
			t.Fatalf("wake %d has no RAM, though every sleeper that could be closed has been", i)
		}
		room := c.RoomToLoadWhole()
		if i == 0 && room < 32<<20 {
			t.Errorf("a lone wake is offered only %d MiB", room>>20)
		}
		c.Update(k, State{Wants: true, Awake: true, Bytes: 40<<20 + max(room, 0)})
		if c.Held() > c.Memory() {
			t.Errorf("wake %d has taken the node past its bound", i)
		}
		c.close()
	}
}
