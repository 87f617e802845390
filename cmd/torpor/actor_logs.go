package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorLogsCommand) }

func actorLogsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs ID", Short: "Show an actor's latest stdout and stderr, without waking it", Args: takes(1)}
	follow := cmd.Flags().BoolP("follow", "f", false, "go on until Ctrl-C, or until the actor is deleted")
	tail := cmd.Flags().IntP("tail", "n", -1, "begin with the last `N` lines; -1 is all that is kept")
	raw := cmd.Flags().Bool("raw", false, "pass on control characters, with which the actor can command your terminal")
	withClient(cmd, func(c *client.Client, args []string) (result, error) {
		text, err := c.Logs(cmd.Context(), args[0], *tail, *follow)
		if err != nil {
			return result{}, err
		}
		defer text.Close()
		out := cmd.OutOrStdout()
		switch {
		case wantsJSON(cmd):
			err = copyLinesAsJSON(out, text)
		case *raw:
			_, err = io.Copy(out, text)
		default: // into a pipe too, which often ends at a terminal
			err = copyHarmless(out, text)
		}
		if err != nil && cmd.Context().Err() == nil {
			return result{}, fmt.Errorf("the output was broken off: %w", err)
		}
		return result{}, nil
	})
	return cmd
}

// copyHarmless spells out what a terminal would obey, or could be misled by.
func copyHarmless(to io.Writer, from io.Reader) error {
	r, w := bufio.NewReader(from), bufio.NewWriter(to)
	for {
		c, _, err := r.ReadRune() // a byte that is not UTF-8 becomes U+FFFD
		switch {
		case err == io.EOF:
			return w.Flush()
		case err != nil:
			w.Flush()
			return err
		case c == '\r' && r.Buffered() > 0 && nextIs(r, '\n'):
		case c == '\n', c == '\t':
			w.WriteRune(c)
		case c < utf8.RuneSelf && unicode.IsControl(c):
			fmt.Fprintf(w, `\x%02x`, c)
		case unicode.IsControl(c), unicode.Is(unicode.Bidi_Control, c):
			fmt.Fprintf(w, `\u%04x`, c)
		default:
			w.WriteRune(c)
		}
		if r.Buffered() == 0 {
			if err := w.Flush(); err != nil {
				return err
			}
		}
	}
}

func nextIs(r *bufio.Reader, c byte) bool {
	next, _ := r.Peek(1)
	return len(next) == 1 && next[0] == c
}

// copyLinesAsJSON writes {"text": LINE} for each line. A long one comes in parts.
func copyLinesAsJSON(to io.Writer, from io.Reader) error {
	for r := bufio.NewReaderSize(from, 64<<10); ; {
		line, err := r.ReadSlice('\n')
		if len(line) > 0 {
			if err := json.NewEncoder(to).Encode(map[string]string{"text": string(line)}); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		} else if err != nil && err != bufio.ErrBufferFull {
			return err
		}
	}
}
