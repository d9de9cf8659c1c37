package admin

import (
	"net/http"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// addCommandOperations returns operations with one for each action that sets state.
func addCommandOperations(operations map[string]operation) map[string]operation {
	for _, action := range protocol.ListActions() {
		if !action.GetSpec().SetsState {
			continue
		}
		parameters := ListCommandParameters(action)
		operations[string(action)] = operation{http.MethodPost, parameters, func(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
			if command, err := parseCommand(action, parameters, values); err != nil {
				done(nil, err)
			} else {
				core.RunCommand(values[0], command, forwardTo[wire.Enforcement](done), checkClient)
			}
		}}
	}
	return operations
}

// ListCommandParameters returns those of the operation for action, in order.
func ListCommandParameters(action protocol.CommandAction) []string {
	parameters, spec := []string{"room"}, action.GetSpec()
	if spec.TakesIdentity {
		parameters = append(parameters, "identity")
	}
	switch {
	case spec.TakesSources:
		return append(parameters, "sources")
	case spec.TakesRights:
		return append(parameters, "rights")
	case spec.MaxAttributeBytes > 0:
		return append(parameters, "attributes")
	default:
		return parameters
	}
}

func parseCommand(action protocol.CommandAction, parameters, values []string) (command protocol.Command, refusal *protocol.Error) {
	var err error
	command.Action = action
	for index, value := range values {
		switch parameters[index] {
		case "identity":
			command.Identity = value
		case "sources":
			command.Sources, refusal = parseSources(value)
		case "rights":
			command.Rights, err = protocol.ParseRights(strings.Split(value, ","))
		case "attributes":
			command.Attributes, err = protocol.ParseAttributes(value)
		}
	}
	if err != nil {
		refusal = newBadRequest("%v", err)
	}
	return command, refusal
}

func sendData(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
	core.SendData(values[0], values[2], values[3], values[1], done.sendConfirmation, checkClient)
}
