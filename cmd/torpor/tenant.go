package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() {
	register("", group("tenant", "Manage tenants, their quotas and their usage"))
	register("tenant", tenantCreateCommand, tenantSetCommand, tenantListCommand, tenantShowCommand, tenantDeleteCommand)
	register("template", templateShareCommand, templateUnshareCommand)
}

// quota is the value of a flag that sets a quota. It stays nil unless the flag is given.
type quota struct{ value **int64 }

func (quota) Type() string   { return "quota" }
func (quota) String() string { return "" }

func (q quota) Set(text string) error {
	var n size
	if text != "none" && n.Set(text) != nil {
		return errors.New("write an amount above zero, such as 100 or 20GiB, or else none")
	}
	*q.value = new(int64(n))
	return nil
}

// tenantFlags adds the flags for a tenant's settings. The function that it returns reads them.
func tenantFlags(cmd *cobra.Command) func() client.TenantSettings {
	var s client.TenantSettings
	flags := cmd.Flags()
	flags.Var(quota{&s.Quotas.Actors}, "actors", "the most actors that it may have, or none")
	flags.Var(quota{&s.Quotas.Stored}, "stored", "the most bytes that it may store, or none")
	flags.Var(quota{&s.Quotas.Workers}, "workers", "the most workers that it may use at once, or none")
	flags.Var((*size)(&s.Limits.Memory), "memory", "the most memory that it may give an actor (at first 8GiB)")
	flags.Var((*size)(&s.Limits.Disk), "disk", "the most disk that it may give an actor (at first 32GiB)")
	flags.Float64Var(&s.Limits.CPUs, "cpus", 0, "the most processors that it may give an actor (at first 8)")
	flags.StringArrayVar(&s.Limits.AllowEgress, "allow-egress", nil,
		"a `HOST[:PORT]` that its templates and webhook may reach (at first *); may be repeated. '' allows nothing")
	privilegedFlag(flags, &s.Limits, "let its actors be privileged, if you trust it. =false takes that away from those that run too")
	flags.Lookup("memory").DefValue = ""
	flags.Lookup("disk").DefValue = ""
	return func() client.TenantSettings {
		s.Limits.AllowEgress = slices.DeleteFunc(s.Limits.AllowEgress, func(entry string) bool { return entry == "" })
		return s
	}
}

func tenantCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create NAME [flags]", Short: "Make a tenant, which owns all the names that begin with NAME-", Args: takes(1)}
	cmd.Example = "  torpor tenant create acme --actors 1000 --stored 100GiB --workers 16"
	settings := tenantFlags(cmd)
	// --adopt turns a prefix that is in use into a tenant. It is off so that a new customer cannot be given another's actors by
	// a slip. Turn it on to move from tokens for a prefix. It has no gain to measure. See journal/tenants.md.
	adopt := cmd.Flags().Bool("adopt", false, "give it the actors and templates that have such names already")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		create := c.CreateTenant
		if *adopt {
			create = c.AdoptPrefix
		}
		t, err := create(cmd.Context(), args[0], settings())
		return says(t, "Created tenant %s. Give it a token with: torpor token create --tenant %[1]s", args[0]), err
	})
}

func tenantSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set NAME [flags]", Short: "Change a tenant's quotas and limits", Args: takes(1)}
	cmd.Example = "  torpor tenant set acme --workers 32 --stored none"
	settings := tenantFlags(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if reflect.ValueOf(settings()).IsZero() {
			return result{}, usageError("give a quota or a limit, such as --actors 1000")
		}
		t, err := c.SetTenant(cmd.Context(), args[0], settings())
		return result{t, func(w io.Writer) { writeTenants(w, t) }}, err
	})
}

func tenantListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tenants, with their quotas and limits", Args: takes(0)}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		tenants, err := c.Tenants(cmd.Context())
		return result{map[string]any{"tenants": tenants}, func(w io.Writer) { writeTenants(w, tenants...) }}, err
	})
}

func writeTenants(w io.Writer, tenants ...client.Tenant) {
	orAny := func(quota int64, shown any) any {
		if quota == 0 {
			return "any"
		}
		return shown
	}
	fmt.Fprintln(w, "NAME\tACTORS\tSTORED\tWORKERS\tMEMORY\tDISK\tCPUS\tEGRESS\tPRIVILEGED")
	for _, t := range tenants {
		q, c := t.Quotas, t.Ceiling
		stored := orAny(q.Stored, (*size)(&q.Stored))
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t", t.Name, orAny(q.Actors, q.Actors), stored, orAny(int64(q.Workers), q.Workers))
		fmt.Fprintf(w, "%v\t%v\t%v\t", (*size)(&c.Memory), (*size)(&c.Disk), c.CPUs)
		fmt.Fprintf(w, "%s\t%t\n", cmp.Or(strings.Join(c.AllowEgress, ","), "-"), c.Privileged)
	}
}

func tenantShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show NAME", Short: "Show a tenant's quotas, and what it has used", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		var shown struct {
			client.Tenant
			Usage client.TenantUsage `json:"usage"`
		}
		var err error
		if shown.Tenant, err = c.Tenant(cmd.Context(), args[0]); err != nil {
			return result{}, err
		}
		progress(cmd).Say("Adding up what %s has used", args[0])
		shown.Usage, err = c.TenantUsage(cmd.Context(), args[0])
		return result{shown, func(w io.Writer) {
			writeTenants(w, shown.Tenant)
			fmt.Fprintf(w, "It has %d actors and %d templates\n", shown.Usage.Actors, shown.Usage.Templates)
			writeUsage(w, shown.Usage.UsageReport)
			if shown.Full {
				fmt.Fprintln(w, "It stores more than its quota, so its actors take no requests")
			}
		}}, err
	})
}

func writeUsage(w io.Writer, u client.Usage) {
	bytes := func(n int64) string { return humanize.IBytes(uint64(n)) }
	fmt.Fprintf(w, "It stores %s. In %d wakes it has used %v of processor time, received %s and sent %s\n",
		bytes(u.Stored), u.Wakes, time.Duration(u.CPU)*time.Millisecond, bytes(u.Received), bytes(u.Sent))
	if !u.LastUse.IsZero() {
		fmt.Fprintf(w, "It was last used at %s\n", localTime(u.LastUse))
	}
}

func tenantDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete an empty tenant, with its tokens, secrets and usage", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		return says(map[string]string{"deleted": args[0]}, "Deleted tenant %s", args[0]), c.DeleteTenant(cmd.Context(), args[0])
	})
}

func templateShareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "share NAME [--pages]", Short: "Let every tenant use a template", Args: takes(1)}
	cmd.Example = "  torpor template share python"
	// --pages is actor.Sharing.SharePages, which says what it gains, why it is off, and when to turn it on. See journal/tenants.md.
	pages := cmd.Flags().Bool("pages", false, "store and cache it once for all. A guest can then tell which of its files other tenants read")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		t, err := c.ShareTemplate(cmd.Context(), args[0], client.Sharing{Shared: true, SharePages: *pages})
		return says(t, "Every tenant may now use %s, and so read its files and variables", args[0]), err
	})
}

func templateUnshareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unshare NAME", Short: "Make a template private to its owner again", Args: takes(1)}
	cmd.Example = "  torpor template unshare python"
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		t, err := c.ShareTemplate(cmd.Context(), args[0], client.Sharing{})
		return says(t, "Template %s is private. Others keep what they have made of it", args[0]), err
	})
}
