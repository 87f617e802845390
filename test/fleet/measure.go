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

// A reading is the fleet at one instant, as the kernel sees it and as its processes count.
type reading struct {
	f        *fleet
	at       time.Time
	nodes    map[int]usage              // nodes is keyed by pid.
	members  map[int]usage              // members is keyed by pid.
	servers  map[int]usage              // servers is keyed by pid.
	etcd     map[int]map[string]float64 // etcd has each member's metrics, by pid.
	loopback procfs.NetDevLine
	machine  procfs.CPUStat     // machine is the time of all the processors.
	logged   int64              // logged is the length of the fleet's log.
	catalog  map[string]float64 // catalog has the nodes' metrics, summed. See scrapeNodes.
}

// usage is what one process uses.
type usage struct {
	cpu     float64 // cpu is in seconds, or in cores once it has been divided by a time.
	memory  float64 // memory is in MiB. It leaves out the program's text and the database's pages.
	sockets int
}

func (f *fleet) measure() reading {
	r := reading{f: f, at: time.Now(), nodes: usages(f.nodes), members: usages(f.members), etcd: map[int]map[string]float64{}}
	for i, m := range f.members {
		r.etcd[m.Process.Pid] = scrape(i)
	}
	r.servers = usages(f.servers)
	r.catalog = f.scrapeNodes()
	own, _ := procfs.Self()
	devices, _ := own.NetDev()
	r.loopback = devices["lo"]
	kernel, _ := procfs.NewDefaultFS()
	stat, _ := kernel.Stat()
	r.machine = stat.CPUTotal
	r.logged, _ = f.log.Seek(0, io.SeekEnd)
	return r
}

// usages returns the usage of each process, by pid. A process that has gone has zeros.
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
		all[p.Process.Pid] = usage{
			cpu:     stat.CPUTime(),
			memory:  float64(status.RssAnon) / (1 << 20),
			sockets: strings.Count(strings.Join(files, ""), "socket:"),
		}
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

// addMetrics adds each series of a page in Prometheus's text format to the sum for its name.
func addMetrics(sums map[string]float64, text io.Reader) {
	for lines := bufio.NewScanner(text); lines.Scan(); {
		line := lines.Text()
		value, _ := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64)
		name := line[:strings.IndexAny(line+" ", "{ ")]
		sums[name] += value
	}
}

// logMessage finds the first 50 characters of a log line's message.
var logMessage = regexp.MustCompile(`msg="([^"]{0,50})`)

// since describes the rates since an earlier reading, and the levels as they are now.
func (r reading) since(before reading) string {
	p := period{before: before, after: r, seconds: r.at.Sub(before.at).Seconds()}
	return p.describeNodes() + p.describeRegistry() + p.describeCatalog() + r.f.writer.report() + p.describeMachine() + p.describeEvents()
}

// A period is the time between two readings.
type period struct {
	before, after reading
	seconds       float64
}

// total returns the sum of some processes' usage, and the most that any one has of each part. The CPU time is in cores.
func (p period) total(before, after map[int]usage) (sum, most usage) {
	for pid, u := range after {
		cores := (u.cpu - before[pid].cpu) / p.seconds
		sum = usage{sum.cpu + cores, sum.memory + u.memory, sum.sockets + u.sockets}
		most = usage{max(most.cpu, cores), max(most.memory, u.memory), max(most.sockets, u.sockets)}
	}
	return sum, most
}

// rise returns how much a metric of etcd has grown on all members together, and on the one where it grew most.
func (p period) rise(metric string) (sum, most float64) {
	for pid, after := range p.after.etcd {
		before, ok := p.before.etcd[pid]
		if !ok {
			continue // A member that has restarted counts its old log again.
		}
		growth := after[metric] - before[metric]
		sum += growth
		most = max(most, growth)
	}
	return sum, most
}

func (p period) describeNodes() string {
	n := float64(max(len(p.after.nodes), 1))
	all, busiest := p.total(p.before.nodes, p.after.nodes)
	kilobytes := float64(p.after.loopback.TxBytes-p.before.loopback.TxBytes) / 1e3
	packets := float64(p.after.loopback.TxPackets - p.before.loopback.TxPackets)
	return fmt.Sprintf("  a node: %.1f MiB (most %.0f), %.1f sockets (%d), %.2f%% of a core, %.1f kB/s, %.0f packets/s\n",
		all.memory/n, busiest.memory, float64(all.sockets)/n, busiest.sockets, 100*all.cpu/n, kilobytes/p.seconds/n, packets/p.seconds/n)
}

func (p period) describeRegistry() string {
	all, busiest := p.total(p.before.members, p.after.members)
	calls, _ := p.rise("grpc_server_started_total")
	_, writes := p.rise("etcd_server_proposals_committed_total") // Every member commits every write.
	syncSeconds, _ := p.rise("etcd_disk_wal_fsync_duration_seconds_sum")
	syncs, _ := p.rise("etcd_disk_wal_fsync_duration_seconds_count")
	fileBytes := 0.0
	for _, metrics := range p.after.etcd {
		fileBytes = max(fileBytes, metrics["etcd_mvcc_db_total_size_in_bytes"])
	}
	return fmt.Sprintf("  registry: %.0f calls/s, %.0f writes/s, %.2f cores (most %.2f), %.0f MiB, file %.0f MiB, sync %.1f ms\n",
		calls/p.seconds, writes/p.seconds, all.cpu, busiest.cpu, busiest.memory, fileBytes/(1<<20), 1e3*syncSeconds/math.Max(syncs, 1))
}

// describeMachine tells whether the fleet has run out of processors, as a real one would not.
func (p period) describeMachine() string {
	idle := p.after.machine.Idle + p.after.machine.Iowait - p.before.machine.Idle - p.before.machine.Iowait
	stolen := p.after.machine.Steal - p.before.machine.Steal
	servers, _ := p.total(p.before.servers, p.after.servers)
	return fmt.Sprintf("  machine: %.1f cores idle, %.1f taken by its host, %.1f by the store\n",
		idle/p.seconds, stolen/p.seconds, servers.cpu)
}

// describeCatalog returns nothing if the nodes were not scraped, or if their number has changed.
func (p period) describeCatalog() string {
	if len(p.after.catalog) == 0 || len(p.after.nodes) != len(p.before.nodes) {
		return ""
	}
	counted := func(name string) float64 {
		metric := "torpor_catalog_" + name + "_total"
		return p.after.catalog[metric] - p.before.catalog[metric]
	}
	return fmt.Sprintf("  catalog: %.1f segments/s, %.1f kB/s, %.0f snapshots, %.0f takeovers\n",
		counted("segments")/p.seconds, counted("stored_bytes")/1e3/p.seconds, counted("snapshots"), counted("takeovers"))
}

// etcdEvents maps each rare event of the registry to the metric that counts it.
var etcdEvents = map[string]string{
	"elections":      "etcd_server_leader_changes_seen_total",
	"compactions":    "etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_count",
	"snapshots sent": "etcd_network_snapshot_send_success",
}

// describeEvents counts each message that the processes have logged, and each rare event of the registry.
func (p period) describeEvents() string {
	events := map[string]int{}
	log, _ := io.ReadAll(io.NewSectionReader(p.after.f.log, p.before.logged, p.after.logged-p.before.logged))
	for _, match := range logMessage.FindAllSubmatch(log, -1) {
		events[strconv.Quote(string(match[1]))]++
	}
	for event, metric := range etcdEvents {
		if _, most := p.rise(metric); most > 0 {
			events[event] = int(most)
		}
	}
	if len(events) == 0 {
		return ""
	}
	return "  " + strings.TrimPrefix(counts(events), "; ") + "\n"
}
