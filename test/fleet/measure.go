package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// reading is the fleet as the kernel sees it, and etcd's own counts.
type reading struct {
	f              *fleet
	at             time.Time
	nodes, members map[int]usage // by pid
	etcd           map[int]map[string]float64
	loopback       procfs.NetDevLine
	logged         int64
	catalog        map[string]float64 // the nodes' metrics, summed
}

type usage struct {
	cpu     float64 // seconds
	memory  float64 // MiB, but for the program's text and the database's pages
	sockets int
}

func (f *fleet) measure() reading {
	r := reading{f: f, at: time.Now(), nodes: usages(f.nodes), members: usages(f.members), etcd: map[int]map[string]float64{}}
	for i, m := range f.members {
		r.etcd[m.Process.Pid] = scrape(i)
	}
	r.catalog = f.scrapeNodes()
	own, _ := procfs.Self()
	devices, _ := own.NetDev()
	r.loopback = devices["lo"]
	r.logged, _ = f.log.Seek(0, io.SeekEnd)
	return r
}

// usages has zeros for a process that has gone.
func usages(processes []*process) map[int]usage {
	all := map[int]usage{}
	for _, p := range processes {
		if p.Cmd == nil {
			continue
		}
		proc, _ := procfs.NewProc(p.Process.Pid)
		stat, _ := proc.Stat()
		status, _ := proc.NewStatus()
		files, _ := proc.FileDescriptorTargets()
		all[p.Process.Pid] = usage{stat.CPUTime(), float64(status.RssAnon) / (1 << 20), strings.Count(strings.Join(files, ""), "socket:")}
	}
	return all
}

// scrape returns a member's metrics, each summed over its labels.
func scrape(member int) map[string]float64 {
	sums := map[string]float64{}
	resp, err := http.Get("http://" + addr(metricsPorts, member) + "/metrics")
	if err != nil {
		return sums
	}
	defer resp.Body.Close()
	addMetrics(sums, resp.Body)
	return sums
}

// scrapeNodes returns the sums of the nodes' metrics. It leaves a large fleet alone, since so many scrapes would show in its readings.
func (f *fleet) scrapeNodes() map[string]float64 {
	const most = 20
	sums := map[string]float64{}
	if len(f.routers) > most {
		return sums
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, router := range f.routers {
		if resp, err := router.Do(ctx, http.MethodGet, "/metrics", nil, nil); err == nil {
			addMetrics(sums, bytes.NewReader(resp.Body))
		}
	}
	return sums
}

func addMetrics(sums map[string]float64, text io.Reader) {
	for lines := bufio.NewScanner(text); lines.Scan(); {
		line := lines.Text()
		value, _ := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64)
		sums[line[:strings.IndexAny(line+" ", "{ ")]] += value
	}
}

var logMessage = regexp.MustCompile(`msg="([^"]{0,50})`)

// since gives rates since an earlier reading, and levels as they are now.
func (r reading) since(before reading) string {
	seconds := r.at.Sub(before.at).Seconds()
	n := float64(max(len(r.nodes), 1))
	total := func(now, then map[int]usage) (sum, most usage) {
		for pid, u := range now {
			u.cpu = (u.cpu - then[pid].cpu) / seconds
			sum = usage{sum.cpu + u.cpu, sum.memory + u.memory, sum.sockets + u.sockets}
			most = usage{max(most.cpu, u.cpu), max(most.memory, u.memory), max(most.sockets, u.sockets)}
		}
		return sum, most
	}
	rise := func(metric string) (sum, most float64) {
		for pid, now := range r.etcd {
			if then, ok := before.etcd[pid]; ok { // one that has restarted counts its old log again
				d := now[metric] - then[metric]
				sum, most = sum+d, max(most, d)
			}
		}
		return sum, most
	}
	nodes, busiestNode := total(r.nodes, before.nodes)
	registry, busiestMember := total(r.members, before.members)
	calls, _ := rise("grpc_server_started_total")
	_, writes := rise("etcd_server_proposals_committed_total")
	syncing, _ := rise("etcd_disk_wal_fsync_duration_seconds_sum")
	syncs, _ := rise("etcd_disk_wal_fsync_duration_seconds_count")
	size := 0.0
	for _, now := range r.etcd {
		size = max(size, now["etcd_mvcc_db_total_size_in_bytes"])
	}
	text := fmt.Sprintf("  a node: %.1f MiB (most %.0f), %.1f sockets (%d), %.2f%% of a core, %.1f kB/s, %.0f packets/s\n",
		nodes.memory/n, busiestNode.memory, float64(nodes.sockets)/n, busiestNode.sockets, 100*nodes.cpu/n,
		float64(r.loopback.TxBytes-before.loopback.TxBytes)/1e3/seconds/n, float64(r.loopback.TxPackets-before.loopback.TxPackets)/seconds/n)
	text += fmt.Sprintf("  registry: %.0f calls/s, %.0f writes/s, %.2f cores (most %.2f), %.0f MiB, file %.0f MiB, sync %.1f ms\n",
		calls/seconds, writes/seconds, registry.cpu, busiestMember.cpu, busiestMember.memory, size/(1<<20), 1e3*syncing/math.Max(syncs, 1))
	if len(r.catalog) > 0 && len(r.nodes) == len(before.nodes) {
		counted := func(name string) float64 {
			metric := "torpor_catalog_" + name + "_total"
			return r.catalog[metric] - before.catalog[metric]
		}
		text += fmt.Sprintf("  catalog: %.1f segments/s, %.1f kB/s, %.0f snapshots, %.0f takeovers\n",
			counted("segments")/seconds, counted("stored_bytes")/1e3/seconds, counted("snapshots"), counted("takeovers"))
	}

	events := map[string]int{}
	log, _ := io.ReadAll(io.NewSectionReader(r.f.log, before.logged, r.logged-before.logged))
	for _, match := range logMessage.FindAllSubmatch(log, -1) {
		events[strconv.Quote(string(match[1]))]++
	}
	for event, metric := range map[string]string{"elections": "etcd_server_leader_changes_seen_total",
		"compactions": "etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_count", "snapshots sent": "etcd_network_snapshot_send_success"} {
		if _, most := rise(metric); most > 0 {
			events[event] = int(most)
		}
	}
	if len(events) > 0 {
		text += "  " + strings.TrimPrefix(counts(events), "; ") + "\n"
	}
	return text
}
