package metadata

import (
	"encoding/json"
	"fmt"

	"twindisk/internal/storage/envelope"
)

func encodeJSON(magic string, value any) []byte {
	payload, err := json.Marshal(value)
	if err != nil {
		panic(err) // The structures of this package hold only encodable types.
	}
	return envelope.Encode(magic, payload)
}

func decodeJSON(magic string, content []byte, value any) error {
	payload, _, err := envelope.Decode(magic, content)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, value); err != nil {
		return fmt.Errorf("%w: %w", envelope.ErrDamaged, err)
	}
	return nil
}
