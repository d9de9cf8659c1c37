package coding

import (
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type testRecord struct {
	count           int
	isSet, isClear  bool
	instant, noTime eventloop.Time
	offset          time.Duration
	data            []byte
	values          []uint16
}

func (r *testRecord) code(c *Coder) {
	CodeBounded(c, &r.count, 10)
	c.CodeFlags(&r.isSet, &r.isClear)
	c.CodeTime(&r.instant)
	c.CodeTime(&r.noTime)
	c.CodeOffset(&r.offset)
	c.CodeBytes(&r.data)
	CodeList(c, &r.values, 1, 2, CodeInteger)
}

func TestRecordMovesToTheDecodersClock(t *testing.T) {
	const baseTime, skew = eventloop.Time(time.Hour), 5 * time.Second
	sent := testRecord{count: -3, isSet: true, instant: baseTime.Add(-time.Second), offset: time.Minute, data: []byte("x"), values: []uint16{7}}
	encoder := NewEncoder(nil, baseTime)
	sent.code(&encoder)
	expected, actual := sent, testRecord{}
	expected.count, expected.instant, expected.offset = 0, sent.instant.Add(skew), sent.offset+skew
	decoder := NewDecoder(encoder.GetData(), baseTime.Add(skew))
	if actual.code(&decoder); decoder.GetError() != nil || !reflect.DeepEqual(actual, expected) || sent.count != -3 {
		t.Errorf("expected %+v, actual %+v, error %v", expected, actual, decoder.GetError())
	}
	for size := range encoder.GetData() {
		decoder = NewDecoder(encoder.GetData()[:size], baseTime)
		if new(testRecord).code(&decoder); decoder.GetError() == nil {
			t.Errorf("a record that is cut to %d bytes has no error", size)
		}
	}
}
