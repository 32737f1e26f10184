// Command sum is the subject of package mutant's tests.
package main

import "fmt"

func add(left, right int) int { return left + right }

func main() { fmt.Print(add(5, 3)) }
