package server

import "os"

var noInline = os.Getenv("X_NOINLINE") != ""
