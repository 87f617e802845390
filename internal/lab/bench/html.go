package bench

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"slices"
	"strings"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("").Parse(pageSource))

// These are the size of the plot's area, in the units of each chart's viewBox.
const plotWidth, plotHeight = 880.0, 260.0

// chart is ready to draw: every number in it is a position in the plot's area.
type chart struct {
	Title, XLabel  string
	XTicks, YTicks []tick
	Goal           float64
	Series         []series
}

// tick is a labelled position on an axis.
type tick struct {
	At    float64
	Label string
}

// series is one line, or one set of dots, in a chart.
type series struct {
	Name string // Name is also its CSS class, which gives its colour.
	Path string // Path is in SVG's syntax.
	Dots bool
}

// latencyAxis is logarithmic. Requests that were never served lie along its top.
type latencyAxis struct{ low, high float64 } // Its ends are exponents of ten.

func newLatencyAxis(samples []Sample) latencyAxis {
	a := latencyAxis{2, 3}
	for _, s := range samples {
		if s.Latency != never {
			at := math.Log10(max(1, float64(s.Latency)))
			a.low = min(a.low, math.Floor(at))
			a.high = max(a.high, math.Ceil(at))
		}
	}
	return a
}

// y returns how far below the top of the plot a latency is drawn.
func (a latencyAxis) y(m Millis) float64 {
	at := min(max(math.Log10(max(1, float64(m))), a.low), a.high)
	return math.Round(10*plotHeight*(a.high-at)/(a.high-a.low)) / 10
}

func (a latencyAxis) chart(title, xLabel string) chart {
	c := chart{Title: title, XLabel: xLabel, Goal: a.y(TargetP99)}
	for power := a.low; power <= a.high; power++ {
		for _, digit := range []float64{1, 2, 5} {
			if digit == 1 || power < a.high {
				ms := digit * math.Pow(10, power)
				c.YTicks = append(c.YTicks, tick{a.y(Millis(ms)), fmt.Sprintf("%.0f", ms)})
			}
		}
	}
	return c
}

func (s Sample) tier() string {
	if s.Latency == never {
		return "unserved"
	}
	return s.From
}

func byTier(samples []Sample, tier string) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.tier() != tier })
}

// curves plots latency against percentile, with the tail stretched: each nine takes the same width.
func curves(samples []Sample) chart {
	axis := newLatencyAxis(samples)
	nines := max(2, math.Ceil(math.Log10(float64(len(samples)))))
	x := func(share float64) float64 { return math.Round(plotWidth * math.Abs(math.Log10(1-share)) / nines) }
	c := axis.chart("Wake to answer (ms), by where the actor woke from", "percentile")
	for _, share := range []float64{0, 0.5, 0.9, 0.99, 0.999, 0.9999} {
		if x(share) <= plotWidth {
			c.XTicks = append(c.XTicks, tick{x(share), fmt.Sprintf("p%.6g", 100*share)})
		}
	}
	draw := func(name string, samples []Sample) {
		var points []string
		for i, m := range slices.Sorted(slices.Values(latencies(samples))) {
			points = append(points, fmt.Sprint(x(float64(i)/float64(len(samples))), ",", axis.y(m)))
		}
		if len(points) > 0 {
			c.Series = append(c.Series, series{Name: name, Path: "M" + strings.Join(points, " ")})
		}
	}
	for _, tier := range wokeFrom {
		draw(tier, byTier(samples, tier))
	}
	draw("all", samples)
	return c
}

// timeline plots each request at the moment when it was due.
func timeline(samples []Sample, phases []Phase) chart {
	axis := newLatencyAxis(samples)
	c := axis.chart("Each request (ms)", "when it was due")
	var length float64
	for _, p := range phases {
		length += p.Seconds
	}
	x := func(at float64) float64 { return math.Round(10*plotWidth*at/length) / 10 }
	if len(phases) == 1 {
		for i := range 6 {
			at := length * float64(i) / 6
			c.XTicks = append(c.XTicks, tick{x(at), fmt.Sprintf("%.0f s", at)})
		}
	} else {
		var at float64
		for _, p := range phases {
			label := fmt.Sprintf("%s, %.0f s", p.Name, p.Seconds)
			if x(p.Seconds) < 7*float64(len(label)) { // The label would run into the next one.
				label = ""
			}
			c.XTicks = append(c.XTicks, tick{x(at), label})
			at += p.Seconds
		}
	}
	for _, tier := range append(slices.Clone(wokeFrom), "unserved") {
		var path strings.Builder
		for _, s := range byTier(samples, tier) {
			fmt.Fprintf(&path, "M%v,%vh0", x(s.At), axis.y(s.Latency))
		}
		if path.Len() > 0 {
			c.Series = append(c.Series, series{tier, path.String(), true})
		}
	}
	return c
}

// WriteHTML writes the report as one page that needs no other file.
func (r *Report) WriteHTML(path string) error {
	var all []Sample // The phases are laid end to end in this.
	var at float64
	for _, p := range r.Phases {
		for _, s := range p.Samples {
			s.At += at
			all = append(all, s)
		}
		at += p.Seconds
	}
	var out bytes.Buffer
	err := page.Execute(&out, map[string]any{
		"Title": r.title(), "Shape": r.Shape, "Started": r.Started, "Remarks": r.remarks(), "Tables": r.tables(),
		"Charts": []chart{curves(all), timeline(all, r.Phases)}, "Width": plotWidth, "Height": plotHeight,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}
