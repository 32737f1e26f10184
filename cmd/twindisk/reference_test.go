package main

import (
	"encoding"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
)

var updatesReferences = flag.Bool("update", false, "rewrite the generated parts of docs/reference")

// requireGenerated compares the text between the markers for name in a page with expected.
func requireGenerated(t *testing.T, page, name, expected string) {
	path := "../../docs/reference/" + page
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	begin, end := fmt.Sprintf("<!-- generated: %s -->\n", name), "<!-- end of generated text -->"
	before, rest, hasBegin := strings.Cut(string(content), begin)
	actual, after, hasEnd := strings.Cut(rest, end)
	require.True(t, hasBegin && hasEnd, "%s lacks the markers for %s", path, name)
	if *updatesReferences {
		require.NoError(t, os.WriteFile(path, []byte(before+begin+expected+end+after), 0o600))
		return
	}
	require.Equal(t, expected, actual, "run `go test ./cmd/twindisk -run Reference -update`")
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	var text strings.Builder
	for _, command := range newRootCommand().Commands() {
		writeCommand(&text, command, "##")
	}
	requireGenerated(t, "commands.md", "commands", text.String())
}

func writeCommand(text *strings.Builder, command *cobra.Command, headingPrefix string) {
	if command.Hidden {
		return
	}
	fmt.Fprintf(text, "%s %s\n\n", headingPrefix, strings.TrimPrefix(command.CommandPath(), "twindisk "))
	if _, arguments, _ := strings.Cut(command.Use, " "); arguments != "" {
		fmt.Fprintf(text, "`%s %s`\n\n", command.CommandPath(), arguments)
	}
	description := strings.ReplaceAll(command.Long, "\n", " ")
	if !strings.HasPrefix(description, command.Short[:min(12, len(command.Short))]) {
		description = strings.TrimSpace(command.Short + ". " + description)
	}
	fmt.Fprintf(text, "%s\n\n", description)
	var flags strings.Builder
	command.LocalFlags().VisitAll(func(option *pflag.Flag) { writeFlag(&flags, command, option) })
	if flags.Len() > 0 {
		fmt.Fprintf(text, "%s\n", &flags)
	}
	for _, child := range command.Commands() {
		writeCommand(text, child, "###")
	}
}

// writeFlag omits --config, which the page's introduction describes, and the default that depends on the machine.
func writeFlag(text *strings.Builder, command *cobra.Command, option *pflag.Flag) {
	if option.Name == "config" || option.Hidden {
		return
	}
	valueName, usage := pflag.UnquoteUsage(option)
	dependsOnMachine := command.Name() == "demo" && option.Name == "rate"
	if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, option.DefValue) && !dependsOnMachine {
		usage += fmt.Sprintf(" (default: %s)", option.DefValue)
	}
	fmt.Fprintf(text, "- `%s`: %s\n", strings.TrimSpace("--"+option.Name+" "+strings.ToUpper(valueName)), usage)
}

func TestConfigurationReferenceIsCurrent(t *testing.T) {
	nodeKeys := formatKeys(t, "../../internal/daemon/config/node.go", *config.NewDefaultNode(),
		"pair", "node", "listen_address", "peer_address", "witness")
	requireGenerated(t, "configuration.md", "node.toml", strings.Replace(nodeKeys, "`witness` |", "`witness.endpoints` |", 1))
	witnessKeys := formatKeys(t, "../../internal/witness/setup/setup.go", *config.NewDefaultWitness(), "name", "members")
	requireGenerated(t, "configuration.md", "witness.toml", witnessKeys)
}

// formatKeys returns a table of the fields of defaults, with their comments in the source file at path.
func formatKeys(t *testing.T, path string, defaults any, requiredKeys ...string) string {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
	require.NoError(t, err)
	values, comments, keys := reflect.ValueOf(defaults), map[string]string{}, map[string]string{}
	ast.Inspect(file, func(node ast.Node) bool {
		if spec, isType := node.(*ast.TypeSpec); isType && spec.Name.Name == values.Type().Name() {
			for _, field := range spec.Type.(*ast.StructType).Fields.List {
				comments[field.Names[0].Name] = strings.Join(strings.Fields(field.Doc.Text()), " ")
			}
		}
		return true
	})
	for field := range values.Fields() {
		keys[field.Name], _, _ = strings.Cut(field.Tag.Get("toml"), ",")
	}
	text := "| Key | Default | Meaning |\n|---|---|---|\n"
	for field, value := range values.Fields() {
		meaning, hasName := strings.CutPrefix(comments[field.Name], field.Name+" ")
		require.True(t, hasName, "the comment of %s must start with that name", field.Name)
		meaning = regexp.MustCompile(`\b[A-Z]\w*[a-z]\w*`).ReplaceAllStringFunc(strings.TrimPrefix(meaning, "is "), func(word string) string {
			if keys[word] != "" {
				return "`" + keys[word] + "`"
			}
			return word
		})
		key, defaultText := "`"+keys[field.Name]+"`", formatDefault(value)
		if slices.Contains(requiredKeys, keys[field.Name]) {
			defaultText = "required"
		} else if field.Type == reflect.TypeFor[pki.Files]() {
			key = "`tls.ca`, `tls.certificate`, `tls.key`"
		}
		text += fmt.Sprintf("| %s | %s | %s%s |\n", key, defaultText, strings.ToUpper(meaning[:1]), meaning[1:])
	}
	return text
}

func formatDefault(value reflect.Value) string {
	switch typed := value.Interface().(type) {
	case pki.Files:
		return fmt.Sprintf("`%s`, `%s`, `%s`", typed.CA, typed.Certificate, typed.Key)
	case bool, int:
		return fmt.Sprintf("`%v`", typed)
	case time.Duration:
		return fmt.Sprintf("`%q`", regexp.MustCompile(`([hm])(0m)?0s$`).ReplaceAllString(typed.String(), "$1"))
	case encoding.TextMarshaler:
		if text, _ := typed.MarshalText(); string(text) != "0" {
			return fmt.Sprintf("`%q`", strings.Replace(string(text), "INFO", "info", 1))
		}
	}
	if value.IsZero() {
		return "unset"
	}
	return fmt.Sprintf("`%q`", value)
}
