package main

import (
	"fmt"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// profileDraw names the link that a scenario gives to the participant with Index among those of Profile.
type profileDraw struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Profile  string `json:"profile"`
	Index    int    `json:"index"`
}

func (d *profileDraw) findParticipant() (*scenario.Participant, error) {
	loaded, err := scenario.Load(d.Scenario)
	if err != nil {
		return nil, err
	}
	loaded.Seed = d.Seed
	plan, err := loaded.BuildPlan()
	if err != nil {
		return nil, err
	}
	matchCount := 0
	for _, participant := range plan.Participants {
		if participant.Profile != d.Profile {
			continue
		}
		if matchCount == d.Index {
			return participant, nil
		}
		matchCount++
	}
	return nil, fmt.Errorf("index %d is not below the %d participants with profile %q", d.Index, matchCount, d.Profile)
}
