package load

import (
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Part describes one shard of a run against an existing cluster.
type Part struct {
	Shard       Shard
	RoomIndexes []int
	// StartTime is time 0 of the plan on the shard's own clock.
	StartTime time.Time
	// Silences lack all media, RTCP included; AudioSilences lack audio.
	Silences, AudioSilences []Silence
}

// computePlanDigest tells apart the plans of different scenarios, seeds and options.
func computePlanDigest(plan *scenario.Plan) uint64 {
	digest := fnv.New64a()
	fmt.Fprintln(digest, plan.Duration)
	for _, member := range plan.Participants {
		fmt.Fprintln(digest, member.Room.Index, member.Identity, member.Profile, member.Seed, member.JoinAt, member.LeaveAt, len(member.Down.Rate))
	}
	return digest.Sum64()
}

// computeParameterDigest covers every parameter of the rooms, their links and the client faults. It hashes
// the scenario's values, since those drawn from them may differ in their last bits between architectures.
func computeParameterDigest(plan *scenario.Plan) uint64 {
	digest := fnv.New64a()
	for _, parameters := range []any{plan.Scenario.Rooms, plan.ClientFaults} {
		_ = json.NewEncoder(digest).Encode(parameters) // It fails only for NaN and infinity, which a scenario cannot hold.
	}
	return digest.Sum64()
}

// Encode writes the result in the format that MergeFiles reads.
func (r *Result) Encode(file io.Writer) error {
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // It fails only for an invalid level.
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close())
}

func readResult(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	result := &Result{}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(result)
	}
	if err != nil || len(result.Parts) != 1 {
		return nil, errors.Join(fmt.Errorf("%s is not a file written by load --records", path), err)
	}
	return result, nil
}

// MergeFiles joins the results of all shards of one run of plan.
func MergeFiles(plan *scenario.Plan, paths []string) (*Result, error) {
	merged := &Result{PlanDigest: computePlanDigest(plan), ParameterDigest: computeParameterDigest(plan)}
	pathsByShard := map[int]string{}
	for _, path := range paths {
		result, err := readResult(path)
		if err != nil {
			return nil, err
		}
		switch shard := result.Parts[0].Shard; {
		case result.PlanDigest != merged.PlanDigest, result.ParameterDigest != merged.ParameterDigest:
			return nil, fmt.Errorf("%s comes from another plan: pass the scenario, --seed, --scale, --duration, --no-video and --no-faults of its run", path)
		case max(1, shard.Count) != len(paths):
			return nil, fmt.Errorf("%s holds shard %s, but %d files were given", path, &shard, len(paths))
		case pathsByShard[shard.Index] != "":
			return nil, fmt.Errorf("%s and %s both hold shard %s", pathsByShard[shard.Index], path, &shard)
		default:
			pathsByShard[shard.Index] = path
		}
		merged.Records = append(merged.Records, result.Records...)
		merged.FinalRosters = append(merged.FinalRosters, result.FinalRosters...)
		merged.APICalls = append(merged.APICalls, result.APICalls...)
		merged.Parts = append(merged.Parts, result.Parts...)
		merged.Lag.add(result.Lag)
	}
	return merged, nil
}
