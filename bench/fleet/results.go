package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/testbed/load"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	downloadCount   = 32
	downloadTimeout = 2 * time.Minute
)

func newCollectCommand() *cobra.Command {
	return &cobra.Command{
		Use: "collect LAYOUT RESULTS", Short: "Download the results of every machine", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			l, err := readLayout(arguments[0])
			if err != nil {
				return err
			}
			var group errgroup.Group
			group.SetLimit(downloadCount)
			errs := make([]error, len(l.Machines))
			for index, machine := range l.Machines {
				group.Go(func() error {
					errs[index] = downloadResults(machine, filepath.Join(arguments[1], machine.Host))
					return nil
				})
			}
			_ = group.Wait() // errs has the errors.
			return errors.Join(errs...)
		},
	}
}

// downloadResults replaces directory, so that a failure leaves no file of an earlier run.
func downloadResults(machine probe, directory string) error {
	names := []string{logFile, measurementsFile}
	if machine.Role == roleGenerator {
		names = append(names, recordsFile)
	}
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	for _, name := range names {
		data, err := fetchURL(fmt.Sprintf("http://%s/%s", netip.AddrPortFrom(machine.Address, machine.getPorts().service), name), "", downloadTimeout)
		if err != nil {
			return fmt.Errorf("%s: %w", machine.Host, err)
		}
		if err := os.WriteFile(filepath.Join(directory, name), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// machineResult is what was collected from one machine.
type machineResult struct {
	probe
	measurements
	log []logLine
}

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report LAYOUT RESULTS REPORT_FILE", Short: "Merge the records, check the promises, and print where the time goes", Args: cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, arguments []string) error {
			l, err := readLayout(arguments[0])
			if err != nil {
				return err
			}
			plan, options, err := l.loadPlan("--report=" + arguments[2])
			if err != nil {
				return err
			}
			machines, readError := readMachineResults(l, arguments[1], plan.Duration)
			if len(machines) == 0 {
				return readError
			}
			result := &table{plan: plan, layout: l, machines: machines, startTime: machines[0].StartTime}
			var recordPaths []string
			for _, generator := range filterRole(l.Machines, roleGenerator) {
				recordPaths = append(recordPaths, filepath.Join(arguments[1], generator.Host, recordsFile))
			}
			merged, err := load.MergeFiles(plan, recordPaths)
			if err != nil {
				// The servers' part of the table needs no records.
				return errors.Join(readError, err, result.printTables(os.Stdout))
			}
			faults, faultError := listNodeFaults(l, machines)
			unmatchedIndexes := merged.AddExternalFaults(faults)
			figures := merged.BuildReport(plan)
			// The report lists the scenario's server faults as not run, but the machines have injected them.
			figures.SkippedFaults = slices.DeleteFunc(figures.SkippedFaults, func(text string) bool { return strings.HasSuffix(text, "existing cluster") })
			for _, index := range unmatchedIndexes {
				figures.AddUnmatchedFault(fmt.Sprintf("%s=%s", faults[index].Time.Sub(result.startTime), faults[index].Address))
			}
			result.records, result.joinPeriods = merged.Records, figures.JoinPeriods
			return errors.Join(readError, faultError, result.printTables(os.Stdout), options.WriteReport(os.Stdout, figures))
		},
	}
}

// readMachineResults omits each machine whose results are unreadable, and names it in the error.
func readMachineResults(l *layout, directory string, duration time.Duration) (machines []*machineResult, err error) {
	for _, machine := range l.Machines {
		result := &machineResult{probe: machine}
		text, readError := os.ReadFile(filepath.Join(directory, machine.Host, logFile))
		if readError = errors.Join(readError, readJSON(filepath.Join(directory, machine.Host, measurementsFile), &result.measurements)); readError == nil {
			// The end of the run stops the servers one by one, which causes takeovers.
			result.log = slices.DeleteFunc(parseLog(text), func(line logLine) bool {
				return line.Time.Before(result.StartTime) || line.Time.Sub(result.StartTime) >= duration
			})
			machines = append(machines, result)
		}
		err = errors.Join(err, readError)
	}
	return machines, err
}

// listNodeFaults returns the failures of forwarding nodes that had participants. The error names each fault that no machine injected.
func listNodeFaults(l *layout, machines []*machineResult) (faults []load.ExternalFault, err error) {
	isApplied := make([]bool, len(l.Faults))
	for _, machine := range machines {
		for _, applied := range machine.Faults {
			isApplied[applied.Index] = true
			if applied.HadParticipants && l.Faults[applied.Index].Action != scenario.ActionDrain {
				faults = append(faults, load.ExternalFault{Time: applied.Time, Address: machine.getMediaAddress()})
			}
		}
	}
	for index, fault := range l.Faults {
		if !isApplied[index] {
			err = errors.Join(err, fmt.Errorf("the run is invalid, because no machine injected %s at %s", fault.GetName(), fault.At))
		}
	}
	return faults, err
}
