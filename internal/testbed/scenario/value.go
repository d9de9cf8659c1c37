package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// value is a YAML node with its key path. Its readers record the first error in
// *firstError and then return a zero value, so that callers need not check each one.
type value struct {
	node       *yaml.Node
	path       string
	firstError *error
}

func (v value) fail(format string, arguments ...any) {
	if *v.firstError == nil {
		*v.firstError = fmt.Errorf("%s%w", v.formatMessage(""), fmt.Errorf(format, arguments...))
	}
}

// formatMessage puts the value's line and key in front of message.
func (v value) formatMessage(message string) string {
	return fmt.Sprintf("line %d: %s: %s", v.node.Line, strings.TrimPrefix(v.path, "."), message)
}

func (v value) newChild(node *yaml.Node, pathSuffix string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node, v.path + pathSuffix, v.firstError}
}

type mapEntry struct{ key, value value }

// listEntries returns a mapping's entries in file order, with merge keys ("<<") expanded.
func (v value) listEntries() []mapEntry { return v.listMergedEntries(map[*yaml.Node]bool{}) }

func (v value) listMergedEntries(visited map[*yaml.Node]bool) []mapEntry {
	if v.node.Tag == "!!null" || visited[v.node] {
		return nil
	}
	visited[v.node] = true
	if v.node.Kind != yaml.MappingNode {
		v.fail("expected a mapping of keys to values")
		return nil
	}
	var entries, merged []mapEntry
	seen := map[string]bool{}
	isNew := func(key value) bool {
		name := strings.ToLower(key.node.Value)
		wasSeen := seen[name]
		seen[name] = true
		return !wasSeen
	}
	for pair := range slices.Chunk(v.node.Content, 2) {
		if pair[0].Tag == "!!merge" {
			sources := []value{v.newChild(pair[1], "")}
			if sources[0].node.Kind == yaml.SequenceNode {
				sources = sources[0].listItems()
			}
			for _, source := range sources {
				merged = append(merged, source.listMergedEntries(visited)...)
			}
			continue
		}
		entry := mapEntry{v.newChild(pair[0], "."+pair[0].Value), v.newChild(pair[1], "."+pair[0].Value)}
		if !isNew(entry.key) {
			entry.key.fail("duplicate key %q", pair[0].Value)
		}
		entries = append(entries, entry)
	}
	return append(entries, slices.DeleteFunc(merged, func(entry mapEntry) bool { return !isNew(entry.key) })...)
}

// fields maps each key of a mapping to its reader.
type fields map[string]func(value)

// readFields calls the reader of each key and returns the values by key.
func (v value) readFields(readers fields, requiredKeys ...string) map[string]value {
	present := map[string]value{}
	for _, entry := range v.listEntries() {
		name := strings.ToLower(entry.key.node.Value)
		read, isKnown := readers[name]
		if !isKnown {
			entry.key.fail("unknown key %q; expected one of %s", entry.key.node.Value, strings.Join(slices.Sorted(maps.Keys(readers)), ", "))
			continue
		}
		present[name] = entry.value
		read(entry.value)
	}
	for _, name := range requiredKeys {
		if _, isPresent := present[name]; !isPresent {
			v.newChild(v.node, "."+name).fail("required key is missing")
		}
	}
	return present
}

// assign returns a field reader that stores the result of read in target.
func assign[T any](target *T, read func(value) T) func(value) {
	return func(v value) { *target = read(v) }
}

func (v value) listItems() []value {
	if v.node.Kind != yaml.SequenceNode {
		if v.node.Tag != "!!null" {
			v.fail("expected a list")
		}
		return nil
	}
	items := make([]value, len(v.node.Content))
	for index, node := range v.node.Content {
		items[index] = v.newChild(node, fmt.Sprintf("[%d]", index))
	}
	return items
}

// readPair returns the items of a two-element list, whose syntax is form.
func (v value) readPair(form string) (first, second value) {
	if v.node.Kind != yaml.SequenceNode || len(v.node.Content) != 2 {
		v.fail("expected %s", form)
		return v, v
	}
	items := v.listItems()
	return items[0], items[1]
}
