// Package model checks the control plane's rules by exhaustive search. Its tests hold the models.
//
// Each step is atomic, and may be delayed without a limit. That covers pauses, partitions and store outages. No model
// has a failure detector, so every takeover and claim may be a false one. The models check safety only. Each has
// mutants, which omit one rule and must fail.
//
// The large searches need a flag:
//
//	go test ./internal/testbed/model -v -timeout 30m -large
package model
