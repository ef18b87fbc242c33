// Package timer sleeps for less than a millisecond, precisely and without spinning, and aligns periodic timers.
//
// On Linux, an idle Go process waits for its timers in epoll_wait, whose timeout is in milliseconds, so
// time.Sleep(100µs) takes about 1.1 ms. This package waits on a timerfd through the runtime's network poller
// instead. Unlike nanosleep, that frees the thread for the goroutines that the caller has just made runnable.
package timer
