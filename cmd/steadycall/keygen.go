package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/pki"
)

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen PATH",
		Short: "Generate the keys and certificates of a cluster",
		Long: `Write the secrets of a new cluster to the directory PATH: ca.crt, ROLE.crt and ROLE.key for each role,
and the token key token-1.key. With --secret, write one more token key or webhook secret to the file PATH.
No existing file is replaced.`,
		Args: cobra.ExactArgs(1),
	}
	isSingleSecret := command.Flags().Bool("secret", false, "Generate only one token key or webhook secret.")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := arguments[0]
		if *isSingleSecret {
			return pki.GenerateSecretFile(path)
		}
		secrets, err := pki.GenerateClusterSecrets(path)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "secrets:\n  tls_directory: %q\n  token_key_files: [%q]\n", secrets.TLSDirectory, secrets.TokenKeyFiles[0])
		return err
	}
	return command
}
