package e2b

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestOneAddressCannotCrowdOutTheSearchesOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := &New(Config{}).signers
		release, _ := known.awaitTurn(t.Context(), "stranger")
		served := make(chan string, 2*maxSearches)
		search := func(address string) {
			if done, err := known.awaitTurn(context.Background(), address); err == nil {
				served <- address
				done()
			}
		}
		for range 2 * maxSearches {
			go search("stranger")
		}
		synctest.Wait()
		go search("bystander")
		synctest.Wait()
		release()
		synctest.Wait()
		close(served)
		count := map[string]int{}
		for address := range served {
			count[address]++
		}
		if count["stranger"] != maxSearches-1 || count["bystander"] != 1 || len(known.waiting) > 0 {
			t.Errorf("%v were served, and %v still wait", count, known.waiting)
		}
	})
}
