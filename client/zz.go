package client

import (
	"os"
	"strconv"
	"time"
)

var noInline = os.Getenv("X_NOINLINE") != ""
var noFrames = os.Getenv("X_NOFRAMES") != ""

func envInt(n string) int { v, _ := strconv.Atoi(os.Getenv(n)); return v }

var xGrid = time.Duration(envInt("X_GRID")) * time.Millisecond
var xFix = time.Duration(envInt("X_FIX")) * time.Millisecond
var xFrames = envInt("X_FRAMES")
var xFew = uint64(envInt("X_FEW"))

func (s *session) gridDelay(now time.Duration) time.Duration {
	r := s.clock.reading.Load()
	t := time.Duration(r.nodeTimeMs)*time.Millisecond + now - r.receiveTime
	return xGrid - t%xGrid
}
