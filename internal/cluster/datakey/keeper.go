package datakey

import (
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// retryInterval is the pause before a failed read or write of the stored keys is repeated.
const retryInterval = 250 * time.Millisecond

// Keyring encrypts with a node's own key, and decrypts with any that it knows. The zero value has the zero Key.
type Keyring struct {
	own    Key
	known  Set
	digest uint64
}

// GetKeys returns what the node passes to a gateway.
func (k *Keyring) GetKeys() Set { return k.known }

// GetDigest returns that of GetKeys.
func (k *Keyring) GetDigest() uint64 { return k.digest }

func (k *Keyring) addKeys(keys Set) (hasChanged bool) {
	previous := k.digest
	k.known = k.known.Merge(keys)
	k.digest = k.known.GetDigest()
	return k.digest != previous
}

// Encrypt returns the stored form of plaintext, which only Decrypt with the same context opens.
func (k *Keyring) Encrypt(context string, plaintext []byte) []byte {
	return k.own.encrypt(context, plaintext)
}

// Decrypt returns value itself if an earlier release has stored it without encryption.
func (k *Keyring) Decrypt(context string, value []byte) ([]byte, error) {
	if !isEncrypted(value) {
		return value, nil
	}
	key, isFound := k.findKey(value)
	if !isFound {
		return nil, ErrUnknownKey
	}
	return key.decrypt(context, value)
}

// LacksKey reports whether Decrypt would fail with ErrUnknownKey.
func (k *Keyring) LacksKey(value []byte) bool {
	if !isEncrypted(value) {
		return false
	}
	_, isFound := k.findKey(value)
	return !isFound
}

func (k *Keyring) findKey(value []byte) (key Key, isFound bool) {
	for _, key := range append(Set{k.own}, k.known...) {
		if key.hasEncrypted(value) {
			return key, true
		}
	}
	return Key{}, false
}

// Keeper is a Keyring whose earlier keys outlast every process. It never stores a later key under its own, since a
// rotation may replace a compromised one.
type Keeper struct {
	Keyring
	store  store.Store
	logger *slog.Logger
	timer  *eventloop.Timer
}

// NewKeeper returns a Keeper that starts to read the keys that nodes with own have stored in target.
func NewKeeper(loop *eventloop.Loop, target store.Store, logger *slog.Logger, own Key) *Keeper {
	k := &Keeper{Keyring: Keyring{own: own}, store: target, logger: logger}
	k.addKeys(Set{own})
	k.timer = loop.RunAfter(0, k.synchronizeStore)
	return k
}

// AddKeys takes those of another process.
func (k *Keeper) AddKeys(keys Set) {
	if k.addKeys(keys) {
		k.timer.SetAfter(0)
	}
}

// HandleLoss stores the keys again after a loss of the store.
func (k *Keeper) HandleLoss() { k.timer.SetAfter(0) }

// synchronizeStore adds the stored keys, and then stores the earlier ones that are missing.
func (k *Keeper) synchronizeStore() {
	name := schema.DataKeyPrefix + hex.EncodeToString(k.own.getID())
	k.store.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: name}}}, func(result store.Result, err error) {
		if err != nil {
			k.timer.SetAfter(retryInterval)
			return
		}
		var stored Set
		condition := store.Condition{Key: name}
		for _, entry := range result.Entries[0] {
			plaintext, err := k.Decrypt(name, entry.Value)
			if err == nil {
				err = json.Unmarshal(plaintext, &stored)
			}
			if condition.Revision = entry.Revision; err != nil {
				k.logger.Error("the stored keys of earlier certificates are unreadable", "key", name, "error", err)
			}
		}
		k.addKeys(stored)
		earlier := slices.DeleteFunc(slices.Clone(k.known), func(key Key) bool {
			return key.IssueSeconds > k.own.IssueSeconds || key == k.own
		})
		if !slices.ContainsFunc(earlier, func(key Key) bool { return !slices.Contains(stored, key) }) {
			return
		}
		plaintext, _ := json.Marshal(earlier) // A Set always has an encoding.
		put := store.Operation{Kind: store.Put, Key: name, Value: k.Encrypt(name, plaintext)}
		k.store.Execute(store.Transaction{If: []store.Condition{condition}, Then: []store.Operation{put}}, func(result store.Result, err error) {
			if err != nil || !result.HasSucceeded {
				k.timer.SetAfter(retryInterval)
			}
		})
	})
}
