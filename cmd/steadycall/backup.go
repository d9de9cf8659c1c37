package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/fileutil"
	"github.com/curvato/steadycall/internal/role"
)

// backupTimeout bounds one transaction, which may read the whole store.
const backupTimeout = 30 * time.Second

func newBackupCommand() *cobra.Command {
	var isUnconfirmed bool
	command := newStoreFileCommand("backup FILE", "Copy the store to a new file", "Saved", func(execute backup.Executor, path string) (int, error) {
		var content bytes.Buffer
		save := backup.SaveConfirmed
		if isUnconfirmed {
			save = backup.Save
		}
		keyCount, err := save(execute, &content)
		if errors.Is(err, backup.ErrUnconfirmed) {
			err = fmt.Errorf("%w; try again, or pass --unconfirmed to save the store as it is", err)
		}
		if err != nil {
			return 0, err
		}
		return keyCount, fileutil.WriteNewFile(path, content.Bytes(), 0o600)
	})
	command.Flags().BoolVar(&isUnconfirmed, "unconfirmed", false, "do not wait for a gateway to confirm that the store is complete")
	return command
}

func newRestoreCommand() *cobra.Command {
	return newStoreFileCommand("restore FILE", "Load a backup into an empty store, before the other roles start", "Restored", func(execute backup.Executor, path string) (int, error) {
		file, err := os.Open(path)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return backup.Restore(execute, file)
	})
}

func newStoreFileCommand(usage, summary, pastVerb string, copyKeys func(execute backup.Executor, path string) (keyCount int, err error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	source := addConfigFlags(command, "secrets.tls_directory", "store.endpoints", "store.external_")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := source.loadConfig()
		if err != nil {
			return err
		}
		if len(settings.Store.Endpoints) == 0 {
			return errors.New("store.endpoints is required")
		}
		client, err := role.OpenStore(settings, config.RoleStore, nil, settings.NewLogger(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		defer client.Close()
		keyCount, err := copyKeys(func(transaction store.Transaction) (store.Result, error) {
			return runUnlessCancelled(command.Context(), client, transaction)
		}, arguments[0])
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d keys.\n", pastVerb, keyCount)
		return err
	}
	return command
}

// runUnlessCancelled sends no transaction once ctx has ended, and abandons one that is in progress.
func runUnlessCancelled(ctx context.Context, client *etcdstore.Client, transaction store.Transaction) (store.Result, error) {
	if ctx.Err() != nil {
		return store.Result{}, context.Cause(ctx)
	}
	var result store.Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = client.Run(transaction, backupTimeout)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return store.Result{}, context.Cause(ctx)
	}
}
