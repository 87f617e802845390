package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/telemetry/logging"
)

// size is a flag that takes a number of bytes, such as 8GiB.
type size int64

func (s *size) Type() string { return "size" }

// String uses the largest unit that gives the exact size, because `torpor up` passes the text on to its nodes.
func (s *size) String() string {
	n := int64(*s)
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for n != 0 && n%1024 == 0 && len(units) > 1 {
		n /= 1024
		units = units[1:]
	}
	return fmt.Sprint(n, units[0])
}

// inThousands matches a size whose commas can only part thousands.
var inThousands = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d*)?[^\d,]*$`)

func (s *size) Set(text string) error {
	if strings.Contains(text, ",") && !inThousands.MatchString(text) { // The parser drops every comma.
		return errors.New("write a fraction with a point, such as 1.5GiB")
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64 {
		return errors.New("write a size above zero, such as 512MiB or 8GiB")
	}
	*s = size(n)
	return nil
}

// secretFlag adds --secret-file, and returns a function that derives the cluster's keys.
func secretFlag(cmd *cobra.Command) func() (*trust.Keys, error) {
	file := cmd.Flags().String("secret-file", "", "`file` that holds the cluster's secret (default: $TORPOR_SECRET holds it)")
	return func() (*trust.Keys, error) {
		secret := os.Getenv("TORPOR_SECRET")
		if *file != "" {
			data, err := os.ReadFile(*file)
			if err != nil {
				return nil, fmt.Errorf("read --secret-file: %w", err)
			}
			// The bit 0o004 lets every user read the file.
			if info, err := os.Stat(*file); err == nil && info.Mode().IsRegular() && info.Mode()&0o004 != 0 {
				slog.Warn("every user of this machine can read the cluster's secret: chmod 600 it", "file", *file)
			}
			secret = string(data)
		} else if secret == "" {
			return nil, errors.New("no secret: give --secret-file or set TORPOR_SECRET (`torpor secret new` makes one for a new cluster)")
		}
		keys, err := trust.New(strings.TrimSpace(secret))
		if err != nil {
			return nil, err
		}
		if mark := keys.CheckUnmarked(); mark != nil {
			slog.Warn("the cluster may refuse this secret", "error", mark)
		}
		return keys, nil
	}
}

func newLog() *slog.Logger { return logging.New(os.Stderr) }
