package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// pathKeyPattern matches the keys whose values are paths.
var pathKeyPattern = regexp.MustCompile(`(_file|_files|_directory)$`)

// applyFile applies every YAML document of content. Relative paths in it are relative to the directory of path.
func (l *Loader) applyFile(path string, content []byte) error {
	lineByKey := map[string]int{}
	applyKey := func(section string, field, value *yaml.Node) error {
		setting, err := l.findSetting(section, field.Value)
		if err != nil {
			return err
		}
		if line, isRepeated := lineByKey[setting.Name]; isRepeated {
			return fmt.Errorf("key %q is already set on line %d", getKey(setting), line)
		}
		lineByKey[setting.Name] = field.Line
		return applyNode(setting, value, filepath.Dir(path))
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := l.visitKeys(document.Content[0], applyKey); err != nil {
			return err
		}
	}
}

// visitKeys calls visit for each key of each section of root, and adds the line to its error.
func (l *Loader) visitKeys(root *yaml.Node, visit func(section string, field, value *yaml.Node) error) error {
	return visitMapping(root, "the file", func(name, fields *yaml.Node) error {
		section := strings.ToLower(name.Value)
		if len(l.listKeys(section)) == 0 {
			return fmt.Errorf("line %d: unknown key %q; the sections are node, log, secrets, store, gateway, sfu and webhook", name.Line, name.Value)
		}
		return visitMapping(fields, "section "+section, func(field, value *yaml.Node) error {
			if err := visit(section, field, value); err != nil {
				return fmt.Errorf("line %d: %w", field.Line, err)
			}
			return nil
		})
	})
}

func visitMapping(mapping *yaml.Node, description string, visit func(key, value *yaml.Node) error) error {
	if mapping.Alias != nil {
		mapping = mapping.Alias
	}
	if mapping.ShortTag() == "!!null" {
		return nil
	}
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must consist of \"key: value\" lines", mapping.Line, description)
	}
	for index := 0; index < len(mapping.Content); index += 2 {
		if err := visit(mapping.Content[index], mapping.Content[index+1]); err != nil {
			return err
		}
	}
	return nil
}

// applyNode sets a key from its YAML value. A key without a value keeps its default.
func applyNode(setting *pflag.Flag, value *yaml.Node, baseDirectory string) error {
	if value.ShortTag() == "!!null" {
		return nil
	}
	var text string
	var values []string
	_, isList := setting.Value.(pflag.SliceValue)
	if value.Decode(&text) == nil {
		values = splitValues(setting, text)
	} else if !isList || value.Decode(&values) != nil {
		return fmt.Errorf("%s is a list or a mapping, expected %s", getKey(setting), typeDescriptions[setting.Value.Type()])
	}
	for index, item := range values {
		values[index] = resolvePath(setting, strings.TrimSpace(item), baseDirectory)
	}
	return applyValues(setting, values)
}

// resolvePath puts baseDirectory before a value that is a relative path.
func resolvePath(setting *pflag.Flag, value, baseDirectory string) string {
	if value == "" || !pathKeyPattern.MatchString(getKey(setting)) || filepath.IsAbs(value) {
		return value
	}
	return filepath.Join(baseDirectory, value)
}

// WriteYAML writes the current value of every key as a commented configuration file.
// Its paths are absolute, so that it can be saved in any directory.
func (l *Loader) WriteYAML(output io.Writer) error {
	workingDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	root := &yaml.Node{Kind: yaml.MappingNode}
	var sectionName string
	var section *yaml.Node
	l.settings.VisitAll(func(setting *pflag.Flag) {
		name, field, _ := strings.Cut(getKey(setting), ".")
		if name != sectionName {
			sectionName, section = name, &yaml.Node{Kind: yaml.MappingNode}
			root.Content = append(root.Content, newStringNode(name), section)
		}
		key := newStringNode(field)
		key.HeadComment = setting.Usage
		section.Content = append(section.Content, key, newValueNode(setting, workingDirectory))
	})
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(root), encoder.Close())
}

func newValueNode(setting *pflag.Flag, workingDirectory string) *yaml.Node {
	value := setting.Value
	if list, isList := value.(pflag.SliceValue); isList {
		sequence := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
		for _, item := range list.GetSlice() {
			sequence.Content = append(sequence.Content, newStringNode(resolvePath(setting, item, workingDirectory)))
		}
		return sequence
	}
	if value.Type() == "string" {
		return newStringNode(resolvePath(setting, value.String(), workingDirectory))
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Value: value.String()}
}

func newStringNode(text string) *yaml.Node {
	node := &yaml.Node{}
	node.SetString(text)
	return node
}
