package loadgen

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// identityBytes is the size of the run ID and the append number that begin every value.
const identityBytes = 16

// workload derives each append from its number.
type workload struct {
	runID uint64
	// cumulativeShares is the distribution function over the logs. math/rand's Zipf needs an exponent above 1.
	cumulativeShares []float64
	keyCount         uint64
	connectionCount  int
	sharesLogs       bool
	logsPerAppender  int
	schedule         schedule
	// hotSpotInterval is 0 if the busiest log is always the first.
	hotSpotInterval time.Duration
	minValueBytes   int
	// valueSizeRange is the logarithm of the ratio between the bounds of a value's size, and 0 for a fixed size.
	valueSizeRange float64
}

func newWorkload(config *Config) *workload {
	shares := make([]float64, config.Logs)
	total := 0.0
	for index := range shares {
		total += math.Pow(float64(index+1), -config.Zipf)
		shares[index] = total
	}
	for index := range shares {
		shares[index] /= total
	}
	return &workload{
		runID: rand.Uint64() | 1, cumulativeShares: shares, keyCount: uint64(config.Keys),
		connectionCount: config.getConnections(), sharesLogs: config.SharesLogs, logsPerAppender: config.LogsPerAppender,
		schedule: config.getSchedule(), hotSpotInterval: config.HotSpotInterval, minValueBytes: config.RecordBytes,
		valueSizeRange: math.Log(float64(max(config.MaxRecordBytes, config.RecordBytes)) / float64(config.RecordBytes)),
	}
}

// mixBits is the output function of the wyrand generator.
func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

const stateIncrement = 0xa0761d6478bd642f

func (w *workload) hashNumber(number uint64) uint64 { return mixBits(w.runID + number*stateIncrement) }

// drawQuantile returns a uniform value in [0, 1), which selects both the log and the connection.
func (w *workload) drawQuantile(number uint64) float64 {
	return float64(w.hashNumber(number)>>11) / (1 << 53)
}

func (w *workload) selectLog(number uint64) int {
	if w.hotSpotInterval == 0 {
		return w.selectLogAt(number, 0)
	}
	return w.selectLogAt(number, w.schedule.getDueTime(number))
}

// selectLogAt rotates the distribution by the golden ratio in each interval, which is far from all recent rotations.
func (w *workload) selectLogAt(number uint64, dueTime time.Duration) int {
	rank, _ := slices.BinarySearch(w.cumulativeShares, w.drawQuantile(number))
	if w.hotSpotInterval == 0 {
		return rank
	}
	logCount := len(w.cumulativeShares)
	return (rank + int(float64(dueTime/w.hotSpotInterval)*math.Phi*float64(logCount))) % logCount
}

// selectConnection gives each connection an equal share of the load. Unless sharesLogs is set, that is on consecutive
// logs: a busy log then has many publishers, and each publisher has few logs.
func (w *workload) selectConnection(number uint64) int {
	if w.logsPerAppender > 0 {
		// The distribution has logsPerAppender strata, and each connection has an equal slice of each.
		stratum, position := math.Modf(w.drawQuantile(number) * float64(w.logsPerAppender))
		rotation := mixBits(w.runID^uint64(stratum+1)*stateIncrement) % uint64(w.connectionCount)
		return (w.findConnection(position) + int(rotation)) % w.connectionCount
	}
	if w.sharesLogs {
		return int(mixBits(^w.hashNumber(number)) % uint64(w.connectionCount))
	}
	return w.findConnection(w.drawQuantile(number))
}

func (w *workload) findConnection(quantile float64) int {
	return min(int(quantile*float64(w.connectionCount)), w.connectionCount-1)
}

// findConnections returns the range of the connections that append to a log.
func (w *workload) findConnections(logIndex int) (first, last int) {
	if w.sharesLogs {
		return 0, w.connectionCount - 1
	}
	if logIndex > 0 {
		first = w.findConnection(w.cumulativeShares[logIndex-1])
	}
	return first, w.findConnection(w.cumulativeShares[logIndex])
}

// buildValue returns the value of an append, in buffer if that is large enough.
func (w *workload) buildValue(buffer []byte, number uint64) []byte {
	size := w.minValueBytes
	if w.valueSizeRange > 0 {
		size = int(float64(size) * math.Exp(w.valueSizeRange*w.drawQuantile(^number)))
	}
	value := slices.Grow(buffer[:0], size)[:size]
	w.fillValue(value, number)
	return value
}

// fillValue writes the identity of the append and then incompressible bytes.
func (w *workload) fillValue(value []byte, number uint64) {
	binary.LittleEndian.PutUint64(value, w.runID)
	binary.LittleEndian.PutUint64(value[8:], number)
	state := w.hashNumber(number)
	for value = value[identityBytes:]; len(value) >= 8; value = value[8:] {
		state += stateIncrement
		binary.LittleEndian.PutUint64(value, mixBits(state))
	}
	for index := range value {
		value[index] = byte(state >> (8 * index))
	}
}

// parseIdentity returns the run ID 0, which no run has, for a value that is too short.
func parseIdentity(value []byte) (runID, number uint64) {
	if len(value) < identityBytes {
		return 0, 0
	}
	return binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:])
}

// appendKey appends the record's key to buffer, or nothing if the run has no keys.
func (w *workload) appendKey(buffer []byte, number uint64) []byte {
	if w.keyCount == 0 {
		return buffer
	}
	return strconv.AppendUint(append(buffer, "key-"...), mixBits(w.hashNumber(number))%w.keyCount, 10)
}

func (w *workload) formatIdempotencyKey(number uint64) string {
	key := append(strconv.AppendUint(make([]byte, 0, 32), w.runID, 36), '-')
	return string(strconv.AppendUint(key, number, 36))
}
