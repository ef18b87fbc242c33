package client

import "time"

// ExpireRegistration makes the producer of log act as if it had been idle for weirv1.ProducerRegistrationInterval.
func ExpireRegistration(c *Client, log string) {
	p := c.getProducer(log)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.registeredUntil = 0
}

// AddIdleTime makes the producer of log act as if its last result were older by duration.
func AddIdleTime(c *Client, log string, duration time.Duration) {
	p := c.getProducer(log)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.registeredUntil -= duration
}
