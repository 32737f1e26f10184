package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"regexp"
	"strings"

	"twindisk/internal/base/imageformat"
)

const defaultNBDPort = "10809"

var nbdSchemePattern = regexp.MustCompile(`^nbds?(\+[a-z]+)?://`)

// IsNBDURI reports that a source names an NBD export, and not a file.
func IsNBDURI(text string) bool { return nbdSchemePattern.MatchString(text) }

// openNBDSource asks the server for the size of the export.
func openNBDSource(ctx context.Context, uri string, format imageformat.Format) (*source, error) {
	if format != "" && format != imageformat.Raw {
		return nil, fmt.Errorf("an NBD export is read as raw, got format %q: serve a qcow2 image with `qemu-nbd --format qcow2`", format)
	}
	options, err := parseNBDURI(uri)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", uri, err)
	}
	s := &source{format: imageformat.Raw, name: formatImageName(map[string]any{"driver": imageformat.Raw, "file": options})}
	if err := s.readInfo(ctx); err != nil {
		return nil, fmt.Errorf("open %s: %w", uri, err)
	}
	if s.size == 0 {
		return s, nil
	}
	head, headErr := s.readSample(ctx, options, 0)
	tail, tailErr := s.readSample(ctx, options, s.size-imageformat.SampleSize)
	if err := cmp.Or(headErr, tailErr); err != nil {
		return nil, fmt.Errorf("read %s: %w", uri, err)
	}
	s.detectContainer(head, tail)
	return s, nil
}

// readSample returns imageformat.SampleSize bytes of an export, whose size QEMU rounds up to a multiple of that.
func (s *source) readSample(ctx context.Context, nbdOptions map[string]any, offset int64) ([]byte, error) {
	file, err := os.CreateTemp("", "twindisk-import")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	name := formatImageName(map[string]any{
		"driver": imageformat.Raw, "offset": offset, "size": imageformat.SampleSize, "file": nbdOptions,
	})
	target := formatImageName(map[string]any{"driver": imageformat.Raw, "file": map[string]string{"filename": file.Name()}})
	if err := file.Truncate(imageformat.SampleSize); err != nil {
		return nil, err
	}
	if err := runTool(ctx, s, nil, "qemu-img", "convert", "-n", "-O", "raw", name, target); err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

// parseNBDURI returns the options of QEMU's NBD driver.
func parseNBDURI(text string) (map[string]any, error) {
	uri, err := url.Parse(text)
	if err != nil {
		return nil, err
	}
	// A plus sign is no space in an NBD URI.
	query, err := url.ParseQuery(strings.ReplaceAll(uri.RawQuery, "+", "%2B"))
	if err != nil {
		return nil, err
	}
	var server map[string]string
	switch {
	case uri.Scheme == "nbd" && uri.Hostname() != "" && len(query) == 0:
		server = map[string]string{"type": "inet", "host": uri.Hostname(), "port": cmp.Or(uri.Port(), defaultNBDPort)}
	case uri.Scheme == "nbd+unix" && uri.Host == "" && len(query) == 1 && query.Get("socket") != "":
		server = map[string]string{"type": "unix", "path": query.Get("socket")}
	default:
		return nil, errors.New("expected nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH; for encryption, forward the socket with ssh")
	}
	return map[string]any{"driver": "nbd", "export": strings.TrimPrefix(uri.Path, "/"), "server": server}, nil
}
