package hooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/smallfile"
)

// This file turns the pair's stored definitions into files of vm_directory. It runs with the hooks' privileges.
// Each file is in generated/, and has a link beside the operator's own files, which never change.

const (
	// defineEvent runs no hook. Its input is a list of admin.VMDefinition.
	defineEvent        = "define"
	generatedDirectory = "generated"
	maxTemplateBytes   = 256 << 10
)

var placeholderPattern = regexp.MustCompile(`\{\{\w+\}\}`)

// RenderDefinition returns the template of definition with its placeholders replaced.
func RenderDefinition(cfg *config.Node, definition admin.VMDefinition) (string, error) {
	if err := definition.Validate(); err != nil {
		return "", err
	}
	if cfg.VMDirectory == "" {
		return "", fmt.Errorf("VM %s needs vm_directory in node.toml", definition.Name)
	}
	template, err := smallfile.Read(filepath.Join(cfg.VMDirectory, "templates", definition.Template), maxTemplateBytes)
	if err != nil {
		return "", admin.Errorf(admin.InvalidRequest, "read the template of VM %s: %w", definition.Name, err)
	}
	values := append([]string{"name=" + definition.Name}, definition.Values...)
	for index, volume := range definition.Volumes {
		values = append(values, fmt.Sprintf("volume%d=%s", index, volume))
	}
	var given, replacements []string
	for _, text := range values {
		key, value, _ := strings.Cut(text, "=")
		given, replacements = append(given, "{{"+key+"}}"), append(replacements, "{{"+key+"}}", value)
	}
	expected := append(placeholderPattern.FindAllString(string(template), -1), "{{name}}")
	slices.Sort(expected)
	slices.Sort(given)
	if expected = slices.Compact(expected); !slices.Equal(given, expected) {
		return "", admin.Errorf(admin.InvalidRequest, "the template %s takes %s, but VM %s has %s", definition.Template, expected, definition.Name, given)
	}
	return strings.NewReplacer(replacements...).Replace(string(template)), nil
}

// installDefinitions keeps the earlier file of a definition that fails, so that its VM can still start.
func installDefinitions(cfg *config.Node, input []byte) (err error) {
	var definitions []admin.VMDefinition
	if err := json.Unmarshal(input, &definitions); err != nil || len(definitions) > admin.MaxVMDefinitionCount {
		return errors.Join(fmt.Errorf("expected a list of at most %d definitions", admin.MaxVMDefinitionCount), err)
	}
	var fileNames []string
	for _, definition := range definitions {
		fileName := definition.Name + filepath.Ext(definition.Template)
		text, renderErr := RenderDefinition(cfg, definition)
		if fileNames = append(fileNames, fileName); renderErr == nil {
			renderErr = writeDefinition(cfg.VMDirectory, fileName, text)
		}
		if err == nil {
			err = renderErr
		}
	}
	if cfg.VMDirectory == "" {
		return err
	}
	entries, _ := os.ReadDir(filepath.Join(cfg.VMDirectory, generatedDirectory)) // It exists from the first definition.
	for _, entry := range entries {
		if target := filepath.Join(generatedDirectory, entry.Name()); !slices.Contains(fileNames, entry.Name()) {
			if linkPath := filepath.Join(cfg.VMDirectory, entry.Name()); isLinkTo(linkPath, target) {
				err = errors.Join(err, os.Remove(linkPath))
			}
			err = errors.Join(err, os.Remove(filepath.Join(cfg.VMDirectory, target)))
		}
	}
	return err
}

func isLinkTo(path, expectedTarget string) bool {
	target, _ := os.Readlink(path)
	return target == expectedTarget
}

func writeDefinition(directory, fileName, text string) error {
	target, linkPath := filepath.Join(generatedDirectory, fileName), filepath.Join(directory, fileName)
	if current, _ := os.ReadFile(filepath.Join(directory, target)); string(current) != text {
		if err := os.MkdirAll(filepath.Join(directory, generatedDirectory), 0o755); err != nil {
			return err
		}
		if err := renameio.WriteFile(filepath.Join(directory, target), []byte(text), 0o600); err != nil {
			return err
		}
	}
	err := os.Symlink(target, linkPath)
	if errors.Is(err, fs.ErrExist) && !isLinkTo(linkPath, target) {
		return fmt.Errorf("%s hides the stored definition: remove that file, or run `twindisk vms undefine`", linkPath)
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// InstallDefinitions makes vm_directory match definitions. The status shows a failure. Calls must not overlap.
func (r *Runner) InstallDefinitions(ctx context.Context, definitions []admin.VMDefinition) {
	input, err := json.Marshal(definitions)
	if err == nil && (len(definitions) > 0 || r.config.VMDirectory != "") {
		_, err = runProcess(ctx, r.config, invocation{event: defineEvent, input: input})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delete(r.failures, defineEvent); err != nil {
		r.failures[defineEvent] = "a stored definition is not installed: " + err.Error()
	}
}
