package attachment

import (
	"fmt"
	"strings"
)

// idSeparator occurs in no volume name, and is special neither in a URI's path nor in a QEMU option.
const idSeparator = "+"

// FormatQualifiedName returns a name of the volume that no later volume called name has, such as "vm00+1f2e3d4c".
func FormatQualifiedName(name string, volumeID uint64) string {
	return fmt.Sprintf("%s%s%08x", name, idSeparator, uint32(volumeID))
}

// ParseName returns the volume name in a plain or qualified name.
func ParseName(text string) (name string, isQualified bool) {
	name, _, isQualified = strings.Cut(text, idSeparator)
	return name, isQualified
}

// TokenSeparator precedes the token in an export's name. It has the properties of idSeparator.
const TokenSeparator = "~"
