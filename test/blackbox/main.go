// Blackbox checks the control plane's promises from outside. It builds the server, runs a cluster of real processes
// under load and faults, records what the clients see, and checks the record. docs/testing.md describes its use.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/test/blackbox/checker"
	"github.com/curvato/steadycall/test/blackbox/cluster"
	"github.com/curvato/steadycall/test/blackbox/record"
	"github.com/curvato/steadycall/test/blackbox/workload"
)

const (
	// namespaceVariable is set in the copy of this program that runs in private namespaces.
	namespaceVariable = "BLACKBOX_IN_NAMESPACES"
	faultInterval     = 4 * time.Second
	// webhookTimeout exceeds the 2 minutes that the webhooks of an ended room can take.
	webhookTimeout = 150 * time.Second
)

var (
	faultList   = flag.String("faults", strings.Join(cluster.ListFaultNames(), ","), "the faults of a round")
	roundCount  = flag.Int("rounds", 1, "how often each fault is injected")
	seed        = flag.Uint64("seed", rand.Uint64N(1e9), "draws the order, targets and durations of the faults")
	scale       = flag.Int("scale", 1, "multiplies the rooms; 1 has about 180 clients")
	nodeCount   = flag.Int("nodes", 5, "the number of forwarding nodes")
	sectionSize = flag.Int("section-size", 0, "divide every room into sections of this size, so that it spans nodes")
	hasRegions  = flag.Bool("regions", false, "use three regions and five store members; the faults of a zone then hit a region")
	flagList    = flag.String("server-flags", "", "further flags of every server process, separated by spaces")
	executable  = flag.String("executable", "", "a server binary to use in place of a build of this checkout")
	directory   = flag.String("output-directory", "", "a new directory for the record and logs (default: a temporary one)")
	recordPath  = flag.String("check", "", "check this record of an earlier run, and start nothing")
)

var errViolation = errors.New("a promise was broken")

func main() {
	flag.Parse()
	run := enterNamespaces
	if *recordPath != "" {
		run = checkFile
	} else if os.Getenv(namespaceVariable) != "" {
		run = runCluster
	}
	err := run()
	if exitError, isChildError := errors.AsType[*exec.ExitError](err); isChildError {
		os.Exit(exitError.ExitCode())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(1)
	}
}

// enterNamespaces builds the server, and runs this program again where it can neither reach nor leave behind anything.
func enterNamespaces() (err error) {
	for name := range strings.SplitSeq(*faultList, ",") {
		if !slices.Contains(cluster.ListFaultNames(), name) {
			return fmt.Errorf("-faults has the unknown fault %q; -help lists the known ones", name)
		}
	}
	if *scale < 1 || *nodeCount < 3 {
		return fmt.Errorf("-scale is %d and -nodes is %d, expected at least 1 and 3", *scale, *nodeCount)
	}
	if *directory == "" {
		*directory, err = os.MkdirTemp("", "blackbox-")
	} else {
		err = os.Mkdir(*directory, 0o700)
	}
	if err != nil {
		return err
	}
	if *executable == "" {
		*executable = filepath.Join(*directory, "steadycall")
		if err := runCommand("go", "build", "-o", *executable, "github.com/curvato/steadycall/cmd/steadycall"); err != nil {
			return err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return runCommand("unshare", slices.Concat(
		[]string{"--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"},
		[]string{"env", namespaceVariable + "=1", "no_proxy=*", "NO_PROXY=*", self}, os.Args[1:],
		[]string{"-output-directory", *directory, "-executable", *executable})...)
}

func runCommand(name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func runCluster() error {
	fmt.Printf("seed %d, output in %s\n", *seed, *directory)
	if *sectionSize > 0 {
		if err := os.Setenv("TESTBED_SECTION_SIZE", fmt.Sprint(*sectionSize)); err != nil {
			return err
		}
	}
	recorder := record.NewRecorder()
	storeCount := 3
	if *hasRegions {
		storeCount = 5
	}
	servers, err := cluster.Start(cluster.Options{
		Executable: *executable, Directory: *directory, Flags: strings.Fields(*flagList),
		StoreCount: storeCount, GatewayCount: 3, NodeCount: *nodeCount, HasRegions: *hasRegions,
	}, recorder)
	if err != nil {
		return err
	}
	stopRecorder, err := servers.StartRecorder()
	if err != nil {
		return err
	}
	load, err := workload.Start(servers, recorder, *scale)
	if err != nil {
		return err
	}
	if err := injectFaults(servers, load.TargetRooms); err != nil {
		recorder.AddEvent(record.Event{Failure: err.Error()})
	} else {
		load.Stop()
		if err := stopRecorder(); err != nil {
			recorder.AddEvent(record.Event{Failure: err.Error()})
		}
		for deadline := time.Now().Add(webhookTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Second) {
			if !checker.CheckRecord(recorder.ListEvents()).HasViolation(checker.WebhookDelivery) {
				break
			}
		}
	}
	events := recorder.ListEvents()
	file, err := os.Create(filepath.Join(*directory, "record.jsonl"))
	if err != nil {
		return err
	}
	return errors.Join(record.WriteEvents(file, events), file.Close(), checkEvents(events))
}

func injectFaults(servers *cluster.Cluster, rooms []string) error {
	random := rand.New(rand.NewPCG(*seed, 0))
	names := strings.Split(*faultList, ",")
	time.Sleep(faultInterval)
	for range *roundCount {
		for _, index := range random.Perm(len(names)) {
			fault, err := servers.InjectFault(names[index], rooms[random.IntN(len(rooms))], random.Uint64())
			fmt.Printf("%s: %s\n", fault.Name, strings.Join(fault.Steps, "; "))
			if err != nil {
				return err
			}
			time.Sleep(faultInterval)
		}
	}
	return nil
}

func checkFile() error {
	file, err := os.Open(*recordPath)
	if err != nil {
		return err
	}
	defer file.Close()
	events, err := record.ReadEvents(file)
	if err != nil {
		return err
	}
	return checkEvents(events)
}

func checkEvents(events []*record.Event) error {
	report := checker.CheckRecord(events)
	fmt.Print(report)
	if len(report.Violations) > 0 {
		return errViolation
	}
	return nil
}
