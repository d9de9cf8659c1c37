package devcluster

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

// zonesPerRegion lets each room of a region have its first standby in another zone.
const zonesPerRegion = 2

// NewRegionLocator returns an Options.Locate that assigns the processes of each role to regions in turn.
func NewRegionLocator(regions []string) (func(config.Role, int) Location, error) {
	for index, region := range regions {
		if err := protocol.ValidateRegion("a region", region); err != nil {
			return nil, err
		}
		if region == "" || slices.Contains(regions[:index], region) {
			return nil, fmt.Errorf("the regions are %q, expected distinct names that are not empty", regions)
		}
	}
	return func(_ config.Role, index int) Location {
		region := regions[index%len(regions)]
		return Location{region, fmt.Sprintf("%s-zone-%d", region, index/len(regions)%zonesPerRegion+1)}
	}, nil
}
