package main

import "testing"

func TestAdd(t *testing.T) {
	if sum := add(5, 3); sum != 8 {
		t.Fatalf("add(5, 3) = %d, expected 8", sum)
	}
}
