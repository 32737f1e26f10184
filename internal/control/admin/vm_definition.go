package admin

import (
	"regexp"
	"slices"
)

const (
	// MaxVMDefinitionCount bounds the definitions that a pair stores.
	MaxVMDefinitionCount = 512
	maxVMParameterCount  = 16
)

// Root puts these texts into paths, XML and QEMU's options. So none has a separator of those, or starts like an option or a parent directory.
var (
	vmNamePattern   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)
	vmVolumePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,63}$`)
	vmValuePattern  = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}=[A-Za-z0-9][A-Za-z0-9._:-]{0,63}$`)
)

// VMDefinition describes a VM by a template that only root can write, so its author needs no privilege on the hosts.
type VMDefinition struct {
	// Name replaces {{name}} in the template.
	Name string `json:"name"`
	// Template is the name of a file in templates/ of each node's vm_directory, such as small.xml.
	Template string `json:"template"`
	// Volumes replace {{volume0}}, {{volume1}} and so on, by their qualified names.
	Volumes []string `json:"volumes"`
	// Values has texts of the form KEY=VALUE, each of which replaces {{KEY}}.
	Values []string `json:"values,omitempty"`
}

// Validate checks each text of d.
func (d VMDefinition) Validate() error {
	for _, name := range []string{d.Name, d.Template} {
		if !vmNamePattern.MatchString(name) {
			return Errorf(InvalidRequest, "the name %.60q must have 1 to 48 letters, digits, dots, hyphens or underscores, and start with a letter or digit", name)
		}
	}
	if len(d.Volumes) == 0 || max(len(d.Volumes), len(d.Values)) > maxVMParameterCount {
		return Errorf(InvalidRequest, "VM %s needs 1 to %d volumes, and at most as many values", d.Name, maxVMParameterCount)
	}
	for _, volume := range d.Volumes {
		if !vmVolumePattern.MatchString(volume) {
			return Errorf(InvalidRequest, "%.80q is not the name of a volume", volume)
		}
	}
	for _, value := range d.Values {
		if !vmValuePattern.MatchString(value) {
			return Errorf(InvalidRequest, "the value %.120q must match %s", value, vmValuePattern)
		}
	}
	return nil
}

// Equal reports whether the definitions are the same.
func (d VMDefinition) Equal(other VMDefinition) bool {
	return d.Name == other.Name && d.Template == other.Template && slices.Equal(d.Volumes, other.Volumes) && slices.Equal(d.Values, other.Values)
}
