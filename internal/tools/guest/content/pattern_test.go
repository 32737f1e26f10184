package content

import "testing"

func TestPatternRepeatsAndDetectsEachWrongByte(t *testing.T) {
	pattern, data := Pattern("abcde"), make([]byte, 9)
	pattern.FillNextWrite(data, 13)
	if expected := "deabcdeab"; string(data) != expected {
		t.Fatalf("data at offset 13 is %q, expected %q", data, expected)
	}
	var read Read
	pattern.BeginRead(&read, Range{Offset: 13, Length: 9})
	if err := pattern.EndRead(&read, data); err != nil {
		t.Fatal(err)
	}
	for index := range data {
		data[index]++
		if pattern.EndRead(&read, data) == nil {
			t.Errorf("a wrong byte at index %d passed the check", index)
		}
		data[index]--
	}
}
