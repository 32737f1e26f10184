package hooks

import (
	"bytes"
	"cmp"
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
	// sourceDirectory has the definition from which each generated file stems, under the same name.
	sourceDirectory = "generated-from"
	// undefinedDirectory has the generated file of each removed definition, until the hook has removed that VM's state.
	undefinedDirectory = "undefined"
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

// installDefinitions keeps the earlier file of an unchanged definition that fails, so that its VM can still start.
func installDefinitions(cfg *config.Node, input []byte) (err error) {
	var definitions []admin.VMDefinition
	if err := json.Unmarshal(input, &definitions); err != nil || len(definitions) > admin.MaxVMDefinitionCount {
		return errors.Join(fmt.Errorf("expected a list of at most %d definitions", admin.MaxVMDefinitionCount), err)
	}
	if cfg.VMDirectory != "" {
		if err := removeStaleFiles(cfg.VMDirectory, definitions); err != nil {
			return err
		}
	}
	for _, definition := range definitions {
		text, renderErr := RenderDefinition(cfg, definition)
		if renderErr == nil {
			renderErr = writeDefinition(cfg.VMDirectory, definition, text)
		}
		err = cmp.Or(err, renderErr)
	}
	return err
}

// removeStaleFiles removes each generated file that does not stem from one of definitions. An earlier VM of the same name has other volumes.
func removeStaleFiles(directory string, definitions []admin.VMDefinition) (err error) {
	entries, _ := os.ReadDir(filepath.Join(directory, generatedDirectory)) // It exists from the first definition.
	for _, entry := range entries {
		var source admin.VMDefinition
		sourcePath := filepath.Join(directory, sourceDirectory, entry.Name())
		content, _ := os.ReadFile(sourcePath)
		hasSource := json.Unmarshal(content, &source) == nil
		if hasSource && slices.ContainsFunc(definitions, source.Equal) {
			continue
		}
		target, linkPath := filepath.Join(generatedDirectory, entry.Name()), filepath.Join(directory, entry.Name())
		if isLinkTo(linkPath, target) {
			err = errors.Join(err, os.Remove(linkPath))
		}
		if hasSource {
			err = errors.Join(err, moveFile(filepath.Join(directory, target), filepath.Join(directory, undefinedDirectory)))
		} else { // Nothing shows that its VM was undefined.
			err = errors.Join(err, os.Remove(filepath.Join(directory, target)))
		}
		if err == nil {
			err = os.RemoveAll(sourcePath)
		}
	}
	return err
}

func moveFile(path, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.Rename(path, filepath.Join(directory, filepath.Base(path)))
}

func isLinkTo(path, expectedTarget string) bool {
	target, _ := os.Readlink(path)
	return target == expectedTarget
}

func replaceIfDifferent(path string, content []byte) error {
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, content) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}

func writeDefinition(directory string, definition admin.VMDefinition, text string) error {
	fileName := definition.Name + filepath.Ext(definition.Template)
	target, linkPath := filepath.Join(generatedDirectory, fileName), filepath.Join(directory, fileName)
	source, err := json.Marshal(definition)
	if err == nil {
		err = replaceIfDifferent(filepath.Join(directory, target), []byte(text))
	}
	if err == nil {
		err = replaceIfDifferent(filepath.Join(directory, sourceDirectory, fileName), source)
	}
	if err != nil {
		return err
	}
	err = os.Symlink(target, linkPath)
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
