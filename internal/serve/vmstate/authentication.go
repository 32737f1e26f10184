package vmstate

import (
	"fmt"
	"io"
	"strings"
)

const maxAuthenticationBytes = 1024

// authenticate runs the server's side of D-Bus's SASL exchange. It accepts whatever identity
// the client states, since SO_PEERCRED identifies it. It consumes nothing after the last line.
func authenticate(conn io.ReadWriter) error {
	input := &io.LimitedReader{R: conn, N: maxAuthenticationBytes}
	for {
		line, err := readLine(input)
		if err != nil && input.N == 0 {
			return fmt.Errorf("the client has sent %d bytes without BEGIN", maxAuthenticationBytes)
		}
		if err != nil || line == "BEGIN" {
			return err
		}
		if _, err := io.WriteString(conn, getAuthenticationReply(line)+"\r\n"); err != nil {
			return err
		}
	}
}

// readLine also removes the zero byte that precedes the first line.
func readLine(input io.Reader) (string, error) {
	var line []byte
	for character := make([]byte, 1); character[0] != '\n'; line = append(line, character[0]) {
		if _, err := io.ReadFull(input, character); err != nil {
			return "", err
		}
	}
	return strings.Trim(string(line), "\x00\r\n"), nil
}

func getAuthenticationReply(line string) string {
	const serverGUID = "7477696e6469736b2d766d7374617465"
	switch {
	case line == "AUTH EXTERNAL":
		return "DATA"
	case strings.HasPrefix(line, "AUTH EXTERNAL "), strings.HasPrefix(line, "DATA"):
		return "OK " + serverGUID
	case strings.HasPrefix(line, "AUTH"):
		return "REJECTED EXTERNAL"
	}
	return "ERROR" // This also declines NEGOTIATE_UNIX_FD.
}
