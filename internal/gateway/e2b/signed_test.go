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
		const crowd = 512
		served := make(chan string, crowd+1)
		search := func(address string) {
			if done, err := known.awaitTurn(context.Background(), address); err == nil {
				served <- address
				done()
			}
		}
		for range crowd {
			go search("stranger")
		}
		synctest.Wait()
		go search("bystander")
		synctest.Wait()
		release()
		synctest.Wait()
		close(served)
		if first := <-served; first != "bystander" || len(served) != crowd || len(known.waiting) > 0 {
			t.Errorf("the %s was served first, then %d others, and %v still wait", first, len(served), known.waiting)
		}
	})
}
