package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/recording"
	"github.com/curvato/steadycall/internal/recording/compose"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
)

// defaultMaxRecordedRooms keeps one recorder within a link of 1 Gbps, at 40 Mbps for each room.
const defaultMaxRecordedRooms = 20

func newRecorderLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record [ROOM]",
		Short: "Record the rooms in which a host or the server API starts a recording, or ROOM at once",
		Long: "Write each recording to a new directory: one WebM file for each source, and manifest.json.\n" +
			"With ROOM, start its recording and exit when that ends. Ctrl-C stops it.\n" +
			"Without ROOM, Ctrl-C completes the files, and leaves the recordings to another recorder.\n" +
			"The admin token is $STEADYCALL_ADMIN_TOKEN, or else is minted from secrets.token_key_files.",
		Args: cobra.MaximumNArgs(1),
	}
	var config recording.Config
	flags := command.Flags()
	flags.StringSliceVar(&config.URLs, "url", []string{cmp.Or(os.Getenv("STEADYCALL_URL"), "http://127.0.0.1:7880")}, "Base URLs of gateways. Default: $STEADYCALL_URL.")
	flags.StringVarP(&config.OutputDirectory, "output", "o", "recordings", "The `directory` that gets one subdirectory for each recording.")
	flags.IntVar(&config.MaxRoomCount, "max-rooms", defaultMaxRecordedRooms, "Most rooms to record at once. Further starts need another recorder.")
	options := adminOptions{source: addConfigFlags(command, "secrets.token_key_files")}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ignoreClosedLog()
		if config.MaxRoomCount < 1 || config.MaxRoomCount > 1000 {
			return fmt.Errorf("--max-rooms is %d, expected 1 to 1000", config.MaxRoomCount)
		}
		if _, err := wsdialer.ParseURLs(config.URLs); err != nil {
			return fmt.Errorf("--url: %w", err)
		}
		config.GetAdminToken, config.Logger = options.getToken, newRecorderLogger(command)
		if len(arguments) == 1 {
			return recording.RecordRoom(command.Context(), config, arguments[0])
		}
		return recording.Serve(command.Context(), config)
	}
	return command
}

func newComposeCommand() *cobra.Command {
	var height int
	command := &cobra.Command{
		Use:   "compose RECORDING_DIRECTORY OUTPUT_FILE",
		Short: "Mix a recording into one video, with ffmpeg",
		Long:  "Run ffmpeg to arrange the videos of a recording in a grid, and to mix its sound.\nThe extension of OUTPUT_FILE, such as .mp4, selects the format.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if height < 180 || height > 2160 || height%2 != 0 {
				return fmt.Errorf("--height is %d, expected an even number from 180 to 2160", height)
			}
			return compose.WriteVideo(command.Context(), compose.Config{
				Directory: arguments[0], OutputPath: arguments[1], Height: height, Progress: command.ErrOrStderr(),
			})
		},
	}
	command.Flags().IntVar(&height, "height", 1080, "Height of the 16:9 video in pixels.")
	return command
}
