package recovery

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The archive has four states of one store of release 7f5a4ee, each with the etcd directories of its three members.
// "late" continues "early" through three elections, and so has the highest term and index. Then every
// disk returned to "early", which led to "rolled-back". Then every disk was emptied, which led to "wiped".
func TestEveryMixOfDisksOfTheEarlierRelease(t *testing.T) {
	archive, err := zip.OpenReader("testdata/histories-7f5a4ee.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	directory := t.TempDir()
	if err := os.CopyFS(directory, archive); err != nil {
		t.Fatal(err)
	}
	states := []string{"empty", "early", "late", "rolled-back", "wiped"}
	for mix := range 5 * 5 * 5 {
		stateIndexes := []int{mix % 5, mix / 5 % 5, mix / 25}
		var disks []Disk
		latestIndex, holderCount := slices.Max(stateIndexes), 0
		for memberIndex, stateIndex := range stateIndexes {
			disk := Disk{Address: fmt.Sprint("store-", memberIndex+1)}
			log, err := ReadLog(filepath.Join(directory, states[stateIndex], disk.Address))
			if err != nil {
				t.Fatal(err)
			}
			if log.Address, log.Name = disk.Address, states[stateIndex]; stateIndex > 0 {
				disk.Logs = []Log{log}
			}
			if stateIndex == latestIndex {
				holderCount++
			}
			disks = append(disks, disk)
		}
		plan, err := NewPlan(disks)
		if errors.Is(err, ErrDiverged) && holderCount == 1 || err == nil && latestIndex == 0 {
			continue
		}
		if err != nil || plan.Sources[0].Name != states[latestIndex] {
			t.Errorf("states %v: the plan has sources %+v and error %v, expected %q", stateIndexes, plan.Sources, err, states[latestIndex])
		}
	}
}
