package member

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/pkg/v3/ioutil"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// A process that has served clients knows that its disk is current. It passes that on to the next process in a stop record,
// which names the logs and the file system's identity of their directories. A later identity adds a log, and a copy has
// other directories, so the record fits neither. Only a snapshot of the whole volume preserves it. See journal/orderly-stops.md.

const stopRecordName = "stopped"

// readDisk is disk.readLogs with IsCurrent.
func (m *Member) readDisk() recovery.Disk {
	report := m.disk.readLogs(m.config.Address)
	if !m.isDiskCurrent.Load() && m.disk.hasStopRecord(report) {
		m.isDiskCurrent.Store(true)
	}
	report.IsCurrent = m.isDiskCurrent.Load() && report.IsIntact()
	return report
}

// writeStopRecord must follow the end of the last instance. Without the record, the next start counts as one after a crash.
func (m *Member) writeStopRecord() {
	if !m.isDiskCurrent.Load() {
		return
	}
	err := m.disk.runWrite(readinessTimeout, func() error {
		record, err := m.disk.encodeStopRecord(m.disk.readLogs(m.config.Address))
		if err == nil {
			err = ioutil.WriteAndSyncFile(filepath.Join(m.disk.directory, stopRecordName), record, 0o600)
		}
		if err != nil {
			return err
		}
		return syncDirectories(m.disk.directory)
	})
	if err != nil {
		m.config.Logger.Warn("cannot record the orderly stop in store.data_directory", "error", err)
	}
}

func (d *disk) hasStopRecord(report recovery.Disk) bool {
	actual, readErr := os.ReadFile(filepath.Join(d.directory, stopRecordName))
	expected, err := d.encodeStopRecord(report)
	return readErr == nil && err == nil && report.IsIntact() && bytes.Equal(actual, expected)
}

func (d *disk) encodeStopRecord(report recovery.Disk) (record []byte, err error) {
	for _, log := range report.Logs {
		id, err := readFileID(filepath.Join(d.directory, log.Name))
		if err != nil {
			return nil, err
		}
		record = fmt.Appendf(record, "%s term=%d index=%d file=%v\n", log.Name, log.Position.Term, log.Position.Index, id)
	}
	return record, nil
}
