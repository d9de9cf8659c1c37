package webhook

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
)

// encodedSecretPrefix precedes the base64 key in a secret of Standard Webhooks.
const encodedSecretPrefix = "whsec_"

// listSigningKeys returns the key that secret encodes, if any, and then the text of secret.
// The libraries of Standard Webhooks verify with the former, and receivers for earlier releases with the latter.
func listSigningKeys(secret []byte) [][]byte {
	encoded, hasPrefix := bytes.CutPrefix(secret, []byte(encodedSecretPrefix))
	key, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(encoded, "="))
	if !hasPrefix || err != nil {
		return [][]byte{secret}
	}
	return [][]byte{key, secret}
}

// computeSignatures returns the value of the header Webhook-Signature.
func computeSignatures(keys [][]byte, id, timestamp string, body []byte) string {
	signatures := make([]string, len(keys))
	for index, key := range keys {
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
		signatures[index] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	return strings.Join(signatures, " ")
}
