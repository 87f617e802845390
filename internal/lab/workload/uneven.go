package workload

import (
	"math/rand/v2"
	"time"
)

// Uneven draws independent requests at about rate a second, for actors that are picked by Zipf's law.
// Of 256 actors, the busiest gets one request in 26, and 47 times as many as the quietest.
func Uneven(r *rand.Rand, actors int, rate float64, length time.Duration) (arrivals []Arrival) {
	popularity := rand.NewZipf(r, 1.1, 8, uint64(actors-1))
	for at := time.Duration(0); at < length; at += seconds(r.ExpFloat64() / rate) {
		arrivals = append(arrivals, Arrival{At: at, Actor: int(popularity.Uint64())})
	}
	return arrivals
}
