package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

func init() { register("secret", secretSetCommand, secretListCommand, secretDeleteCommand) }

func ownerFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("owner", "", "for an admin: the secrets of the tokens for `prefix:TEXT` or actor:ID, and not the admins' own; "+
		"deleted lists those of deleted actors")
}

func secretSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Store or replace a key that nodes add to guests' requests. Its value is read from standard input",
		Args:  takes(1),
	}
	owner := ownerFlag(cmd)
	var value string
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		value, err = readSecretValue(cmd)
		return err
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		secret, err := c.SecretsOf(*owner).Set(cmd.Context(), args[0], value)
		return says(secret, "Set secret %s, version %d. An --egress-header can name it as ${secrets.%[1]s}", secret.Name, secret.Version), err
	})
}

// readSecretValue reads standard input, with no echo if that is a terminal. An argument would show in ps and in the shell's history.
func readSecretValue(cmd *cobra.Command) (string, error) {
	if file, ok := cmd.InOrStdin().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		fmt.Fprint(cmd.ErrOrStderr(), "Value: ")
		defer fmt.Fprintln(cmd.ErrOrStderr())
		value, err := term.ReadPassword(int(file.Fd()))
		return string(value), err
	}
	value, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), 1<<20))
	if err == nil {
		value, err = textfile.Decode(value)
	}
	return strings.TrimSpace(string(value)), err
}

func secretListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the keys that nodes add to guests' requests, without their values", Args: takes(0)}
	owner := ownerFlag(cmd)
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		secrets, err := c.SecretsOf(*owner).List(cmd.Context())
		return result{map[string]any{"secrets": secrets}, func(w io.Writer) {
			showsOwners := *owner == "deleted"
			if showsOwners {
				fmt.Fprint(w, "OWNER\t")
			}
			fmt.Fprintln(w, "NAME\tVERSION\tUPDATED")
			for _, s := range secrets {
				if showsOwners {
					fmt.Fprintf(w, "%s/%s\t", s.Owner, s.Life)
				}
				fmt.Fprintf(w, "%s\t%d\t%s\n", s.Name, s.Version, localTime(s.Updated))
			}
		}}, err
	})
}

func secretDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete such a key. Guests' requests that need it are then refused", Args: takes(1)}
	owner := ownerFlag(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.SecretsOf(*owner).Delete(cmd.Context(), args[0])
		return says(map[string]string{"deleted": args[0]}, "Deleted secret %s", args[0]), err
	})
}

// headerList is the value of the flag --egress-header. An empty argument adds nothing, but leaves a list that is not nil.
type headerList []client.EgressHeader

const headerUsage = "add a header to HTTPS requests, as `'HOST=NAME: VALUE'`, where VALUE has ${secrets.NAME}; may be repeated"

func (l *headerList) Type() string { return "header" }

func (l *headerList) Set(text string) error {
	if *l == nil {
		*l = headerList{}
	}
	if text == "" {
		return nil
	}
	host, header, _ := strings.Cut(text, "=")
	name, value, ok := strings.Cut(header, ":")
	if !ok {
		return usageError("write it in single quotes, as in 'api.example.com=Authorization: Bearer ${secrets.example}'")
	}
	*l = append(*l, client.EgressHeader{Host: host, Name: name, Value: strings.TrimSpace(value)})
	return nil
}

func (l *headerList) String() string {
	var entries []string
	for _, h := range *l {
		value := h.Value
		if value == "" {
			value = "(hidden)"
		}
		entries = append(entries, fmt.Sprintf("%s=%s: %s", h.Host, h.Name, value))
	}
	return strings.Join(entries, ", ")
}
