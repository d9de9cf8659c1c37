package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

// adminOptions are the flags of one subcommand of admin.
type adminOptions struct {
	url    string
	isJSON bool
	source *configSource
}

func newAdminCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admin",
		Short: "List rooms, members and nodes, and act on them",
		Long:  "Call the server API of a gateway. The admin token is $STEADYCALL_ADMIN_TOKEN, or else is minted from secrets.token_key_files.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newNodesCommand(),
		newOperationCommand("store-members", "List the members of the store, and whether each serves the gateway", admin.WriteStoreMembers),
		newOperationCommand("takeovers", "List the recent takeovers and planned moves", admin.WriteTakeovers),
		newOperationCommand("rooms", "List the rooms that have members", admin.WriteRooms),
		newOperationCommand("members ROOM", "List the members of a room", admin.WriteRoster),
		newAudienceCommand(),
		newOperationCommand("quality ROOM IDENTITY", "Explain the quality of a member's call", admin.WriteQuality),
		newOperationCommand("calls TEXT", "Find ongoing and recent calls by name, identity or room, and explain each", admin.WriteCalls),
		newOperationCommand("mute ROOM IDENTITY SOURCES", "Turn off a member's sources: any of microphone,camera,screen", admin.WriteConfirmation[wire.Enforcement]),
		newOperationCommand("mute-all ROOM SOURCES", "Turn off those sources of every member", admin.WriteConfirmation[wire.Enforcement]),
		newOperationCommand("remove ROOM IDENTITY", "Remove a member, who cannot resume", admin.WriteConfirmation[wire.Enforcement]),
		newEndCommand(),
		newOperationCommand("drain NODE", "Move a node's calls to other nodes; it takes no new ones until it restarts", admin.WriteDrainStart),
		newSendDataCommand(),
		newRetireCommand(),
		newOperationCommand("generation", "Show the store's generation, and the nodes that are lost or awaited", admin.WriteGeneration),
		newOperationCommand("open-generation", "Assert that every node which has not reported since a loss of the store has ended", admin.WriteGeneration),
		newOperationCommand("accept-earlier-tokens", "Accept access tokens from before the latest loss of the store, revoked ones included", admin.WriteGeneration),
	)
	for action, summary := range actionSummaries {
		usage := string(action) + " " + strings.ToUpper(strings.Join(admin.ListCommandParameters(action), " "))
		command.AddCommand(newOperationCommand(usage, summary, admin.WriteConfirmation[wire.Enforcement]))
	}
	return command
}

var actionSummaries = map[protocol.CommandAction]string{
	protocol.ActionBlock:              "Turn off a member's sources, and keep them off",
	protocol.ActionUnblock:            "Let a member turn those sources on again",
	protocol.ActionBlockAll:           "Block sources of every member but the hosts, and of those who join later",
	protocol.ActionUnblockAll:         "End every block of those sources",
	protocol.ActionPromote:            "Give a member rights: any of publish,subscribe,data,host",
	protocol.ActionDemote:             "Take rights from a member: any of publish,data,host",
	protocol.ActionAdmit:              "Admit a member from the waiting room",
	protocol.ActionAdmitAll:           "Admit every member from the waiting room",
	protocol.ActionRaiseHand:          "Raise a member's hand",
	protocol.ActionLowerHand:          "Lower a member's hand",
	protocol.ActionLowerAllHands:      "Lower every hand",
	protocol.ActionSetAttributes:      "Change a member's attributes by a JSON object; an empty value deletes its key",
	protocol.ActionSetRoomAttributes:  "Change the room's attributes in the same way",
	protocol.ActionLock:               "Refuse new members, except hosts",
	protocol.ActionUnlock:             "Accept new members again",
	protocol.ActionEnableWaitingRoom:  "Make new members wait for their admission, except hosts",
	protocol.ActionDisableWaitingRoom: "Let new members in directly",
	protocol.ActionStartRecording:     "Have a running 'steadycall record' join a room and record it",
	protocol.ActionStopRecording:      "Remove a room's recorder",
}

// newNodesCommand also names the failed members of the store, on the standard error.
func newNodesCommand() *cobra.Command {
	command, options := newCommandWithOptions("nodes", "List the forwarding nodes and their load", admin.WriteNodes)
	command.PostRunE = func(command *cobra.Command, _ []string) error {
		token, err := options.getToken()
		var members []store.MemberStatus
		if err == nil && !options.isJSON {
			// A gateway of an earlier release lacks the operation.
			_ = admin.Client{URL: options.url, Token: token}.Call(command.Context(), &members, "store-members")
		}
		for _, member := range members {
			if !member.IsUp {
				command.PrintErrf("The store member %s does not serve this gateway.\n", member.Address)
			}
		}
		return err
	}
	return command
}

func newAudienceCommand() *cobra.Command {
	command := newOperationCommand("audience ROOM", "List one page of a room's audience", admin.WriteAudiencePage)
	search := command.Flags().String("search", "", "List only members whose identity or name contains this text.")
	hasRaisedHand := command.Flags().Bool("raised-hand", false, "List only members with a raised hand, earliest first.")
	after := command.Flags().Uint64("after", 0, "Continue after the page that has printed this number.")
	callOperation := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return callOperation(command, append(arguments, *search, fmt.Sprint(*hasRaisedHand), fmt.Sprint(*after)))
	}
	return command
}

func newEndCommand() *cobra.Command {
	command := newOperationCommand("end ROOM", "Remove every member of a room", admin.WriteConfirmation[wire.Enforcement])
	revokesTokens := command.Flags().Bool("revoke", false, "Also refuse every token that has been issued for the room.")
	callOperation := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *revokesTokens {
			arguments = append(arguments, "true")
		}
		return callOperation(command, arguments)
	}
	return command
}

func newSendDataCommand() *cobra.Command {
	command := newOperationCommand("send-data ROOM TEXT", "Send a data message to a room's members", admin.WriteConfirmation[struct{}])
	identity := command.Flags().String("identity", "", "Send it only to the member with this identity.")
	topic := command.Flags().String("topic", "", "Topic of the message. The meeting page shows the topic chat.")
	callOperation := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *identity == "" && command.Flags().Changed("identity") {
			return errors.New("--identity is empty; omit it to send to every member")
		}
		return callOperation(command, append(arguments, *identity, *topic))
	}
	return command
}

func newRetireCommand() *cobra.Command {
	command := newOperationCommand("retire [NODE]", "Assert that a lost node, or each lost node of a zone or region, has ended permanently", admin.WriteRetiredNodes)
	zone := command.Flags().String("zone", "", "Retire the nodes of this zone that do not answer, instead of NODE.")
	region := command.Flags().String("region", "", "Retire the nodes of this region that do not answer, instead of NODE.")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments)+min(len(*zone), 1)+min(len(*region), 1) != 1 {
			return fmt.Errorf("the arguments are %q, --zone is %q and --region is %q, expected either one NODE or --zone or --region",
				arguments, *zone, *region)
		}
		return nil
	}
	callOperation := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return callOperation(command, []string{strings.Join(arguments, ""), *zone, *region})
	}
	return command
}

// newOperationCommand returns the command for the operation that usage names, followed by its parameters.
func newOperationCommand[Reply any](usage, summary string, writeReply func(io.Writer, Reply) error) *cobra.Command {
	command, _ := newCommandWithOptions(usage, summary, writeReply)
	return command
}

func newCommandWithOptions[Reply any](usage, summary string, writeReply func(io.Writer, Reply) error) (*cobra.Command, *adminOptions) {
	command := &cobra.Command{Use: usage, Short: summary, Args: func(command *cobra.Command, arguments []string) error {
		if len(arguments) != strings.Count(usage, " ") {
			return fmt.Errorf("the arguments are %q, expected: %s", arguments, command.UseLine())
		}
		return nil
	}}
	var options adminOptions
	command.Flags().StringVar(&options.url, "url", cmp.Or(os.Getenv("STEADYCALL_URL"), "http://127.0.0.1:7880"), "Base URL of a gateway. Default: $STEADYCALL_URL.")
	command.Flags().BoolVar(&options.isJSON, "json", false, "Print the reply as JSON.")
	options.source = addConfigFlags(command, "secrets.token_key_files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		token, err := options.getToken()
		if err != nil {
			return err
		}
		var reply Reply
		err = admin.Client{URL: options.url, Token: token}.Call(command.Context(), &reply, command.Name(), arguments...)
		// A script takes the exit status 0 for an enforced request.
		switch _, isPending := errors.AsType[*admin.PendingError](err); {
		case options.isJSON && (err == nil || isPending):
			return errors.Join(admin.WriteJSON(command.OutOrStdout(), reply), err)
		case err != nil:
			return err
		default:
			return writeReply(command.OutOrStdout(), reply)
		}
	}
	return command, &options
}

func (o *adminOptions) getToken() (string, error) {
	if token := strings.TrimSpace(os.Getenv("STEADYCALL_ADMIN_TOKEN")); token != "" {
		return token, nil
	}
	keyring, err := o.source.loadKeyring()
	if err != nil {
		return "", fmt.Errorf("no admin token: $STEADYCALL_ADMIN_TOKEN is empty, and %w", err)
	}
	return keyring.SignAdminToken(cmp.Or(os.Getenv("USER"), "admin"), time.Now().Add(5*time.Minute)), nil
}
