// Package config reads and validates the TOML files of nodes, witness members and operators.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/smallfile"
)

// The default paths of the configuration files.
const (
	DefaultNodePath    = "/etc/twindisk/node.toml"
	DefaultWitnessPath = "/etc/twindisk/witness.toml"
	DefaultFleetPath   = "/etc/twindisk/fleet.toml"
)

const (
	maxFileSize = 64 << 10
	// maxNestingCharacters bounds the depth of a key. The parser's time and memory grow with its square.
	maxNestingCharacters = 256
)

// document is the content of a configuration file.
type document interface {
	// resolvePaths makes each path absolute.
	resolvePaths(directory string)
	Validate() error
}

// loadFile decodes the file at path over the defaults in target, and validates the result.
func loadFile(path string, target document, requiredKeys ...string) error {
	text, err := readText(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	metadata, err := toml.Decode(text, target)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if unknown := metadata.Undecoded(); len(unknown) > 0 {
		hint := ""
		if len(unknown[0]) > 1 {
			hint = " (a key below a [table] line belongs to that table: put top-level keys above the first one)"
		}
		return fmt.Errorf("%s: unknown key %q%s", path, unknown[0].String(), hint)
	}
	for _, key := range requiredKeys {
		if !metadata.IsDefined(key) {
			return fmt.Errorf("%s: missing key %q", path, key)
		}
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	target.resolvePaths(directory)
	if err := target.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func readText(path string) (string, error) {
	content, err := smallfile.Read(path, maxFileSize)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	if count := countNestingCharacters(text); count > maxNestingCharacters {
		return "", fmt.Errorf("%s has %d dots and opening brackets outside comment lines, and the limit is %d",
			path, count, maxNestingCharacters)
	}
	return text, err
}

// countNestingCharacters returns an upper bound on the depth of any key or value in text.
func countNestingCharacters(text string) (count int) {
	for line := range strings.Lines(text) {
		// A line that starts with # is a comment, unless it ends a multi-line string.
		isComment := strings.HasPrefix(strings.TrimSpace(line), "#") && !strings.Contains(line, `"""`) && !strings.Contains(line, "'''")
		if !isComment {
			count += strings.Count(line, ".") + strings.Count(line, "[") + strings.Count(line, "{")
		}
	}
	return count
}

// Save atomically writes a Node, Witness or Fleet to path. It leaves out zero
// values, which then load as their defaults.
func Save(path string, content any) error {
	var text bytes.Buffer
	encoder := toml.NewEncoder(&text)
	encoder.Indent = ""
	if err := encoder.Encode(content); err != nil {
		return err
	}
	return renameio.WriteFile(path, convertTablesToDottedKeys(text.String()), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

// convertTablesToDottedKeys replaces each [table] line of the encoder's output, which has one key
// a line, with a prefix on its keys. A key that an operator appends is then a top-level key.
// Arrays of tables have no dotted form, so the text from the first one on is kept.
func convertTablesToDottedKeys(text string) []byte {
	var output []byte
	prefix := ""
	for line := range strings.Lines(text) {
		switch {
		case strings.HasPrefix(line, "[["):
			return append(output, text...)
		case strings.HasPrefix(line, "["):
			prefix = strings.Trim(line, "[]\n") + "."
		case line == "\n":
			output = append(output, line...)
		default:
			output = append(output, prefix+line...)
		}
		text = text[len(line):]
	}
	return output
}

// Create is Save, except that it keeps an existing file.
func Create(path string, content any) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return Save(path, content)
}

func resolve(directory string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

func resolveFiles(directory string, files *pki.Files) {
	resolve(directory, &files.CA, &files.Certificate, &files.Key)
}

func checkNotEmpty(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s must not be empty", key)
	}
	return nil
}

func checkFiles(table string, files pki.Files) error {
	if files.CA == "" || files.Certificate == "" || files.Key == "" {
		return fmt.Errorf("%[1]s.ca, %[1]s.certificate and %[1]s.key must all be set", table)
	}
	return nil
}

// checkAddress accepts HOST:PORT. Only a listening address may have an empty host.
func checkAddress(key, address string, isListening bool) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || strings.ContainsAny(host, " \t/,=@") {
		return fmt.Errorf(`%s must be HOST:PORT, such as "192.0.2.1:7420" or "[2001:db8::1]:7420", got %q`, key, address)
	}
	if !isListening && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%s must name a host, got %q", key, address)
	}
	return nil
}
