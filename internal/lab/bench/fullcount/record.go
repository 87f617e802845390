package fullcount

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// record is what one machine did and saw in one step. No record replaces another, so a step that is run again hides nothing.
type record struct {
	Plan  Plan      `json:"plan"`
	Place int       `json:"place"`
	Step  string    `json:"step"`
	Began time.Time `json:"began"`
	Error string    `json:"error,omitempty"`

	Cores int `json:"cores"`
	// DiskUsed is the most that was seen in use, of DiskSize, on the disk that has the machine's folder.
	DiskUsed int64 `json:"disk_used"`
	DiskSize int64 `json:"disk_size"`
	// Dead has the roles of the machine's processes that did not run at the step's end.
	Dead []string `json:"dead,omitempty"`

	// Tally is set on a client.
	Tally *bench.Tally `json:"tally,omitempty"`

	// The other fields are of the step "load". Only a client has Played, and only the first has the History.
	Load    *bench.Load      `json:"load,omitempty"`
	Played  *bench.Played    `json:"played,omitempty"`
	History *checker.History `json:"history,omitempty"`
	// Use has an entry for each of the load's parts.
	Use []processorUse `json:"use,omitempty"`
	// Faults are those that the machine did to itself, or that the first client saw the operator do. Their spans count from the load's start.
	Faults []checker.Fault `json:"faults,omitempty"`
}

const recordSuffix = ".json.gz"

// write adds the record to a folder, whole or not at all.
func (r *record) write(dir string) error {
	path := filepath.Join(dir, fmt.Sprintf("%s-%d-%s%s", nameOf(r.Place), r.Began.UnixMilli(), r.Step, recordSuffix))
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(f)
	if err := errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), f.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(f.Name(), path)
}

func readRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	unpacked, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	r := new(record)
	return r, json.NewDecoder(unpacked).Decode(r)
}

// readRecords returns the records anywhere under some folders, oldest first. One that was fetched twice is returned once.
func readRecords(dirs []string) (records []*record, err error) {
	seen := map[string]bool{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) || seen[entry.Name()] {
			return err
		}
		seen[entry.Name()] = true
		r, err := readRecord(path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if len(records) > 0 && r.Plan != records[0].Plan {
			return fmt.Errorf("%s is of another plan than the records before it: give the records of one run", path)
		}
		records = append(records, r)
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("there is no record under %s", strings.Join(dirs, " or "))
	}
	slices.SortStableFunc(records, func(a, b *record) int { return a.Began.Compare(b.Began) })
	return records, nil
}
