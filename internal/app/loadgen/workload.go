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

// schedule is a rate per second, at which operations are due evenly from time 0.
type schedule uint64

func (s schedule) getDueTime(number uint64) time.Duration {
	rate := uint64(s)
	return time.Duration(number/rate)*time.Second + time.Duration(number%rate*uint64(time.Second)/rate)
}

func (s schedule) countDueBefore(limit time.Duration) uint64 {
	const second = uint64(time.Second)
	return uint64(limit)/second*uint64(s) + (uint64(limit)%second*uint64(s)+second-1)/second
}

// workload derives each append from its number.
type workload struct {
	runID uint64
	// cumulativeShares is the distribution function over the logs. math/rand's Zipf needs an exponent above 1.
	cumulativeShares []float64
	keyCount         uint64
	connectionCount  int
	sharesLogs       bool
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
		runID: rand.Uint64(), cumulativeShares: shares, keyCount: uint64(config.Keys),
		connectionCount: config.getConnections(), sharesLogs: config.SharesLogs,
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
	index, _ := slices.BinarySearch(w.cumulativeShares, w.drawQuantile(number))
	return index
}

// selectConnection gives each connection an equal share of the load. Unless sharesLogs is set, that is on consecutive
// logs: a busy log then has many publishers, and each publisher has few logs.
func (w *workload) selectConnection(number uint64) int {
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

// parseNumber returns false for a value that another run or another writer appended.
func (w *workload) parseNumber(value []byte) (number uint64, isOwn bool) {
	if len(value) < identityBytes || binary.LittleEndian.Uint64(value) != w.runID {
		return 0, false
	}
	return binary.LittleEndian.Uint64(value[8:]), true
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
