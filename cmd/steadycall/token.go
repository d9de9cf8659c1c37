package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

type tokenOptions struct {
	claims      protocol.AccessClaims
	rights      []string
	lifetime    time.Duration
	isAdmin     bool
	gatewayURLs []string
}

func newTokenCommand() *cobra.Command {
	var options tokenOptions
	command := &cobra.Command{
		Use:   "token",
		Short: "Mint an access token for one room and identity, or an admin token",
		Example: `  steadycall token -c steadycall.yaml --room standup --identity ada --url https://meet.example.com
  steadycall token -c steadycall.yaml --admin`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.claims.Room, "room", "", "Room that the token admits to.")
	flags.StringVar(&options.claims.Identity, "identity", "", "Identity of the holder. A second join with the same identity replaces the first.")
	flags.StringVar(&options.claims.Name, "name", "", "Display name. Default: the holder chooses one.")
	flags.StringSliceVar(&options.rights, "rights", []string{"publish", "subscribe", "data"}, "What the holder may do: any of publish, subscribe, data and host.")
	flags.BoolVar(&options.claims.IsAudience, "audience", false, "Make the holder part of the audience, which other clients only count. The default rights then lack publish.")
	flags.BoolVar(&options.claims.MustWait, "must-wait", false, "Make the holder wait until a host admits it, also before the first host has joined.")
	flags.IntVar(&options.claims.SizeHint, "size-hint", 0, "Expected number of members, which guides the room's placement.")
	flags.StringVar(&options.claims.Region, "region", "", "Region that the holder is nearest to. Default: that of the gateway.")
	flags.DurationVar(&options.lifetime, "ttl", time.Hour, "How long the token is valid. A call outlives its token.")
	flags.StringSliceVar(&options.gatewayURLs, "url", nil, "Print a meeting link to these gateways instead of the bare token.")
	flags.BoolVar(&options.isAdmin, "admin", false, "Mint a token for the server API and the status page.")
	for _, accessFlag := range []string{"room", "name", "rights", "audience", "must-wait", "size-hint", "region", "url"} {
		command.MarkFlagsMutuallyExclusive("admin", accessFlag)
	}
	source := addConfigFlags(command, "secrets.token_key_files")
	command.RunE = func(command *cobra.Command, _ []string) error {
		keyring, err := source.loadKeyring()
		if err != nil {
			return err
		}
		if options.claims.IsAudience && !flags.Changed("rights") {
			options.rights = []string{"subscribe", "data"}
		}
		token, err := options.mintToken(keyring)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	}
	return command
}

func (o *tokenOptions) mintToken(keyring *protocol.Keyring) (string, error) {
	if o.lifetime < time.Second {
		return "", fmt.Errorf("--ttl is %s, expected at least 1s", o.lifetime)
	}
	expiry := time.Now().Add(o.lifetime)
	if o.isAdmin {
		return keyring.SignAdminToken(cmp.Or(o.claims.Identity, "admin"), expiry), nil
	}
	if o.claims.Room == "" || o.claims.Identity == "" {
		return "", errors.New("--room and --identity are required, unless --admin is set")
	}
	for index, text := range o.gatewayURLs {
		o.gatewayURLs[index] = strings.TrimSpace(text)
		parsed, err := url.Parse(o.gatewayURLs[index])
		// The first URL serves the page. The others are only dialled for signalling.
		if err != nil || parsed.Host == "" || strings.ContainsAny(text, "?#") ||
			parsed.Scheme != "http" && parsed.Scheme != "https" && (index == 0 || parsed.Scheme != "ws" && parsed.Scheme != "wss") {
			return "", fmt.Errorf("--url has %q, expected an http or https URL with a host and no query, such as https://meet.example.com", text)
		}
	}
	var err error
	if o.claims.Rights, err = protocol.ParseRights(o.rights); err != nil {
		return "", fmt.Errorf("--%w", err)
	}
	token, err := keyring.SignAccessToken(o.claims, expiry)
	if err == nil && len(o.gatewayURLs) > 0 {
		token = devcluster.FormatMeetingLink(o.gatewayURLs[0], o.gatewayURLs, token)
	}
	return token, err
}
