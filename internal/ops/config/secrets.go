package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/curvato/steadycall/protocol"
)

// LoadKeyring reads the files of secrets.token_key_files.
func (s *Secrets) LoadKeyring() (*protocol.Keyring, error) {
	if err := checkSecretPresent("secrets.token_key_files", len(s.TokenKeyFiles) > 0); err != nil {
		return nil, err
	}
	keys := make([]protocol.Key, len(s.TokenKeyFiles))
	for index, path := range s.TokenKeyFiles {
		secret, err := ReadSecret(path)
		if err != nil {
			return nil, fmt.Errorf("secrets.token_key_files: %w", err)
		}
		keys[index] = protocol.Key{ID: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Secret: secret}
	}
	keyring, err := protocol.NewKeyring(keys...)
	if err != nil {
		return nil, fmt.Errorf("secrets.token_key_files: %w", err)
	}
	return keyring, nil
}

// ReadSecret returns the text of the file at path, without a byte order mark or surrounding white space.
func ReadSecret(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		return nil, fmt.Errorf("%s is UTF-16 text, expected UTF-8", path)
	}
	return bytes.Trim(content, "\ufeff \t\r\n"), err
}
