package compose

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"slices"
)

// decoder is an ffmpeg process that decodes one file, and is read from.
type decoder struct {
	*bufio.Reader

	command *exec.Cmd
	path    string
	log     lastMessage
}

// lastMessage keeps the latest output of a process.
type lastMessage struct{ text string }

func (m *lastMessage) Write(data []byte) (int, error) {
	m.text = string(data)
	return len(data), nil
}

// startDecoder decodes the file at path, which has format, with the given options of its output.
func startDecoder(ctx context.Context, path, format string, outputArguments ...string) (*decoder, error) {
	// A new filter graph at each change of a picture's size would lose frames. A publisher can send any share of undecodable ones.
	inputArguments := []string{"-max_error_rate", "1", "-filter_threads", "1", "-threads", "1", "-reinit_filter", "0", "-f", format, "-i", "file:" + path}
	d := &decoder{path: path, command: newCommand(ctx, slices.Concat(inputArguments, outputArguments, []string{"-threads", "1", "pipe:1"})...)}
	d.command.Stderr = &d.log
	output, err := d.command.StdoutPipe()
	if err == nil {
		err = d.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("run ffmpeg: %w", err)
	}
	d.Reader = bufio.NewReader(output)
	return d, nil
}

// waitForExit follows the end of the decoder's output.
func (d *decoder) waitForExit() error {
	if err := d.command.Wait(); err != nil {
		return fmt.Errorf("decode %s: %w: %s", d.path, err, d.log.text)
	}
	return nil
}

// stopProcess discards the remaining output. It takes a nil decoder, and one that has exited.
func (d *decoder) stopProcess() {
	if d != nil {
		_ = d.command.Process.Kill()
		_ = d.command.Wait()
	}
}
