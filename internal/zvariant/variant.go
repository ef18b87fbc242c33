// Package zvariant alternates experimental settings by the wall clock. ZPLAN lists them.
package zvariant

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Variant has percentages of the round trip, and limits in microseconds.
type Variant struct{ Heartbeat, Spare, Lazy, LazyMax, Pace, PaceMax, Tick time.Duration }

// Current changes every 4 s.
var Current atomic.Pointer[Variant]

func init() {
	var plan []Variant
	for text := range strings.SplitSeq(os.Getenv("ZPLAN"), "/") {
		var v Variant
		_, _ = fmt.Sscanf(text, "%d,%d,%d,%d,%d,%d,%d", &v.Heartbeat, &v.Spare, &v.Lazy, &v.LazyMax, &v.Pace, &v.PaceMax, &v.Tick)
		plan = append(plan, v)
	}
	Current.Store(&plan[0])
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			Current.Store(&plan[int(time.Now().Unix()/4)%len(plan)])
		}
	}()
}
