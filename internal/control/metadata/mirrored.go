package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
)

// MirrorSuffix is appended to a metadata file's path to name its second copy.
const MirrorSuffix = ".mirror"

// WriteMirrored atomically replaces path and then its mirror. Once it has returned nil,
// the loss of either file cannot bring back earlier content. It blocks.
func WriteMirrored(files store.FileSystem, path string, content []byte) error {
	if err := files.WriteFile(path, content); err != nil {
		return err
	}
	return files.WriteFile(path+MirrorSuffix, content)
}

// ReadMirrored reads path and its mirror, and returns the copy that decode accepts with the
// highest generation. It logs a copy that is missing, unreadable, invalid or stale, and sets
// needsRewrite: the caller must call WriteMirrored before it relies on value. It blocks.
//
// The error matches envelope.ErrNewerFormat if either copy does, and fs.ErrNotExist only if both
// are missing. It matches envelope.ErrDamaged only if both were missing or rejected by decode;
// after an I/O error, a later attempt may still succeed.
func ReadMirrored[T any](files store.FileSystem, readErrors *ReadErrors, logger *slog.Logger, path string,
	decode func(content []byte) (value T, generation uint64, err error),
) (value T, needsRewrite bool, err error) {
	var copies []storedCopy[T]
	for _, copyPath := range []string{path, path + MirrorSuffix} {
		var content []byte
		err := readErrors.Retry(func() (err error) {
			content, err = files.ReadFile(copyPath)
			return err
		})
		copies = append(copies, decodeCopy(copyPath, content, err, decode))
	}
	newest, err := selectNewestCopy(copies)
	if err != nil {
		return value, false, err
	}
	for _, other := range copies {
		if reason := other.compareWith(newest); reason != nil {
			logger.Warn("a copy of a metadata file is unusable and will be rewritten", "path", other.path, "error", reason)
			needsRewrite = true
		}
	}
	return newest.value, needsRewrite, nil
}

// storedCopy is the result of reading one copy of a structure.
type storedCopy[T any] struct {
	path       string
	content    []byte
	value      T
	generation uint64
	err        error
}

func decodeCopy[T any](path string, content []byte, readErr error, decode func([]byte) (T, uint64, error)) storedCopy[T] {
	result := storedCopy[T]{path: path, content: content, err: readErr}
	if readErr != nil {
		return result
	}
	result.value, result.generation, result.err = decode(content)
	if result.err != nil && !errors.Is(result.err, envelope.ErrNewerFormat) && !errors.Is(result.err, envelope.ErrDamaged) {
		result.err = fmt.Errorf("%w: %w", envelope.ErrDamaged, result.err)
	}
	return result
}

// compareWith returns why c must be replaced by newest, or nil if they are equal.
func (c storedCopy[T]) compareWith(newest storedCopy[T]) error {
	if c.err == nil && !bytes.Equal(c.content, newest.content) {
		return fmt.Errorf("it has generation %d and differs from the copy with generation %d", c.generation, newest.generation)
	}
	return c.err
}

// selectNewestCopy returns the first valid copy with the highest generation, or an error as ReadMirrored describes.
func selectNewestCopy[T any](copies []storedCopy[T]) (storedCopy[T], error) {
	var newest *storedCopy[T]
	var ioErr, damageErr, missingErr error
	for index, candidate := range copies {
		switch err := candidate.err; {
		case err == nil:
			if newest == nil || candidate.generation > newest.generation {
				newest = &copies[index]
			}
		case errors.Is(err, envelope.ErrNewerFormat):
			return storedCopy[T]{}, fmt.Errorf("%s: %w", candidate.path, err)
		case errors.Is(err, envelope.ErrDamaged):
			damageErr = errors.Join(damageErr, fmt.Errorf("%s: %w", candidate.path, err))
		case errors.Is(err, fs.ErrNotExist):
			missingErr = errors.Join(missingErr, err)
		default:
			ioErr = errors.Join(ioErr, err)
		}
	}
	switch {
	case newest != nil:
		return *newest, nil
	case ioErr != nil:
		return storedCopy[T]{}, ioErr
	case damageErr != nil:
		return storedCopy[T]{}, damageErr
	}
	return storedCopy[T]{}, missingErr
}
