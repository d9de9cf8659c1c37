package registry_test

import (
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/registry"
)

func TestCheckRegions(t *testing.T) {
	for _, test := range []struct {
		first, second registry.Node
		expected      string
	}{
		{registry.Node{Zone: "a"}, registry.Node{Zone: "b"}, ""},
		{registry.Node{Region: "us"}, registry.Node{Region: "eu"}, ""},
		{registry.Node{Region: "us", Zone: "a"}, registry.Node{Region: "us", Zone: "a"}, ""},
		{
			registry.Node{Region: "us", Zone: "a"}, registry.Node{Region: "eu", Zone: "a"},
			`node.zone "a" is in region "us" on node first and in region "eu" on node second`,
		},
		{registry.Node{Region: "us"}, registry.Node{}, `node.region is "us" on node first and empty on node second`},
	} {
		test.first.Name, test.second.Name = "first", "second"
		err := registry.CheckRegions([]*registry.Node{&test.first, &test.second})
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v and %+v: expected %q, actual %v", test.first, test.second, test.expected, err)
		}
	}
}
