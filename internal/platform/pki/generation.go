package pki

import (
	"fmt"
	"slices"
	"strings"
)

// etcd cannot check the list of revoked keys when it dials another member, but it can require a name. So each revocation
// of a member's key starts a generation, whose name only the members' later certificates have.

const generationSuffix = ".generation.witness.twindisk.internal"

func isGenerationName(name string) bool { return strings.HasSuffix(name, generationSuffix) }

// ListGenerationNames returns the names of the generations in a member's certificate, oldest first.
func ListGenerationNames(files Files) ([]string, error) {
	certificate, err := readCertificate(files.Certificate)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(certificate.DNSNames, func(name string) bool { return !isGenerationName(name) }), nil
}

// AddGenerationName returns names with that of the next generation. A member that has not restarted requires an earlier one.
func AddGenerationName(names []string) []string {
	return append(slices.Clone(names), fmt.Sprint(len(names)+1, generationSuffix))
}
