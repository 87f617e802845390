package schedule

import (
	"fmt"
	"testing"
	"time"
)

func givingWay(table *Table[string], keys int) (count int) {
	for i := range keys {
		if table.Turn(fmt.Sprint(i)).GiveWay {
			count++
		}
	}
	return count
}

func TestBackgroundActorsGiveWayOnlyWhenRAMOrThreadsAreShort(t *testing.T) {
	table := New(1, 1000, next{})
	for i := range 8 {
		table.Update(fmt.Sprint(i), State{Awake: true, MayGiveWay: i > 0, Bytes: 100})
	}
	table.Plan(start)
	if n := givingWay(table, 8); n != 0 {
		t.Errorf("%d give way with RAM to spare", n)
	}

	table.Update("new", State{Wants: true, Since: start, Expect: 300})
	table.Plan(start.Add(time.Second))
	if n := givingWay(table, 8); n != 3 || table.Turn("0").GiveWay {
		t.Errorf("%d give way for a wake that needs the RAM of three, and the one that may not has %+v", n, table.Turn("0"))
	}

	table.Remove("new")
	table.LimitLowered(0, 5)
	table.Plan(start.Add(2 * time.Second))
	if n := givingWay(table, 8); n != 2 {
		t.Errorf("%d of 7 give way, with threads for 5", n)
	}
}

func TestAnActorInALullGivesWayFirst(t *testing.T) {
	for inLull := range 8 {
		table := New(1, 1000, next{})
		for i := range 8 {
			table.Update(fmt.Sprint(i), State{Awake: true, MayGiveWay: true, InLull: i == inLull, Bytes: 100})
		}
		table.LimitLowered(0, 7)
		table.Plan(start)
		if n := givingWay(table, 8); n != 1 || !table.Turn(fmt.Sprint(inLull)).GiveWay {
			t.Errorf("%d give way, and the one in a lull has %+v", n, table.Turn(fmt.Sprint(inLull)))
		}
	}
}
