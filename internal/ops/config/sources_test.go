package config

import (
	"slices"
	"testing"

	"github.com/spf13/pflag"
)

func TestFlagsReadLikeOtherSources(t *testing.T) {
	loader, flags := NewLoader(), pflag.NewFlagSet("test", pflag.ContinueOnError)
	loader.AddFlags(flags)
	if err := flags.Parse([]string{"--sfu.max-participants", "0450", "--store.endpoints", "a:1, b:1", "--SFU.Workers=2", "--sfu.media_tcp=no"}); err != nil {
		t.Fatal(err)
	}
	config, err := loader.Load("", []string{"STEADYCALL_SFU_WORKERS=5"})
	if sfu := config.SFU; err != nil || sfu.MaxParticipants != 450 || sfu.Workers != 2 || sfu.IsTCPEnabled || !slices.Equal(config.Store.Endpoints, []string{"a:1", "b:1"}) {
		t.Errorf("actual %+v, error %v", config, err)
	}
}

func TestSecretInUTF16IsRefused(t *testing.T) {
	for _, content := range []string{"\xff\xfes\x00s\x00", "\xfe\xff\x00s\x00s"} {
		_, err := ReadSecret(writeFile(t, "token.key", content))
		checkError(t, err, "UTF-16")
	}
}
