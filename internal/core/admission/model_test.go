package admission

import (
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	testBudgetBytes = 64 << 20
	testAppendBytes = 1024
	firstBusyLog    = ids.LogID(10)
	firstQuietLog   = ids.LogID(5000)
	modelTimeout    = 2 * time.Second
)

type modelAppend struct {
	controller *Controller
	completion Completion
	endTime    time.Duration
}

// model is three nodes in virtual time. Their appends pass one shared FIFO server, and then baseDelay.
type model struct {
	controllers []*Controller
	now         time.Duration
	// capacity is in appends of testAppendBytes per second, as are all rates.
	capacity  int
	baseDelay time.Duration
	// The load goes to busyLogCount logs, in appends of sizeFactor times testAppendBytes.
	busyLogCount, sizeFactor int
	// serverFreeTime is when the server has finished the admitted appends.
	serverFreeTime time.Duration
	inFlight       []modelAppend
	random         *rand.Rand
}

type modelResult struct {
	goodput, refusedCount, quietRefusedCount, timeoutCount int
	meanDelay, maxDelay                                    time.Duration
}

func newModel(capacity int, baseDelay time.Duration) *model {
	m := &model{
		capacity: capacity, baseDelay: baseDelay, busyLogCount: 30, sizeFactor: 1, random: rand.New(rand.NewPCG(1, 2)),
	}
	for range 3 {
		m.controllers = append(m.controllers, NewController(testBudgetBytes))
	}
	return m
}

func (m *model) submitAppend(log ids.LogID, sizeFactor int) bool {
	controller := m.controllers[int(log)%len(m.controllers)]
	reservation, isAdmitted := controller.Admit(m.now, &Request{Log: log, SizeBytes: sizeFactor * testAppendBytes})
	if isAdmitted {
		serviceTime := time.Duration(sizeFactor) * time.Second / time.Duration(m.capacity)
		m.serverFreeTime = max(m.serverFreeTime, m.now) + serviceTime
		completion := Completion{Reservation: reservation, AdmitTime: m.now}
		m.inFlight = append(m.inFlight, modelAppend{controller, completion, m.serverFreeTime + m.baseDelay})
	}
	return isAdmitted
}

// stallServer postpones all work that the server has not finished by duration.
func (m *model) stallServer(duration time.Duration) {
	m.serverFreeTime = max(m.serverFreeTime, m.now) + duration
	for i := range m.inFlight {
		m.inFlight[i].endTime += duration
	}
}

// offerLoad spreads rate over the busy logs, and appends once a second to each of 20 quiet logs.
func (m *model) offerLoad(rate int, duration time.Duration) (result modelResult) {
	var delays delayMean
	dueCount := 0.0
	for endTime := m.now + duration; m.now < endTime; m.now += time.Millisecond {
		m.completeAppends(&result, &delays)
		for dueCount += float64(rate) / float64(1000*m.sizeFactor); dueCount >= 1; dueCount-- {
			if !m.submitAppend(firstBusyLog+ids.LogID(m.random.IntN(m.busyLogCount)), m.sizeFactor) {
				result.refusedCount++
			}
		}
		const quietInterval = time.Second / 20
		if m.now%quietInterval == 0 && !m.submitAppend(firstQuietLog+ids.LogID(m.now%time.Second/quietInterval), 1) {
			result.quietRefusedCount++
		}
	}
	result.goodput = int(float64(result.goodput) / duration.Seconds())
	if delays.count > 0 {
		result.meanDelay = delays.computeMean()
	}
	return result
}

func (m *model) completeAppends(result *modelResult, delays *delayMean) {
	for len(m.inFlight) > 0 && m.now >= min(m.inFlight[0].endTime, m.inFlight[0].completion.AdmitTime+modelTimeout) {
		first := m.inFlight[0]
		m.inFlight = m.inFlight[1:]
		first.completion.IsCommitted = m.now >= first.endTime
		first.controller.Release(m.now, first.completion)
		if !first.completion.IsCommitted {
			result.timeoutCount++
			continue
		}
		result.goodput += int(first.completion.Reservation.sizeBytes) / testAppendBytes
		result.maxDelay = max(result.maxDelay, m.now-first.completion.AdmitTime)
		delays.addDelay(m.now - first.completion.AdmitTime)
	}
	for _, controller := range m.controllers {
		controller.Update(m.now, int64(m.now))
	}
}

func (m *model) setPressure(pressure Pressure) {
	for _, controller := range m.controllers {
		controller.SetPressure(pressure)
	}
}
