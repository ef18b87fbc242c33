package client

import "os"

var noInline = os.Getenv("X_NOINLINE") != ""
var noFrames = os.Getenv("X_NOFRAMES") != ""
